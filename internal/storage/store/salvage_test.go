package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func readEverything(history *History, blocks []chain.ExecutedBlock) {
	for _, block := range blocks {
		_, _ = history.ReadBlock(block.Height)
		for _, transfer := range block.Transfers {
			_, _ = history.FindNonceUse(transfer.NonceKey())
		}
	}
}

func countStoredBlocks(history *History) (count int) {
	for _, stored := range history.ListRanges() {
		count += int(stored.Last - stored.First + 1)
	}
	return count
}

// buildTwoWayHistory returns a disk with blocks 1 to 13 in open and sealed segments of both directions.
func buildTwoWayHistory(t *testing.T, blocks []chain.ExecutedBlock) *vfs.Memory {
	files := vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		commitBlocks(t, store, blocks[1:14])
		appendBlocks(t, store, blocks[4:14])
		require.NoError(t, backfillBelowChild(store.History, reverseBlocks(blocks[1:4])))
	})
	return files
}

// No bit flip may give a wrong answer. It costs at most one block, until backfill.
func TestBitFlipCostsAtMostOneBlock(t *testing.T) {
	t.Parallel()
	blocks := buildChain(14)
	intact := buildTwoWayHistory(t, blocks)
	for _, path := range listPaths(t, intact, historyDirectoryName, "") {
		size, detectedCount := int64(len(readFile(t, intact, path))), 0
		for offset := size - 1; offset >= 0; offset -= 61 {
			files := cloneDisk(intact)
			flipBit(t, files, path, offset)
			options := newTestOptions(files)
			options.ReportDamage = func(*DamageError) { detectedCount++ }
			useStore(t, options, func(store *Store) {
				readEverything(store.History, blocks)
				require.NoError(t, store.History.Sync())
				checkHistory(t, store.History, blocks)
				require.GreaterOrEqual(t, countStoredBlocks(store.History), 12, "offset %d of %s", offset, path)
				if len(listPaths(t, files, quarantineDirectoryName, "")) == 0 {
					requireRanges(t, store.History, Range{1, 13})
				}
				appendBlocks(t, store, blocks[14:])
				for _, gap := range store.History.ListBackfillRanges() {
					require.NoError(t, backfillBelowChild(store.History, blocks[gap.First:gap.Last+1]))
				}
				requireRanges(t, store.History, Range{1, 14})
			})
		}
		if detectedCount == 0 || strings.HasSuffix(path, openSuffix) && detectedCount < int(size/61)-1 {
			t.Errorf("only %d bit flips in %s were detected", detectedCount, path)
		}
	}
}

func TestCrashDuringSalvageLosesNoFurtherBlock(t *testing.T) {
	t.Parallel()
	blocks := buildChain(14)
	intact := buildTwoWayHistory(t, blocks)
	salvage := func(store *Store) error {
		readEverything(store.History, blocks)
		return store.History.Sync()
	}
	for _, path := range listPaths(t, intact, historyDirectoryName, "") {
		for operationCount, err := 0, errCrashed; err != nil; operationCount++ {
			files := cloneDisk(intact)
			flipBit(t, files, path, 3000%int64(len(readFile(t, files, path))))
			failOperationsAfter(files, operationCount)
			if err = Use(testDirectory, newTestOptions(files), salvage); err != nil && !errors.Is(err, errCrashed) {
				t.Fatal(err)
			}
			for _, survival := range []float64{0, 0.5, 1} {
				useStore(t, newTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), survival)), func(store *Store) {
					require.NoError(t, salvage(store))
					checkHistory(t, store.History, blocks)
					require.Equal(t, 12, countStoredBlocks(store.History), "%s after %d operations", path, operationCount)
				})
			}
		}
	}
}

func TestSalvageWaitsForSpaceAndKeepsServing(t *testing.T) {
	blocks := buildChain(14)
	files := buildTwoWayHistory(t, blocks)
	useStore(t, newTestOptions(files), func(store *Store) {
		flipBit(t, files, store.History.findSegment(4).getPath(), 100)
		files.SetCapacity(0)
		readEverything(store.History, blocks)
		require.True(t, IsDiskFull(store.History.Sync()))
		_, err := store.History.ReadBlock(5)
		require.NoError(t, err)
		files.SetCapacity(1 << 30)
		require.NoError(t, store.History.Sync())
		requireRanges(t, store.History, Range{1, 3}, Range{5, 13})
	})
}
