package history_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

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

func TestHistoryAgreesWithASetOfHeights(t *testing.T) {
	t.Parallel()
	const lastHeight = 40
	blocks := storetest.BuildChain(lastHeight)
	rapid.Check(t, func(rt *rapid.T) {
		options, isStored := storetest.NewTestOptions(vfs.NewMemory()), map[uint64]bool{}
		options.RetentionBytes = rapid.Int64Range(1, 1<<18).Draw(rt, "retention")
		for range rapid.IntRange(1, 5).Draw(rt, "restarts") {
			storetest.UseStore(t, options, func(dataStore *store.Store) {
				first := rapid.Uint64Range(1, lastHeight).Draw(rt, "first")
				for _, block := range blocks[first : rapid.Uint64Range(first, lastHeight).Draw(rt, "last")+1] {
					require.NoError(t, dataStore.History.Append(block))
					isStored[block.Height] = true
					if gaps := dataStore.History.ListBackfillRanges(); len(gaps) > 0 && rapid.Bool().Draw(rt, "backfill") {
						gap := gaps[0]
						require.NoError(t, storetest.BackfillBelowChild(dataStore.History, blocks[gap.Last:gap.Last+1]))
						isStored[gap.Last] = true
					}
				}
				for _, block := range blocks {
					if _, id, _ := dataStore.History.ReadHeader(block.Height); (id == block.ID) != isStored[block.Height] {
						rt.Fatalf("height %d has block %s, expected stored = %t", block.Height, id, isStored[block.Height])
					}
				}
				storetest.CheckHistory(t, dataStore.History, blocks)
			})
		}
	})
}

func TestRangeReadsStopAtLimitsAndGaps(t *testing.T) {
	blocks := storetest.BuildChain(30)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, slices.Concat(blocks[5:21], blocks[25:]))
		for _, test := range []struct {
			from, to uint64
			maxBytes int
			expected []chain.ExecutedBlock
		}{
			{6, 18, math.MaxInt, blocks[6:19]},
			{6, math.MaxUint64, math.MaxInt, blocks[6:21]},
			{18, 0, math.MaxInt, storetest.ReverseBlocks(blocks[5:19])},
			{7, 20, 0, blocks[7:8]},
			{7, 20, len(history.AppendExecuted(history.AppendExecuted(nil, blocks[7]), blocks[8])), blocks[7:9]},
		} {
			actual, err := readBlockRange(dataStore.History, test.from, test.to, test.maxBytes)
			require.NoError(t, err)
			if !slices.EqualFunc(actual, test.expected, func(a, b chain.ExecutedBlock) bool { return a.ID == b.ID }) {
				t.Errorf("heights %d to %d gave %d blocks, expected %d", test.from, test.to, len(actual), len(test.expected))
			}
		}
		_, err := readBlockRange(dataStore.History, 22, 30, math.MaxInt)
		storetest.RequireErrorIs(t, err, storage.ErrNotStored)
	})
}

func TestBlocksOfAnotherChainAreRefused(t *testing.T) {
	blocks, random := storetest.BuildChain(6), rand.New(rand.NewPCG(2, 2))
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[4:6])
		storetest.RequireErrorIs(t, dataStore.History.Append(storetest.BuildBlock(random, 5, blocks[4].ID, 3)), storage.ErrForked)
		storetest.RequireErrorIs(t, dataStore.History.Append(storetest.BuildBlock(random, 6, blocks[4].ID, 3)), storage.ErrForked)
		storetest.RequireErrorIs(t, storetest.BackfillBelowChild(dataStore.History, []chain.ExecutedBlock{storetest.BuildBlock(random, 3, blocks[2].ID, 3)}), storage.ErrForked)
		storetest.RequireErrorIs(t, storetest.BackfillBelowChild(dataStore.History, blocks[2:3]), storage.ErrNotStored)
		if err := dataStore.History.Append(chain.ExecutedBlock{Block: storetest.BuildBlock(random, 6, blocks[5].ID, 3).Block}); err == nil {
			t.Fatal("a block without outcomes was stored")
		}
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 4, Last: 5})
	})
}

