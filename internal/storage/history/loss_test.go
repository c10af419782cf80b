package history_test

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestSyncedRangesSurviveAPowerLoss(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(40)
	options := store.Options{Files: files, Archive: true}
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		blockHistory := dataStore.History
		requireSurvivors := func(expected interval.Range) {
			t.Helper()
			require.Equal(t, []interval.Range{expected}, blockHistory.ListSyncedRanges())
			storetest.UseStore(t, store.Options{Files: files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)}, func(rebooted *store.Store) { storetest.RequireRanges(t, rebooted.History, expected) })
		}
		storetest.AppendBlocks(t, dataStore, blocks[30:])
		require.NoError(t, storetest.BackfillBelowChild(blockHistory, storetest.ReverseBlocks(blocks[20:30])))
		require.NoError(t, blockHistory.Sync())
		require.NoError(t, storetest.BackfillBelowChild(blockHistory, storetest.ReverseBlocks(blocks[10:20])))
		requireSurvivors(interval.Range{First: 10, Last: 40})

		blockHistory.GetMaintenanceMutex().Lock() // No Sync can follow the next write.
		defer blockHistory.GetMaintenanceMutex().Unlock()
		require.NoError(t, blockHistory.StoreBlock(blocks[9], history.Descending, history.MaxUnsealedSegments))
		requireSurvivors(interval.Range{First: 10, Last: 40})
	})
}

func TestFailedBackfillIsSyncedByItsRepetition(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(20)
	storetest.UseStore(t, store.Options{Files: files, Archive: true}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[10:])
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.CreateOperation {
				return syscall.ENOSPC
			}
			return nil
		})
		require.True(t, storage.IsDiskFull(storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[1:10]))))
		files.SetFault(nil)
		require.NoError(t, storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[1:10])))
		require.Equal(t, []interval.Range{{First: 1, Last: 20}}, dataStore.History.ListSyncedRanges())
	})
}

func TestStoreWorksWithoutItsQuarantineDirectory(t *testing.T) {
	directory, blocks := t.TempDir(), storetest.BuildChain(10)
	require.NoError(t, store.Use(directory, store.Options{}, func(dataStore *store.Store) error {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		require.NoError(t, os.Remove(filepath.Join(directory, storage.QuarantineDirectoryName)))
		usage, err := dataStore.GetUsage()
		require.NoError(t, err)
		require.Positive(t, usage.FreeBytes)

		storetest.FlipBit(t, vfs.OS{}, dataStore.History.FindSegment(1).GetPath(), frame.HeaderSize)
		_, err = dataStore.History.ReadBlock(1)
		require.True(t, storage.IsDamage(err))
		require.NoError(t, dataStore.History.Sync())
		quarantined, err := os.ReadDir(filepath.Join(directory, storage.QuarantineDirectoryName))
		require.Len(t, quarantined, 1)
		return err
	}))
}

func TestListedHeightsOfADeletedSegmentAreNotReportedAsAbsent(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(300)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		require.Greater(t, len(dataStore.History.ListSegments()), history.MaxOpenSegments)
		path := dataStore.History.FindSegment(1).GetPath()
		require.NoError(t, files.Remove(path))
		_, err := dataStore.History.FindNonceUse(chain.NonceKey{Nonce: 1})
		_ = storetest.RequireDamage(t, err, path)

		require.NoError(t, dataStore.CheckFiles())
		require.False(t, dataStore.History.HoldsHeight(1))
		storetest.CheckHistory(t, dataStore.History, blocks[1:])
	})
}

func TestPruningRequiresCopies(t *testing.T) {
	options, blocks := storetest.NewTestOptions(vfs.NewMemory()), storetest.BuildChain(300)
	options.Archive, options.RequiresCopies = false, true
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		blockHistory := dataStore.History
		dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		appendAndSnapshot := func(first, last uint64) {
			storetest.AppendBlocks(t, dataStore, blocks[first:last+1])
			require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(last-50, blocks[last-50].ID, []byte{1}), []byte{1}))
			require.NoError(t, blockHistory.Sync())
		}
		appendAndSnapshot(1, 200)
		storetest.RequireRanges(t, blockHistory, interval.Range{First: 1, Last: 200})

		require.NoError(t, blockHistory.Prune([]interval.Range{{First: 200, Last: 300}}, []interval.Range{{First: 50, Last: 200}}))
		appendAndSnapshot(201, 300)
		for height, expected := range map[uint64]bool{1: true, 49: true, 100: false, 170: true, 220: false, 270: true} {
			require.Equal(t, expected, blockHistory.HoldsHeight(height), "height %d", height)
		}
		require.Len(t, blockHistory.ListExpiredRanges(), 2)
		storetest.CheckHistory(t, blockHistory, blocks[1:])
	})
}

func TestScrubFindsDamageThatNoClientReads(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(100)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		blockHistory := dataStore.History
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, blockHistory.Sync())
		storetest.FlipBit(t, files, blockHistory.FindSegment(1).GetPath(), frame.HeaderSize)
		storetest.FlipBit(t, files, blockHistory.FindSegment(50).GetPath(), blockHistory.FindSegment(50).GetIndexOffset())
		for size := range blockHistory.Scrub(math.MaxInt64) {
			require.Positive(t, size)
		}
		require.NoError(t, blockHistory.Sync())
		storetest.RequireRanges(t, blockHistory, interval.Range{First: 2, Last: 100})
		require.Len(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""), 2)
	})
}
