package store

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
	"rowena.example/snownet/internal/platform/vfs"
)

func TestHistoryAgreesWithASetOfHeights(t *testing.T) {
	t.Parallel()
	const lastHeight = 40
	blocks := buildChain(lastHeight)
	rapid.Check(t, func(rt *rapid.T) {
		options, isStored := newTestOptions(vfs.NewMemory()), map[uint64]bool{}
		options.RetentionBytes = rapid.Int64Range(1, 1<<18).Draw(rt, "retention")
		for range rapid.IntRange(1, 5).Draw(rt, "restarts") {
			useStore(t, options, func(store *Store) {
				first := rapid.Uint64Range(1, lastHeight).Draw(rt, "first")
				for _, block := range blocks[first : rapid.Uint64Range(first, lastHeight).Draw(rt, "last")+1] {
					require.NoError(t, store.History.Append(block))
					isStored[block.Height] = true
					if gaps := store.History.ListBackfillRanges(); len(gaps) > 0 && rapid.Bool().Draw(rt, "backfill") {
						gap := gaps[0]
						require.NoError(t, backfillBelowChild(store.History, blocks[gap.Last:gap.Last+1]))
						isStored[gap.Last] = true
					}
				}
				for _, block := range blocks {
					if _, id, _ := store.History.ReadHeader(block.Height); (id == block.ID) != isStored[block.Height] {
						rt.Fatalf("height %d has block %s, expected stored = %t", block.Height, id, isStored[block.Height])
					}
				}
				checkHistory(t, store.History, blocks)
			})
		}
	})
}

func TestRangeReadsStopAtLimitsAndGaps(t *testing.T) {
	blocks := buildChain(30)
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		appendBlocks(t, store, slices.Concat(blocks[5:21], blocks[25:]))
		for _, test := range []struct {
			from, to uint64
			maxBytes int
			expected []chain.ExecutedBlock
		}{
			{6, 18, math.MaxInt, blocks[6:19]},
			{6, math.MaxUint64, math.MaxInt, blocks[6:21]},
			{18, 0, math.MaxInt, reverseBlocks(blocks[5:19])},
			{7, 20, 0, blocks[7:8]},
			{7, 20, len(appendExecuted(appendExecuted(nil, blocks[7]), blocks[8])), blocks[7:9]},
		} {
			actual, err := readBlockRange(store.History, test.from, test.to, test.maxBytes)
			require.NoError(t, err)
			if !slices.EqualFunc(actual, test.expected, func(a, b chain.ExecutedBlock) bool { return a.ID == b.ID }) {
				t.Errorf("heights %d to %d gave %d blocks, expected %d", test.from, test.to, len(actual), len(test.expected))
			}
		}
		_, err := readBlockRange(store.History, 22, 30, math.MaxInt)
		requireErrorIs(t, err, ErrNotStored)
	})
}

func TestBlocksOfAnotherChainAreRefused(t *testing.T) {
	blocks, random := buildChain(6), rand.New(rand.NewPCG(2, 2))
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		appendBlocks(t, store, blocks[4:6])
		requireErrorIs(t, store.History.Append(buildBlock(random, 5, blocks[4].ID, 3)), ErrForked)
		requireErrorIs(t, store.History.Append(buildBlock(random, 6, blocks[4].ID, 3)), ErrForked)
		requireErrorIs(t, backfillBelowChild(store.History, []chain.ExecutedBlock{buildBlock(random, 3, blocks[2].ID, 3)}), ErrForked)
		requireErrorIs(t, backfillBelowChild(store.History, blocks[2:3]), ErrNotStored)
		if err := store.History.Append(chain.ExecutedBlock{Block: buildBlock(random, 6, blocks[5].ID, 3).Block}); err == nil {
			t.Fatal("a block without outcomes was stored")
		}
		requireRanges(t, store.History, Range{4, 5})
	})
}

