package store

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestSyncedRangesSurviveAPowerLoss(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(40)
	options := Options{Files: files, Archive: true}
	useStore(t, options, func(store *Store) {
		history := store.History
		requireSurvivors := func(expected Range) {
			t.Helper()
			require.Equal(t, []Range{expected}, history.ListSyncedRanges())
			useStore(t, Options{Files: files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)}, func(rebooted *Store) { requireRanges(t, rebooted.History, expected) })
		}
		appendBlocks(t, store, blocks[30:])
		require.NoError(t, backfillBelowChild(history, reverseBlocks(blocks[20:30])))
		require.NoError(t, history.Sync())
		require.NoError(t, backfillBelowChild(history, reverseBlocks(blocks[10:20])))
		requireSurvivors(Range{10, 40})

		history.maintenanceMutex.Lock() // No Sync can follow the next write.
		defer history.maintenanceMutex.Unlock()
		require.NoError(t, history.storeBlock(blocks[9], descending, maxUnsealedSegments))
		requireSurvivors(Range{10, 40})
	})
}

func TestFailedBackfillIsSyncedByItsRepetition(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(20)
	useStore(t, Options{Files: files, Archive: true}, func(store *Store) {
		appendBlocks(t, store, blocks[10:])
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.CreateOperation {
				return syscall.ENOSPC
			}
			return nil
		})
		require.True(t, IsDiskFull(backfillBelowChild(store.History, reverseBlocks(blocks[1:10]))))
		files.SetFault(nil)
		require.NoError(t, backfillBelowChild(store.History, reverseBlocks(blocks[1:10])))
		require.Equal(t, []Range{{1, 20}}, store.History.ListSyncedRanges())
	})
}

func TestStoreWorksWithoutItsQuarantineDirectory(t *testing.T) {
	directory, blocks := t.TempDir(), buildChain(10)
	require.NoError(t, Use(directory, Options{}, func(store *Store) error {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.History.Sync())
		require.NoError(t, os.Remove(filepath.Join(directory, quarantineDirectoryName)))
		usage, err := store.GetUsage()
		require.NoError(t, err)
		require.Positive(t, usage.FreeBytes)

		flipBit(t, vfs.OS{}, store.History.findSegment(1).getPath(), frameHeaderSize)
		_, err = store.History.ReadBlock(1)
		require.True(t, isDamage(err))
		require.NoError(t, store.History.Sync())
		quarantined, err := os.ReadDir(filepath.Join(directory, quarantineDirectoryName))
		require.Len(t, quarantined, 1)
		return err
	}))
}

func TestListedHeightsOfADeletedSegmentAreNotReportedAsAbsent(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(300)
	useStore(t, newTestOptions(files), func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.History.Sync())
		require.Greater(t, len(store.History.listSegments()), maxOpenSegments)
		path := store.History.findSegment(1).getPath()
		require.NoError(t, files.Remove(path))
		_, err := store.History.FindNonceUse(chain.NonceKey{Nonce: 1})
		_ = requireDamage(t, err, path)

		require.NoError(t, store.CheckFiles())
		require.False(t, store.History.HoldsHeight(1))
		checkHistory(t, store.History, blocks[1:])
	})
}

func TestPruningRequiresCopies(t *testing.T) {
	options, blocks := newTestOptions(vfs.NewMemory()), buildChain(300)
	options.Archive, options.RequiresCopies = false, true
	useStore(t, options, func(store *Store) {
		history := store.History
		store.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		appendAndSnapshot := func(first, last uint64) {
			appendBlocks(t, store, blocks[first:last+1])
			require.NoError(t, store.SaveSnapshot(NewManifest(last-50, blocks[last-50].ID, []byte{1}), []byte{1}))
			require.NoError(t, history.Sync())
		}
		appendAndSnapshot(1, 200)
		requireRanges(t, history, Range{1, 200})

		require.NoError(t, history.Prune([]Range{{200, 300}}, []Range{{50, 200}}))
		appendAndSnapshot(201, 300)
		for height, expected := range map[uint64]bool{1: true, 49: true, 100: false, 170: true, 220: false, 270: true} {
			require.Equal(t, expected, history.HoldsHeight(height), "height %d", height)
		}
		require.Len(t, history.ListExpiredRanges(), 2)
		checkHistory(t, history, blocks[1:])
	})
}

func TestScrubFindsDamageThatNoClientReads(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(100)
	useStore(t, newTestOptions(files), func(store *Store) {
		history := store.History
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, history.Sync())
		flipBit(t, files, history.findSegment(1).getPath(), frameHeaderSize)
		flipBit(t, files, history.findSegment(50).getPath(), history.findSegment(50).indexOffset)
		for size := range history.Scrub(math.MaxInt64) {
			require.Positive(t, size)
		}
		require.NoError(t, history.Sync())
		requireRanges(t, history, Range{2, 100})
		require.Len(t, listPaths(t, files, quarantineDirectoryName, ""), 2)
	})
}
