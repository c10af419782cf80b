package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/storage/store"
)

func TestLossOfEveryCopyIsReported(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	accepted := decodeOutput[client.Result](n.runCommand("transfer --from 1 --to 2 --amount 10"))
	position := n.waitForBlocks("n0", 1).Position
	n.runCommand("fault wipe n0 n1")

	recovery := n.runCommand("recover --yes")
	epochHeight := decodeOutput[struct{ Height uint64 }](recovery).Height
	require.LessOrEqual(t, epochHeight, accepted.Height)
	recovery.expectExit(0, fmt.Sprintf("The last kept height is %d.", epochHeight-1))
	n.requireChainReplaced(position)
	n.waitForBlocks("n2", position.Height)
	n.requireChainReplaced(position)
	expectViolation(n.startCommand("audit"), 0)
}

func (n *testNetwork) requireChainReplaced(position client.Position) {
	_, err := client.New(n.findNode("n2").APIURL).WithTracker(client.NewPositionTracker(position)).GetNetwork(n.ctx)
	require.ErrorIs(n.t, err, client.ErrChainReplaced)
}

func killCommands(processes []*command) {
	for _, process := range processes {
		process.sendSignal(syscall.SIGKILL).waitForExit()
	}
}

// requireReportedFork starts the validators of processes again, after a recovery has dropped their answer accepted.
func (n *testNetwork) requireReportedFork(processes []*command, accepted client.Result) {
	rival := n.submitUntilFinal("n2", n.openWallet().signTransfer(1, 3, 10, 0))[0]
	require.Equal(n.t, client.StatusAccepted, rival.Status)
	var dataDirectories []string
	for _, process := range processes {
		arguments := process.process.Args[1:]
		startCommand(n.ctx, n.t, arguments...)
		dataDirectories = append(dataDirectories, arguments[slices.Index(arguments, "--data-directory")+1])
	}
	for _, dataDirectory := range dataDirectories {
		n.waitUntil(func() error {
			if lineage.ReadVerdict(dataDirectory) == nil {
				return fmt.Errorf("the node of %s has not diverged", dataDirectory)
			}
			return nil
		})
		header, err := store.ReadAcceptedHeader(dataDirectory, accepted.Height)
		require.NoError(n.t, err)
		require.Zero(n.t, header.Epoch, "the diverged node keeps its branch")
		height, headID, err := store.ReadHead(dataDirectory)
		require.NoError(n.t, err)
		n.requireChainReplaced(client.Position{Height: height, BlockID: headID.String()})
	}
	_, err := n.getClient("n0").GetNetwork(n.ctx)
	require.ErrorIs(n.t, err, client.ErrChainReplaced, "this client got the dropped answer")
	clear(n.clients)
	require.Equal(n.t, rival.Height, n.waitForResult("n0", rival.ID).Height)
}

func TestRecoveryBesideAnUnrecordedQuorumIsReported(t *testing.T) {
	n, processes, accepted := startUnlistedQuorum(t)
	killCommands(processes)
	n.startCommand("recover --yes").expectExit(1, "a quorum may still be running", "extra0")
	for _, name := range []string{"n0", "n1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "genesis", "marks", name)))
	}
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	n.requireReportedFork(processes, accepted)
}

func TestForcedRecoveryOfImagesBesideALaterQuorumIsReported(t *testing.T) {
	n, processes, accepted := restoreImagesBesideQuorum(t, "n0", "n1", "n2")
	killCommands(processes)
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes --force")).StartsEpoch)
	n.requireReportedFork(processes, accepted)
}
