package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/storage/snapshot"
)

func TestSnapshotSaveWritesThroughASymbolicLink(t *testing.T) {
	n := startNetwork(t, 1)
	targetPath, linkPath := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	n.startCommand("snapshot save %s", linkPath).expectExit(1) // The target's disk may be unmounted.
	require.NoError(t, os.WriteFile(targetPath, nil, 0o600))
	n.runCommand("snapshot save %s", linkPath)
	_, _, err := snapshot.ReadFile(targetPath)
	require.NoError(t, err)
}
