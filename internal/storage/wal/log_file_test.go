package wal_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

// It uses the operating system's files, which refuse a direct write that is not aligned.
func TestRecycledSegmentsReplayOnlyTheirNewRecords(t *testing.T) {
	t.Parallel()
	blocks, directory, random := storetest.BuildChain(300), t.TempDir(), rand.New(rand.NewPCG(4, 4))
	options, fileIDs, segmentCount := store.Options{LogSegmentBytes: 16 << 10}, map[vfs.FileID]bool{}, uint64(0)
	for height := uint64(0); height < 280; {
		require.NoError(t, store.Use(directory, options, func(dataStore *store.Store) error {
			require.Equal(t, height, storetest.ReplayRange(t, dataStore, blocks).Last)
			for range 1 + random.IntN(20) {
				height++
				storetest.CommitBlocks(t, dataStore, blocks[height:][:1])
				active := dataStore.Log.GetActive()
				fileIDs[active.GetFileID()], segmentCount = true, active.GetNumber()
			}
			if random.IntN(2) == 0 {
				dataStore.Log.RecordFailure(storage.ErrSyncFailed) // Close then writes no marker, like a crash.
			}
			return dataStore.SaveSnapshot(snapshot.NewManifest(height, blocks[height].ID, nil), nil)
		}))
	}
	require.Greater(t, segmentCount, uint64(20))
	require.Less(t, len(fileIDs), 8, "the segments reuse the files of pruned ones")
}

func TestSparesAreBounded(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(100)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(100, blocks[100].ID, nil), nil))
		require.Len(t, storetest.ListPaths(t, files, storage.LogDirectoryName, ".spare"), wal.MaxSpareCount)
		require.Len(t, storetest.ListPaths(t, files, storage.LogDirectoryName, ".log"), 1)
	})
}

func TestOnlyASmallCommitWritesZerosAheadOfIt(t *testing.T) {
	for transferCount, isFilled := range map[int]bool{10: true, 2000: false} {
		files, block := vfs.NewMemory(), storetest.BuildBlock(rand.New(rand.NewPCG(1, 1)), 1, chain.Hash{}, transferCount)
		storetest.UseStore(t, store.Options{Files: files}, func(opened *store.Store) {
			require.NoError(t, opened.Log.Commit(storetest.BuildRecords(block)))
			size := len(storetest.ReadFile(t, files, storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]))
			require.Equal(t, isFilled, size > len(block.Bytes())+2*vfs.PageSize, "%d transfers", transferCount)
		})
	}
}
