package history_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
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
	const maxDescriptors = history.MaxOpenSegments + 2*history.MaxUnsealedSegments
	files, blocks := &countingFiles{FileSystem: vfs.NewMemory()}, storetest.BuildChain(200)
	options := storetest.NewTestOptions(files)
	options.RetentionBytes = history.MinSegmentsInRetention // Each block gets its own segment.
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[100:])
		require.NoError(t, storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[1:100])))
	})
	require.Greater(t, len(storetest.ListPaths(t, files, "history", history.SealedSuffix)), 3*maxDescriptors)
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 200})
		storetest.CheckHistory(t, dataStore.History, blocks[:10])

		storetest.FlipBit(t, files, dataStore.History.FindSegment(20).GetPath(), frame.HeaderSize+1)
		_, err := dataStore.History.ReadBlock(20)
		require.ErrorAs(t, err, new(*storage.DamageError))
		require.NoError(t, dataStore.History.Sync())
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 19}, interval.Range{First: 21, Last: 200})

		path := dataStore.History.FindSegment(10).GetPath()
		require.NoError(t, files.Remove(path))
		_, err = dataStore.History.ReadBlock(10)
		_ = storetest.RequireDamage(t, err, path)
	})
	require.LessOrEqual(t, files.peakCount.Load(), int64(maxDescriptors))
	require.Zero(t, files.openCount.Load())
}
