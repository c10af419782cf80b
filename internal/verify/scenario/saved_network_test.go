package scenario

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
)

func TestSavedNetworkOverwritesNoDifferentFile(t *testing.T) {
	saved, target := t.TempDir(), t.TempDir()
	mappingPath := filepath.Join(target, customers.FileName)
	require.NoError(t, os.WriteFile(filepath.Join(saved, "account-seed"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(saved, customers.FileName), []byte("saved"), 0o600))
	require.NoError(t, os.WriteFile(mappingPath, []byte("imported"), 0o600))
	require.ErrorContains(t, copySavedFiles(t.Context(), saved, target), "would overwrite "+mappingPath)
	contents, err := os.ReadFile(mappingPath)
	require.NoError(t, err)
	require.Equal(t, "imported", string(contents))
	require.NoFileExists(t, filepath.Join(target, "account-seed"))

	// An earlier run leaves its copy of the mapping behind.
	require.NoError(t, os.WriteFile(mappingPath, []byte("saved"), 0o600))
	require.NoError(t, copySavedFiles(t.Context(), saved, target))
	require.FileExists(t, filepath.Join(target, "account-seed"))
}

func TestSavedNetworkIsCopiedThroughSymbolicLinks(t *testing.T) {
	const segmentPath = "nodes/n0/data/history/segment"
	for _, linkedPath := range []string{"nodes", "nodes/n0/data", "nodes/n0/data/history", "releases"} {
		t.Run(linkedPath, func(t *testing.T) {
			saved, target, otherDisk := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "disk")
			for _, path := range []string{segmentPath, "releases/default", "settings.json"} {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(saved, path)), 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(saved, path), nil, 0o600))
			}
			require.NoError(t, os.Rename(filepath.Join(saved, linkedPath), otherDisk))
			require.NoError(t, os.Symlink(otherDisk, filepath.Join(saved, linkedPath)))
			require.NoError(t, os.Symlink(saved, filepath.Join(saved, "unrelated")))

			require.NoError(t, copySavedFiles(t.Context(), saved, target))
			require.NoError(t, os.RemoveAll(otherDisk))
			require.FileExists(t, filepath.Join(target, segmentPath))
			require.FileExists(t, filepath.Join(target, "settings.json"))
			require.NoDirExists(t, filepath.Join(target, "releases"))
		})
	}
}
