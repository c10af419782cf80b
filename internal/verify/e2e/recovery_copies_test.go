package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// startNetworkOnThreeAgents runs n0 on the first agent, n1 on the second, and no node on the third.
func startNetworkOnThreeAgents(t *testing.T) (n *testNetwork, first, second, third *testAgent) {
	t.Parallel()
	n = newNetwork(t)
	hostsPath, agents := n.startAgents("east", "east", "east")
	n.runCommand("up --hosts %s --nodes 2 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	return n, agents[0], agents[1], agents[2]
}

func copyNodeFiles(t *testing.T, name string, source, target *testAgent) {
	for _, path := range []string{"genesis", filepath.Join("nodes", name)} {
		require.NoError(t, os.RemoveAll(filepath.Join(target.directory, path)))
		require.NoError(t, os.CopyFS(filepath.Join(target.directory, path), os.DirFS(filepath.Join(source.directory, path))))
	}
	require.NoError(t, os.WriteFile(filepath.Join(target.directory, "settings.json"), []byte("{}"), 0o600))
}

func TestRecoverKeepsTheBlocksOfAnUnlistedCopy(t *testing.T) {
	n, _, second, third := startNetworkOnThreeAgents(t)
	accepted := n.submitUntilFinal("n1", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("down")
	copyNodeFiles(t, "n1", second, third)
	// The copy is superseded once n1 has served again on second.
	n.runCommand("up")
	n.runCommand("down")
	n.runCommand("fault wipe n0 n1")
	n.runCommand("recover --yes")
	require.Contains(t, n.findNode("n1").DataDirectory, second.directory)
	require.Equal(t, accepted.Height, n.waitForResult("n0", accepted.ID).Height)
}

func TestOnlyCopyWithDataIsListedIfNoneIsKnownToHaveServed(t *testing.T) {
	n, _, second, third := startNetworkOnThreeAgents(t)
	n.waitForBlocks("n1", 1)
	n.runCommand("down")
	copyNodeFiles(t, "n1", second, third)
	require.NoError(t, store.DeleteFiles(vfs.OS{}, filepath.Join(second.directory, "nodes", "n1", "data")))
	n.runCommand("up")
	require.Contains(t, n.findNode("n1").DataDirectory, third.directory)
}