func TestPruningHoldsRetentionAndArchiveBackfillsAll(t *testing.T) {
	t.Parallel()
	blocks, options := buildChain(1200), newTestOptions(vfs.NewMemory())
	options.Archive, options.RetentionBytes = false, 1<<20
	useStore(t, options, func(store *Store) {
		store.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		for batch := range slices.Chunk(blocks[1:], 50) {
			appendBlocks(t, store, batch)
			require.NoError(t, store.SaveSnapshot(NewManifest(batch[49].Height, batch[49].ID, nil), nil))
			if usage, err := store.GetUsage(); err != nil || usage.UsedBytes > options.RetentionBytes {
				t.Fatalf("usage is %+v, %v; expected at most %d bytes", usage, err, options.RetentionBytes)
			}
		}
		retained := store.History.GetNewestRange()
		if ok := len(store.History.ListBackfillRanges()) > 0; ok || retained.First == 1 || retained.Last-retained.First < 300 {
			t.Fatalf("history has heights %v and backfill = %t, expected a pruned history and no backfill", retained, ok)
		}
		checkHistory(t, store.History, blocks)
		store.History.SetArchive(true)
		gap := store.History.ListBackfillRanges()[0]
		require.NoError(t, backfillBelowChild(store.History, reverseBlocks(blocks[gap.First:gap.Last+1])))
		requireRanges(t, store.History, Range{1, 1200})
	})
}

func TestNoRetentionPrunesBlocksAboveTheCommittedSnapshot(t *testing.T) {
	blocks, options := buildChain(108), newTestOptions(vfs.NewMemory())
	options.Archive, options.RetentionBytes = false, 1
	useStore(t, options, func(store *Store) {
		store.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		for _, block := range blocks[1:] {
			require.NoError(t, store.History.Append(block))
			if block.Height%25 == 0 { // Every second one is a checkpoint, which peers cannot use.
				require.NoError(t, store.SaveSnapshot(NewManifest(block.Height, block.ID, nil), nil))
			}
			require.NoError(t, store.History.Sync())
			committedHeight := (max(block.Height, 8) - 8) / 50 * 50
			requireRanges(t, store.History, Range{committedHeight + 1, block.Height})
		}
	})
}

func TestLowerRetentionTakesEffectWithoutNewBlocks(t *testing.T) {
	blocks, options := buildChain(108), newTestOptions(vfs.NewMemory())
	useStore(t, options, func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.SaveSnapshot(NewManifest(100, blocks[100].ID, nil), nil))
	})
	options.Archive, options.RetentionBytes = false, 1
	useStore(t, options, func(store *Store) {
		store.SetSchedule(chain.Parameters{SnapshotInterval: 50, Depth: 4})
		require.Eventually(t, func() bool { return store.History.GetNewestRange().First > 90 }, time.Minute, time.Millisecond)
	})
}

func TestOnlyAnArchiveBackfillsBelowMinBackfillHeight(t *testing.T) {
	useStore(t, Options{Files: vfs.NewMemory(), MinBackfillHeight: 5}, func(store *Store) {
		appendBlocks(t, store, buildChain(8)[8:])
		for isArchive, expected := range map[bool]Range{false: {5, 7}, true: {1, 7}} {
			store.History.SetArchive(isArchive)
			if gap := store.History.ListBackfillRanges()[0]; gap != expected {
				t.Errorf("with archive = %t the gap is %v, expected %v", isArchive, gap, expected)
			}
		}
	})
}

func TestAppendBackfillAndReadsRunConcurrently(t *testing.T) {
	blocks := buildChain(200)
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		appendBlocks(t, store, blocks[100:101])
		var group sync.WaitGroup
		var backfillErr, readErr error
		group.Go(func() { backfillErr = backfillBelowChild(store.History, reverseBlocks(blocks[1:100])) })
		group.Go(func() {
			for range 200 {
				heights := store.History.GetNewestRange()
				_, err := readBlockRange(store.History, heights.Last, heights.First, 8000)
				_, lookupErr := store.History.FindNonceUse(chain.NonceKey{})
				if err != nil || !errors.Is(lookupErr, ErrNotStored) {
					readErr = errors.Join(err, lookupErr)
				}
			}
		})
		appendBlocks(t, store, blocks[101:])
		group.Wait()
		require.NoError(t, errors.Join(backfillErr, readErr))
		requireRanges(t, store.History, Range{1, 200})
		checkHistory(t, store.History, blocks)
	})
}

