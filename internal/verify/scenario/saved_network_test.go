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
