package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestSalvageOfManyRunsDoesNotGrowTheHistory(t *testing.T) {
	blocks, files := buildChain(200), vfs.NewMemory()
	useStore(t, Options{Files: files, Archive: true}, func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.History.Sync())
		damaged := store.History.findSegment(1)
		blockCount, length := damaged.getExtent()
		for ordinal := 0; ordinal < blockCount; ordinal += 4 {
			at, _ := damaged.locateFrame(ordinal)
			flipBit(t, files, damaged.getPath(), at.offset)
		}
		_, _ = store.History.ReadBlock(1)
		require.NoError(t, store.History.Sync())
		require.Equal(t, 150, countStoredBlocks(store.History))
		checkHistory(t, store.History, blocks)
		require.Less(t, store.History.sumSizesAbove(0), length)
	})
}

// addSegmentFile stores blocks as one segment on another disk, and copies its file to files.
func addSegmentFile(t *testing.T, files vfs.FileSystem, blocks []chain.ExecutedBlock, isSealed bool) {
	source := vfs.NewMemory()
	useStore(t, Options{Files: source}, func(store *Store) {
		appendBlocks(t, store, blocks)
		store.History.listSegments()[0].isFinished.Store(isSealed)
	})
	path := listPaths(t, source, historyDirectoryName, "")[0]
	writeFile(t, files, path, readFile(t, source, path))
}

func TestOverlappingSegmentsFormOneRange(t *testing.T) {
	blocks, files := buildChain(12), vfs.NewMemory()
	for _, heights := range []Range{{1, 10}, {3, 4}, {5, 6}, {8, 12}} {
		addSegmentFile(t, files, blocks[heights.First:heights.Last+1], true)
	}
	useStore(t, Options{Files: files}, func(store *Store) {
		requireRanges(t, store.History, Range{1, 12})
		checkHistory(t, store.History, blocks)
	})
}

func TestOldOpenSegmentDoesNotReplaceItsSealedSuccessor(t *testing.T) {
	blocks, files := buildChain(11), vfs.NewMemory()
	addSegmentFile(t, files, blocks[1:4], false)
	addSegmentFile(t, files, blocks[1:11], true)
	useStore(t, Options{Files: files}, func(store *Store) { appendBlocks(t, store, blocks[11:]) })
	useStore(t, Options{Files: files}, func(store *Store) {
		requireRanges(t, store.History, Range{1, 11})
		checkHistory(t, store.History, blocks)
	})
}
