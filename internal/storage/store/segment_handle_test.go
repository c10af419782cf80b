package store

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

// countingFiles counts the files that are open, and the most that ever were.
type countingFiles struct {
	vfs.FileSystem
	openCount, peakCount atomic.Int64
}

type countedFile struct {
	vfs.File
	owner *countingFiles
}

func (c *countingFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := c.FileSystem.Open(path, mode)
	if err != nil {
		return nil, err
	}
	c.peakCount.Store(max(c.peakCount.Load(), c.openCount.Add(1)))
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

func TestDescriptorsDoNotGrowWithTheHistory(t *testing.T) {
	t.Parallel()
	const maxDescriptors = maxOpenSegments + 2*maxUnsealedSegments
	files, blocks := &countingFiles{FileSystem: vfs.NewMemory()}, buildChain(200)
	options := newTestOptions(files)
	options.RetentionBytes = minSegmentsInRetention // Each block gets its own segment.
	useStore(t, options, func(store *Store) {
		appendBlocks(t, store, blocks[100:])
		require.NoError(t, backfillBelowChild(store.History, reverseBlocks(blocks[1:100])))
	})
	require.Greater(t, len(listPaths(t, files, "history", sealedSuffix)), 3*maxDescriptors)
	useStore(t, options, func(store *Store) {
		requireRanges(t, store.History, Range{1, 200})
		checkHistory(t, store.History, blocks[:10])

		flipBit(t, files, store.History.findSegment(20).getPath(), frameHeaderSize+1)
		_, err := store.History.ReadBlock(20)
		require.ErrorAs(t, err, new(*DamageError))
		require.NoError(t, store.History.Sync())
		requireRanges(t, store.History, Range{1, 19}, Range{21, 200})

		path := store.History.findSegment(10).getPath()
		require.NoError(t, files.Remove(path))
		_, err = store.History.ReadBlock(10)
		_ = requireDamage(t, err, path)
	})
	require.LessOrEqual(t, files.peakCount.Load(), int64(maxDescriptors))
	require.Zero(t, files.openCount.Load())
}
