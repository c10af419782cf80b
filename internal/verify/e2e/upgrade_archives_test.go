package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// runWithProgram is runCommand for another binary.
func (n *testNetwork) runWithProgram(programPath, line string) *command {
	n.t.Helper()
	return startProgram(n.ctx, n.t, programPath, append(strings.Fields(line), "--dir", n.directory, "--json")...).expectExit(0)
}

func TestUpgradeKeepsTheBlocksThatAnEvictedArchiveOfRelease1Lacks(t *testing.T) {
	t.Parallel()
	releasePath, n, directory := buildStoredRelease(t, 1), newNetwork(t), t.TempDir()
	n.runWithProgram(releasePath, "up --nodes 4 --accounts 200 --archive 0 --eviction-timeout 3s "+shortSchedule)
	first := decodeOutput[struct{ Nodes []nodeStatus }](n.runWithProgram(releasePath, "status")).Nodes[0]
	n.clients["n0"] = client.New(first.APIURL)
	port := findFreePortPair(t)
	arguments := []string{
		"node", "--name", "extra0", "--site", "site0", "--archive", "--data-directory", filepath.Join(directory, "data"),
		"--genesis-directory", filepath.Join(n.directory, "genesis"), "--genesis-hash", n.getStatus("n0").GenesisHash,
		"--credential-file", filepath.Join(n.directory, "credential.pem"), "--bootstrap-addresses", first.PeerAddress,
		"--peer-address", fmt.Sprint("127.0.0.1:", port), "--api-address", fmt.Sprint("127.0.0.1:", port+1),
	}
	archive := startProgram(n.ctx, t, releasePath, arguments...)
	n.clients["extra0"] = client.New(fmt.Sprint("http://127.0.0.1:", port+1))
	n.waitForVoters("extra0")
	archive.sendSignal(syscall.SIGKILL).waitForExit()
	n.waitForStatus("n0", "evict extra0", func(status client.Status) bool { return status.RosterSize == 4 })
	n.runWithProgram(releasePath, "replay --rate 50 --duration 2s --results "+filepath.Join(directory, "results.csv"))
	n.runWithProgram(releasePath, "down")

	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	n.waitForStatus("n0", "switch the format", func(status client.Status) bool {
		block, err := n.getClient("n0").GetBlock(n.ctx, status.AcceptedHeight)
		return err == nil && block.Format > 0
	})
	output := n.runCommand("up").formatOutput()
	set := n.getStatus("n0").ArchiveSet
	require.False(t, set.IsDisabled, "the nodes may discard blocks that extra0 lacks")
	require.Empty(t, set.Discarded)
	require.Contains(t, output, "snownet disable-archives")

	archive = startCommand(n.ctx, t, arguments...)
	defer func() { archive.sendSignal(syscall.SIGTERM).waitForExit() }()
	n.waitForArchives("n0", "extra0")
	n.waitForStatus("extra0", "hold the whole chain", func(status client.Status) bool { return status.Voting && status.HistoryFromHeight == 1 })
	n.startCommand("disable-archives").expectExit(1, "has an archive node")
}

func TestUpgradedNetworkDisablesArchivesAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	releasePath, n := buildStoredRelease(t, 1), newNetwork(t)
	n.runWithProgram(releasePath, "up --nodes 3 --accounts 200 --archive 0")
	n.runWithProgram(releasePath, "replay --rate 50 --duration 1s --results "+filepath.Join(t.TempDir(), "results.csv"))
	n.runWithProgram(releasePath, "down")
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	require.False(t, n.getStatus("n0").ArchiveSet.IsDisabled)
	n.runCommand("disable-archives")
	n.waitForStatus("n0 n1 n2", "disable archives", func(status client.Status) bool { return status.ArchiveSet.IsDisabled })
}
