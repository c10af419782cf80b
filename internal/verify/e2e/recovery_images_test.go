package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// A host's image has both the data directory and its high-water mark, so the restored node keeps its key.
func TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	n.waitForVoters("n0 n1 n2")
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	imageDirectory, paths := t.TempDir(), []string{"nodes/n0/data", "nodes/n1/data", "genesis/marks/n0", "genesis/marks/n1"}
	for _, path := range paths {
		require.NoError(t, os.CopyFS(filepath.Join(imageDirectory, path), os.DirFS(filepath.Join(n.directory, path))))
	}
	n.runCommand("up")
	n.waitForVoters("n0 n1 n2")
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForBlocks(name, 2)
	}
	accepted := n.submitUntilFinal("n2", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(filepath.Join(n.directory, path)))
		require.NoError(t, os.CopyFS(filepath.Join(n.directory, path), os.DirFS(filepath.Join(imageDirectory, path))))
	}

	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
}

// restoreImagesBesideQuorum returns a network that four validators, started by hand, continue alone. The listed nodes
// are stopped, and no disk or record knows of the four. restoredNames have images that predate the last votes that n2 heard.
func restoreImagesBesideQuorum(t *testing.T, restoredNames ...string) (n *testNetwork, processes []*command, accepted client.Result) {
	n = startNetwork(t, 3, shortSchedule)
	n.waitForVoters("n0 n1 n2")
	n.waitForBlocks("n2", 1)
	n.runCommand("down")
	images := map[string]string{}
	for _, name := range restoredNames {
		for _, path := range []string{filepath.Join(n.directory, "nodes", name, "data"), filepath.Join(n.directory, "genesis", "marks", name)} {
			images[path] = t.TempDir()
			require.NoError(t, os.CopyFS(images[path], os.DirFS(path)))
		}
	}
	n.runCommand("up")
	n.waitForVoters("n0 n1 n2")
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForBlocks(name, 2)
	}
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
	n.runCommand("fault kill n0 n1")
	for path, image := range images {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.CopyFS(path, os.DirFS(image)))
	}
	require.NoError(t, os.WriteFile(statePath, state, 0o600))
	return n, processes, accepted
}

func TestRecoverOfDisputedDisksStartsNoEpochBesideARunningQuorum(t *testing.T) {
	n, _, accepted := restoreImagesBesideQuorum(t, "n0", "n1")
	require.False(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}

func TestForcedRecoverOfImagesStartsNoEpochBesideARunningQuorum(t *testing.T) {
	n, _, accepted := restoreImagesBesideQuorum(t, "n0", "n1", "n2")
	n.startCommand("recover --yes --force").expectExit(1, "a quorum may still be running")
	n.runCommand("up")
	require.Equal(t, accepted.Height, n.waitForResult("n2", accepted.ID).Height)
}
