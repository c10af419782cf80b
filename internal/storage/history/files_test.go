package history_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestSnapshotSurvivesASegmentDeletedBeforeItsSealOrSalvage(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		blocks, files := storetest.BuildChain(1), vfs.NewMemory()
		storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
			storetest.AppendBlocks(t, dataStore, blocks[1:])
			deleted := dataStore.History.FindSegment(1)
			require.NoError(t, files.Remove(deleted.GetPath()))
			if isDamaged {
				deleted.GetDamage().Store(&storage.DamageError{})
			} else {
				deleted.GetIsFinished().Store(true)
			}
			require.NoError(t, storetest.SaveBlockSnapshot(dataStore, blocks[1]))
			storetest.RequireRanges(t, dataStore.History)
		})
	}
}

func TestUnmountedHistoryDoesNotCountAsDeleted(t *testing.T) {
	files := vfs.NewMemory()
	options := storetest.NewTestOptions(files)
	require.NoError(t, label.Format(files, storetest.TestDirectory, label.New(chain.Hash{1}, "n0")))
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, storetest.BuildChain(1)[1:])
		require.NoError(t, dataStore.CheckFiles())
		require.NoError(t, files.Remove(filepath.Join(storetest.TestDirectory, storage.HistoryDirectoryName, storage.LabelFileName)))
		require.NoError(t, files.Remove(dataStore.History.FindSegment(1).GetPath()))
		require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved)
		require.NotNil(t, dataStore.History.FindSegment(1))
	})
}

func TestHistoryOnItsOwnFileSystem(t *testing.T) {
	blocks := storetest.BuildChain(14)
	files := storetest.SeparateDisks{Memory: storetest.BuildTwoWayHistory(t, blocks)}
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		path := dataStore.History.FindSegment(4).GetPath()
		storetest.FlipBit(t, files, path, 100)
		damagedData := storetest.ReadFile(t, files, path)
		storetest.ReadEverything(dataStore.History, blocks)
		require.NoError(t, dataStore.History.Sync())
		require.Equal(t, damagedData, storetest.ReadFile(t, files, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, "")[0]))
		require.Empty(t, storetest.ListPaths(t, files, storage.HistoryDirectoryName, history.DamagedSuffix))
		usage, err := dataStore.GetUsage()
		require.NoError(t, err)
		require.Equal(t, int64(1000), usage.FreeBytes)
	})
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 3}, interval.Range{First: 5, Last: 13})
	})
}

func TestOnlyTheNewestBlocksOfAValidatorStayInThePageCache(t *testing.T) {
	for _, isArchive := range []bool{false, true} {
		files, random := &storetest.DropRecorder{Memory: vfs.NewMemory()}, rand.New(rand.NewPCG(1, 1))
		storetest.UseStore(t, store.Options{Files: files, Archive: isArchive, RetentionBytes: 64 << 20}, func(dataStore *store.Store) {
			var parent chain.Hash
			var writtenBytes int64
			for height := uint64(1); writtenBytes < 28<<20; height++ {
				block := storetest.BuildBlock(random, height, parent, 4000)
				require.NoError(t, dataStore.History.Append(block))
				parent, writtenBytes = block.ID, writtenBytes+int64(len(block.Bytes()))
			}
			require.NoError(t, dataStore.History.Sync())
			require.InDelta(t, map[bool]int{false: 12 << 20, true: 0}[isArchive], files.CountDroppedBytes(), 1<<20)
		})
	}
}