func TestAppendDoesNotWaitForSealing(t *testing.T) {
	blocks := buildChain(20)
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		store.History.maintenanceMutex.Lock() // As a slow disk would hold it.
		defer store.History.maintenanceMutex.Unlock()
		appendBlocks(t, store, blocks[1:])
		if count := store.History.countUnsealed(); count < 3 {
			t.Fatalf("%d segments are unsealed, expected several", count)
		}
		checkHistory(t, store.History, blocks)
	})
}

func TestPrunedSegmentDoesNotHideADamagedOne(t *testing.T) {
	// Unlike vfs.Memory, the operating system fails the read of a closed file.
	blocks, files := buildChain(20), vfs.OS{}
	require.NoError(t, Use(t.TempDir(), newTestOptions(files), func(store *Store) error {
		history := store.History
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, history.Sync())
		history.maintenanceMutex.Lock()
		defer history.maintenanceMutex.Unlock()
		// The look-up has listed the segments, and then the oldest is pruned.
		listed := history.listSegments()
		require.NoError(t, history.replaceSegment(listed[0]))
		defer history.segments.Store(history.segments.Swap(&listed))
		path := listed[1].getPath()
		writeFile(t, files, path, nil)
		_, err := history.FindNonceUse(chain.NonceKey{})
		_ = requireDamage(t, err, path)
		return nil
	}))
}

func TestFullSegmentIndexFindsEveryNonce(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	block := buildBlock(random, 1, chain.Hash{}, chain.MaxBlockTransfers)
	block.Outcomes = slices.Repeat([]chain.Outcome{chain.Accepted}, len(block.Transfers))
	index := newNonceIndex(chain.MaxBlockTransfers)
	index.insertBlock(block, maxSegmentBlocks-1)
	for _, transfer := range block.Transfers {
		ordinals, err := index.findOrdinals(transfer.NonceKey(), func(bucket uint32) ([]byte, error) { return index.getBucket(bucket), nil })
		if !slices.Contains(ordinals, maxSegmentBlocks-1) {
			t.Fatalf("nonce %v has ordinals %v, %v", transfer.NonceKey(), ordinals, err)
		}
	}
}

// readBlockRange reads blocks as state sync does: encoded by the server, and decoded by the client.
func readBlockRange(history *History, from, to uint64, maxBytes int) ([]chain.ExecutedBlock, error) {
	encoded, err := history.ReadEncoded(nil, from, to, maxBytes)
	if err != nil {
		return nil, err
	}
	return DecodeBlocks(encoded)
}

func TestReadHeadersSkipsBodiesButNoticesADamagedHeader(t *testing.T) {
	blocks, files := buildChain(14), vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		require.NoError(t, store.History.Sync())
		first := store.History.findSegment(1)
		flipBit(t, files, first.getPath(), int64(first.offsets[1])-1) // In the last outcome of block 1.
		headers, err := store.History.ReadHeaders(Range{1, 14})
		require.NoError(t, err)
		for index, header := range headers {
			require.Equal(t, blocks[index+1].Header, header)
		}
		_, err = store.History.ReadHeaders(Range{14, 15})
		require.ErrorIs(t, err, ErrNotStored)

		flipBit(t, files, first.getPath(), frameHeaderSize+blockLengthSize+40)
		_, err = store.History.ReadHeaders(Range{1, 14})
		require.True(t, isDamage(err), "got %v", err)
	})
}

func TestRepeatedLookUpReadsNoBlock(t *testing.T) {
	blocks := buildChain(5)
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		appendBlocks(t, store, blocks[1:])
		block := blocks[slices.IndexFunc(blocks[1:], func(block chain.ExecutedBlock) bool { return len(block.Transfers) > 0 })+1]
		for range 2 {
			use, err := store.History.FindNonceUse(block.Transfers[0].NonceKey())
			require.NoError(t, err)
			require.Equal(t, block.Height, use.Height)
		}
		require.Equal(t, 1, store.History.lookupCache.nextIndex)
	})
}
