package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestAppendedBlockSurvivesDamageToTheLastLogPage(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.runNode(0, 2)
	n.recoverChain(false)

	entries, err := n.files["n0"].ListFiles(testDirectory + "/log")
	require.NoError(t, err)
	path := testDirectory + "/log/" + entries[0].Name
	require.NoError(t, vfs.WriteAtomically(n.files["n0"], path)) // All commits are in the first page.
	n.requireEpoch(1, 3, "n0")
}
