package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"rowena.example/snownet/internal/operator/host/hosttest"
)

// Four of five hosts are reinstalled before and again after a recovery. Their nodes are then
// created empty, and get their old disks back while the only survivor cannot start.
func TestNodesCreatedAfterARecoveryDoNotResumeTheOldEpoch(t *testing.T) {
	const lostNames = "n1 n2 n3 n4"
	n, backupDirectory := startNetwork(t, 5, shortSchedule), t.TempDir()
	getDataDirectory := func(name string) string { return filepath.Join(n.directory, "nodes", name, "data") }
	saveData := func(name string) error {
		return os.Rename(getDataDirectory(name), filepath.Join(backupDirectory, name))
	}
	restoreData := func(name string) error {
		return errors.Join(os.RemoveAll(getDataDirectory(name)), os.Rename(filepath.Join(backupDirectory, name), getDataDirectory(name)))
	}
	deleteNode := func(name string) error { return hosttest.RemoveNodeFiles(n.directory, name) }
	changeLostNodes := func(change func(name string) error) {
		n.runCommand("down")
		for name := range strings.FieldsSeq(lostNames) {
			require.NoError(t, change(name))
		}
	}
	n.waitForBlocks("n0", 1)
	changeLostNodes(func(name string) error { return errors.Join(saveData(name), deleteNode(name)) })
	n.startCommand("recover --yes").expectExit(1, "may be intact")
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes --destroyed %s", lostNames)).StartsEpoch)
	n.waitForVoters(lostNames)
	accepted := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	changeLostNodes(deleteNode)
	// A file in place of the directory keeps the node from starting.
	require.NoError(t, errors.Join(saveData("n0"), os.WriteFile(getDataDirectory("n0"), nil, 0o600)))

	up := n.startCommand("up --min-ready 0.8")
	n.waitUntil(func() error {
		for _, node := range n.getReport().Nodes {
			if node.Name != "n0" && node.Detail == nil {
				return errors.New(node.Name + " does not answer")
			}
		}
		return nil
	})
	up.sendSignal(syscall.SIGKILL).waitForExit()
	changeLostNodes(restoreData)
	n.startCommand("up --min-ready 0.8").expectExit(1, "--adopt")
	for _, node := range n.listNodes() {
		require.Zero(t, node.PID, "%s has started", node.Name)
	}

	n.runCommand("down")
	require.NoError(t, restoreData("n0"))
	n.startCommand("recover --yes --destroyed n1 n2 n3").expectExit(1, "the disks of n4 may be intact")
	n.runCommand("recover --yes --destroyed %s", lostNames) // The second reinstallation has lost keys of the first new epoch.
	n.runCommand("up --adopt %s", strings.ReplaceAll(lostNames, " ", ","))
	clear(n.clients) // The nodes have other ports.
	require.Equal(t, accepted.Height, n.waitForResult("n4", accepted.ID).Height)
}
