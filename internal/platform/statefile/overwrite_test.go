package statefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestReservedFileAndItsSpareEachHaveABlockOnBtrfs(t *testing.T) {
	defer func() { disableCopyOnWrite = DisableCopyOnWrite }()
	disableCopyOnWrite = func(path string) bool { // Btrfs accepts the flag only for an empty file.
		info, err := os.Stat(path)
		return err == nil && info.Size() == 0
	}
	path := filepath.Join(t.TempDir(), "state.json")
	require.NoError(t, WriteJSONReserved(vfs.OS{}, path, 7))
	for _, checkedPath := range []string{path, GetSparePath(path)} {
		info, err := os.Stat(checkedPath)
		require.NoError(t, err)
		require.EqualValues(t, btrfsBlockSize, info.Size())
	}
	value, err := ReadJSON[int](path)
	require.NoError(t, err)
	require.Equal(t, 7, value)
}
