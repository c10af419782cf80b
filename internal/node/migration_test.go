package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
)

// Outside the data directory, release 2 stores only the high-water mark.
func TestEmptyDirectoryOfANodeThatRanRelease2IsNotFormatted(t *testing.T) {
	n := &Node{files: vfs.NewMemory(), config: nodeconfig.Config{Name: "n0", GenesisHash: chain.Hash{1}, DataDirectory: "/data"}}
	markPath := "/marks/" + chain.ValidatorID(7).String()
	require.NoError(t, vfs.WriteAtomically(n.files, markPath))
	require.ErrorAs(t, n.checkLabel("/marks"), new(*label.UnavailableError))
	require.NoError(t, n.files.Remove(markPath))
	require.NoError(t, n.checkLabel("/marks"))
}