func TestPruningHoldsRetentionAndArchiveBackfillsAll(t *testing.T) {
	t.Parallel()
	blocks, options := storetest.BuildChain(1200), storetest.NewTestOptions(vfs.NewMemory())
	options.Archive, options.RetentionBytes = false, 1<<20
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		for batch := range slices.Chunk(blocks[1:], 50) {
			storetest.AppendBlocks(t, dataStore, batch)
			require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(batch[49].Height, batch[49].ID, nil), nil))
			if usage, err := dataStore.GetUsage(); err != nil || usage.UsedBytes > options.RetentionBytes {
				t.Fatalf("usage is %+v, %v; expected at most %d bytes", usage, err, options.RetentionBytes)
			}
		}
		retained := dataStore.History.GetNewestRange()
		if ok := len(dataStore.History.ListBackfillRanges()) > 0; ok || retained.First == 1 || retained.Last-retained.First < 300 {
			t.Fatalf("history has heights %v and backfill = %t, expected a pruned history and no backfill", retained, ok)
		}
		storetest.CheckHistory(t, dataStore.History, blocks)
		dataStore.History.SetArchive(true)
		gap := dataStore.History.ListBackfillRanges()[0]
		require.NoError(t, storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[gap.First:gap.Last+1])))
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 1200})
	})
}

func TestNoRetentionPrunesBlocksAboveTheCommittedSnapshot(t *testing.T) {
	blocks, options := storetest.BuildChain(108), storetest.NewTestOptions(vfs.NewMemory())
	options.Archive, options.RetentionBytes = false, 1
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		for _, block := range blocks[1:] {
			require.NoError(t, dataStore.History.Append(block))
			if block.Height%25 == 0 { // Every second one is a checkpoint, which peers cannot use.
				require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(block.Height, block.ID, nil), nil))
			}
			require.NoError(t, dataStore.History.Sync())
			committedHeight := (max(block.Height, 8) - 8) / 50 * 50
			storetest.RequireRanges(t, dataStore.History, interval.Range{First: committedHeight + 1, Last: block.Height})
		}
	})
}

func TestLowerRetentionTakesEffectWithoutNewBlocks(t *testing.T) {
	blocks, options := storetest.BuildChain(108), storetest.NewTestOptions(vfs.NewMemory())
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(100, blocks[100].ID, nil), nil))
	})
	options.Archive, options.RetentionBytes = false, 1
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		dataStore.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		require.Eventually(t, func() bool { return dataStore.History.GetNewestRange().First > 90 }, time.Minute, time.Millisecond)
	})
}

func TestOnlyAnArchiveBackfillsBelowMinBackfillHeight(t *testing.T) {
	storetest.UseStore(t, store.Options{Files: vfs.NewMemory(), MinBackfillHeight: 5}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, storetest.BuildChain(8)[8:])
		for isArchive, expected := range map[bool]interval.Range{false: {First: 5, Last: 7}, true: {First: 1, Last: 7}} {
			dataStore.History.SetArchive(isArchive)
			if gap := dataStore.History.ListBackfillRanges()[0]; gap != expected {
				t.Errorf("with archive = %t the gap is %v, expected %v", isArchive, gap, expected)
			}
		}
	})
}

func TestAppendBackfillAndReadsRunConcurrently(t *testing.T) {
	blocks := storetest.BuildChain(200)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[100:101])
		var group sync.WaitGroup
		var backfillErr, readErr error
		group.Go(func() {
			backfillErr = storetest.BackfillBelowChild(dataStore.History, storetest.ReverseBlocks(blocks[1:100]))
		})
		group.Go(func() {
			for range 200 {
				heights := dataStore.History.GetNewestRange()
				_, err := readBlockRange(dataStore.History, heights.Last, heights.First, 8000)
				_, lookupErr := dataStore.History.FindNonceUse(chain.NonceKey{})
				if err != nil || !errors.Is(lookupErr, storage.ErrNotStored) {
					readErr = errors.Join(err, lookupErr)
				}
			}
		})
		storetest.AppendBlocks(t, dataStore, blocks[101:])
		group.Wait()
		require.NoError(t, errors.Join(backfillErr, readErr))
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 200})
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}

func TestAppendDoesNotWaitForSealing(t *testing.T) {
	blocks := storetest.BuildChain(20)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		dataStore.History.GetMaintenanceMutex().Lock() // As a slow disk would hold it.
		defer dataStore.History.GetMaintenanceMutex().Unlock()
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		if count := dataStore.History.CountUnsealed(); count < 3 {
			t.Fatalf("%d segments are unsealed, expected several", count)
		}
		storetest.CheckHistory(t, dataStore.History, blocks)
	})
}

