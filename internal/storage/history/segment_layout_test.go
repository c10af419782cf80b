package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestSalvageOfManyRunsDoesNotGrowTheHistory(t *testing.T) {
	blocks, files := storetest.BuildChain(200), vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: files, Archive: true}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		damaged := dataStore.History.FindSegment(1)
		blockCount, length := damaged.GetExtent()
		for ordinal := 0; ordinal < blockCount; ordinal += 4 {
			at, _ := damaged.LocateFrame(ordinal)
			storetest.FlipBit(t, files, damaged.GetPath(), at.Offset)
		}
		_, _ = dataStore.History.ReadBlock(1)
		require.NoError(t, dataStore.History.Sync())
		require.Equal(t, 150, countStoredBlocks(dataStore.History))
		storetest.CheckHistory(t, dataStore.History, blocks)
		require.Less(t, dataStore.History.SumSizesAbove(0), length)
	})
}

// addSegmentFile stores blocks as one segment on another disk, and copies its file to files.
func addSegmentFile(t *testing.T, files vfs.FileSystem, blocks []chain.ExecutedBlock, isSealed bool) {
	source := vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: source}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks)
		dataStore.History.ListSegments()[0].GetIsFinished().Store(isSealed)
	})
	path := storetest.ListPaths(t, source, storage.HistoryDirectoryName, "")[0]
	storetest.WriteFile(t, files, path, storetest.ReadFile(t, source, path))
}

func TestOverlappingSegmentsFormOneRange(t *testing.T) {
	blocks, files := storetest.BuildChain(12), vfs.NewMemory()
	for _, heights := range []interval.Range{{First: 1, Last: 10}, {First: 3, Last: 4}, {First: 5, Last: 6}, {First: 8, Last: 12}} {
		addSegmentFile(t, files, blocks[heights.First:heights.Last+1], true)
	}
	storetest.UseStore(t, store.Options{Files: files}, func(dataStore *store.Store) {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 12})
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}

func TestOldOpenSegmentDoesNotReplaceItsSealedSuccessor(t *testing.T) {
	blocks, files := storetest.BuildChain(11), vfs.NewMemory()
	addSegmentFile(t, files, blocks[1:4], false)
	addSegmentFile(t, files, blocks[1:11], true)
	storetest.UseStore(t, store.Options{Files: files}, func(dataStore *store.Store) { storetest.AppendBlocks(t, dataStore, blocks[11:]) })
	storetest.UseStore(t, store.Options{Files: files}, func(dataStore *store.Store) {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 11})
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}
