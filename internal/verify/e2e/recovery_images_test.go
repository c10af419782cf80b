package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.False(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch, "no receipt disputes an intact disk")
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
