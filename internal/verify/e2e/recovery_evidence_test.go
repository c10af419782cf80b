package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

// startUnlistedQuorum returns a network that four validators, started by hand, continue alone. Of the
// listed nodes only n2 has its disk, which predates them, and network.json does not name them.
func startUnlistedQuorum(t *testing.T) (n *testNetwork, processes []*command, accepted client.Result) {
	n = startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n2", 1)
	n.runCommand("fault kill n2")
	statePath := filepath.Join(n.directory, "network.json")
	state, err := os.ReadFile(statePath)
	require.NoError(t, err)
	for index := range 4 {
		processes = append(processes, n.startNodeByHand(fmt.Sprint("extra", index)))
	}
	n.waitForUnmanagedVoters(4, 0)
	accepted = n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(4, accepted.Height)
	recordPath := filepath.Join(n.directory, "genesis", "marks", "n0", fmt.Sprintf("n0-%.16s.json", n.getStatus("n0").GenesisHash))
	n.waitUntil(func() error {
		if record, _ := os.ReadFile(recordPath); bytes.Count(record, []byte(`"extra`)) != 4 {
			return fmt.Errorf("the record of n0 is %s, expected 4 unmanaged members", record)
		}
		return nil
	})
	n.runCommand("fault wipe n0 n1")
	require.NoError(t, os.WriteFile(statePath, state, 0o600))
	return n, processes, accepted
}

func TestRecoverStartsNoEpochBesideAQuorumThatWasStartedByHand(t *testing.T) {
	n, _, accepted := startUnlistedQuorum(t)
	n.startCommand("recover --yes --force").expectExit(1, "a quorum may still be running")
	require.False(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	n.runCommand("up")
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}

func TestRecoverKeepsTheBlocksOfANodeStartedByHandAndMovesToTheNamedRelease(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.runCommand("release add canary %s", binaryPath)
	n.runCommand("restart n2 --to-release canary")
	n.runCommand("fault kill n2")
	n.startNodeByHand("extra0")
	n.waitForUnmanagedVoters(1, 0)
	before := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.waitForUnmanagedVoters(1, before.Height)
	n.runCommand("fault wipe n0 n1")
	require.Equal(t, recoveryReport{StartsEpoch: true, Survivors: []string{"n2"}}, decodeOutput[recoveryReport](n.runCommand("recover --yes --release default")))
	require.Equal(t, "default", n.getStatus("n2").Release)
	require.Equal(t, before.Height, n.waitForResult("n2", before.ID).Height)
	n.waitForUnmanagedVoters(1, n.getStatus("n2").AcceptedHeight)
}

func (n *testNetwork) waitForUnmanagedVoters(expectedCount int, minHeight uint64) {
	n.waitUntil(func() error {
		voters := slices.DeleteFunc(n.getReport().Nodes, func(node inventory.NodeStatus) bool {
			return !node.Unmanaged || !node.IsVotingAndServing() || node.AcceptedHeight < minHeight
		})
		if len(voters) != expectedCount {
			return fmt.Errorf("%d unmanaged nodes vote at height %d or above, expected %d", len(voters), minHeight, expectedCount)
		}
		return nil
	})
}

func TestRecoverAsksNodesThatTheirHostHasLost(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForBlocks("n0", 1)
	for _, name := range []string{"n1", "n2"} {
		recordPath := filepath.Join(n.directory, "nodes", name, "record.json")
		require.NoError(t, os.Rename(recordPath, recordPath+".hidden"))
		defer func() { require.NoError(t, os.Rename(recordPath+".hidden", recordPath)) }()
	}
	n.startCommand("recover --yes --force").expectExit(1, "a quorum may still be running")
}
