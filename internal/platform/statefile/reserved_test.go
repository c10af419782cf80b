package statefile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestSwapReusesTheBlocksOfTwoFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json")
	require.NoError(t, WriteJSONReserved(vfs.OS{}, path, "first"))
	for _, value := range []string{strings.Repeat("long", 100), "short", ""} {
		spare, err := os.Stat(GetSparePath(path))
		require.NoError(t, err)
		require.NoError(t, swapWithSpare(vfs.OS{}, path, []byte(`"`+value+`"`)))
		current, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(spare, current))
		actual, err := ReadJSON[string](path)
		require.NoError(t, err)
		require.Equal(t, value, actual)
	}
}
