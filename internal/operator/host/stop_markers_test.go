package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/vfs"
)

// entryCounter records the number of entries that a directory has at each sync.
type entryCounter struct {
	vfs.OS
	entryCounts []int
}

func (c *entryCounter) SyncDirectory(path string) error {
	entries, err := os.ReadDir(path)
	c.entryCounts = append(c.entryCounts, len(entries))
	return err
}

func TestRemovedStopMarkerDoesNotReturnAfterAPowerLoss(t *testing.T) {
	files, root := &entryCounter{}, t.TempDir()
	for _, parent := range []string{durableMarkerParent, volatileMarkerParent} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, parent), 0o700))
	}
	marker := stopMarker{nodeDirectory: "n0", environment: process.Environment{Files: files, RootPrefix: root}}
	require.NoError(t, marker.write())
	files.entryCounts = nil
	marker.remove()
	require.False(t, marker.exists())
	require.Equal(t, []int{0}, files.entryCounts)
}