func TestPrunedSegmentDoesNotHideADamagedOne(t *testing.T) {
	// Unlike vfs.Memory, the operating system fails the read of a closed file.
	blocks, files := storetest.BuildChain(20), vfs.OS{}
	require.NoError(t, store.Use(t.TempDir(), storetest.NewTestOptions(files), func(dataStore *store.Store) error {
		blockHistory := dataStore.History
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, blockHistory.Sync())
		blockHistory.GetMaintenanceMutex().Lock()
		defer blockHistory.GetMaintenanceMutex().Unlock()
		// The look-up has listed the segments, and then the oldest is pruned.
		listed := blockHistory.ListSegments()
		require.NoError(t, blockHistory.ReplaceSegment(listed[0]))
		defer blockHistory.GetLocalSegments().Store(blockHistory.GetLocalSegments().Swap(&listed))
		path := listed[1].GetPath()
		storetest.WriteFile(t, files, path, nil)
		_, err := blockHistory.FindNonceUse(chain.NonceKey{})
		_ = storetest.RequireDamage(t, err, path)
		return nil
	}))
}

func TestFullSegmentIndexFindsEveryNonce(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	block := storetest.BuildBlock(random, 1, chain.Hash{}, chain.MaxBlockTransfers)
	block.Outcomes = slices.Repeat([]chain.Outcome{chain.Accepted}, len(block.Transfers))
	index := history.NewNonceIndex(chain.MaxBlockTransfers)
	index.InsertBlock(block, history.MaxSegmentBlocks-1)
	for _, transfer := range block.Transfers {
		ordinals, err := index.FindOrdinals(transfer.NonceKey(), func(bucket uint32) ([]byte, error) { return index.GetBucket(bucket), nil })
		if !slices.Contains(ordinals, history.MaxSegmentBlocks-1) {
			t.Fatalf("nonce %v has ordinals %v, %v", transfer.NonceKey(), ordinals, err)
		}
	}
}

// readBlockRange reads blocks as state sync does: encoded by the server, and decoded by the client.
func readBlockRange(blockHistory *history.History, from, to uint64, maxBytes int) ([]chain.ExecutedBlock, error) {
	encoded, err := blockHistory.ReadEncoded(nil, from, to, maxBytes)
	if err != nil {
		return nil, err
	}
	return history.DecodeBlocks(encoded)
}

func TestReadHeadersSkipsBodiesButNoticesADamagedHeader(t *testing.T) {
	blocks, files := storetest.BuildChain(14), vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		require.NoError(t, dataStore.History.Sync())
		first := dataStore.History.FindSegment(1)
		storetest.FlipBit(t, files, first.GetPath(), int64(first.GetOffsets()[1])-1) // In the last outcome of block 1.
		headers, err := dataStore.History.ReadHeaders(interval.Range{First: 1, Last: 14})
		require.NoError(t, err)
		for index, header := range headers {
			require.Equal(t, blocks[index+1].Header, header)
		}
		_, err = dataStore.History.ReadHeaders(interval.Range{First: 14, Last: 15})
		require.ErrorIs(t, err, storage.ErrNotStored)

		storetest.FlipBit(t, files, first.GetPath(), frame.HeaderSize+history.BlockLengthSize+40)
		_, err = dataStore.History.ReadHeaders(interval.Range{First: 1, Last: 14})
		require.True(t, storage.IsDamage(err), "got %v", err)
	})
}

func TestRepeatedLookUpReadsNoBlock(t *testing.T) {
	blocks := storetest.BuildChain(5)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		block := blocks[slices.IndexFunc(blocks[1:], func(block chain.ExecutedBlock) bool { return len(block.Transfers) > 0 })+1]
		for range 2 {
			use, err := dataStore.History.FindNonceUse(block.Transfers[0].NonceKey())
			require.NoError(t, err)
			require.Equal(t, block.Height, use.Height)
		}
		require.Equal(t, 1, dataStore.History.GetLookupCache().GetNextIndex())
	})
}

func TestSizeOfTheBlocksAboveAHeightExcludesLargerOnesBelow(t *testing.T) {
	storetest.UseStore(t, store.Options{Files: vfs.NewMemory()}, func(dataStore *store.Store) {
		random := rand.New(rand.NewPCG(1, 1))
		large := storetest.BuildBlock(random, 1, chain.Hash{}, 1000)
		small := storetest.BuildBlock(random, 2, large.ID, 1)
		storetest.AppendBlocks(t, dataStore, []chain.ExecutedBlock{large, small})
		for height, expected := range []int{len(large.Bytes()) + len(small.Bytes()), len(small.Bytes()), 0} {
			require.InDelta(t, expected, dataStore.History.SumBlockBytesAbove(uint64(height)), float64(expected)/50+100)
		}
	})
}
