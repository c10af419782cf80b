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

func TestReservedSpaceOutlastsSwapsOfAMissingOrSmallFile(t *testing.T) {
	const size = 10_000
	for _, hasFile := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "state")
		if hasFile {
			require.NoError(t, Write(vfs.OS{}, path, []byte("small")))
		}
		require.NoError(t, ReserveSpace(vfs.OS{}, path, size))
		for _, value := range []string{"first", "second", "third"} {
			require.NoError(t, swapWithSpare(vfs.OS{}, path, []byte(value)))
			stored, err := ReadSecret(path)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(stored), size)
			require.Equal(t, value, strings.TrimSpace(string(stored)))
		}
	}
}
