package history_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func countStoredBlocks(blockHistory *history.History) (count int) {
	for _, stored := range blockHistory.ListRanges() {
		count += int(stored.Last - stored.First + 1)
	}
	return count
}

// No bit flip may give a wrong answer. It costs at most one block, until backfill.
func TestBitFlipCostsAtMostOneBlock(t *testing.T) {
	t.Parallel()
	blocks := storetest.BuildChain(14)
	intact := storetest.BuildTwoWayHistory(t, blocks)
	for _, path := range storetest.ListPaths(t, intact, storage.HistoryDirectoryName, "") {
		size, detectedCount := int64(len(storetest.ReadFile(t, intact, path))), 0
		for offset := size - 1; offset >= 0; offset -= 61 {
			files := storetest.CloneDisk(intact)
			storetest.FlipBit(t, files, path, offset)
			options := storetest.NewTestOptions(files)
			options.ReportDamage = func(*storage.DamageError) { detectedCount++ }
			storetest.UseStore(t, options, func(dataStore *store.Store) {
				storetest.ReadEverything(dataStore.History, blocks)
				require.NoError(t, dataStore.History.Sync())
				storetest.CheckHistory(t, dataStore.History, blocks)
				require.GreaterOrEqual(t, countStoredBlocks(dataStore.History), 12, "offset %d of %s", offset, path)
				if len(storetest.ListPaths(t, files, storage.QuarantineDirectoryName, "")) == 0 {
					storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 13})
				}
				storetest.AppendBlocks(t, dataStore, blocks[14:])
				for _, gap := range dataStore.History.ListBackfillRanges() {
					require.NoError(t, storetest.BackfillBelowChild(dataStore.History, blocks[gap.First:gap.Last+1]))
				}
				storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 14})
			})
		}
		if detectedCount == 0 || strings.HasSuffix(path, history.OpenSuffix) && detectedCount < int(size/61)-1 {
			t.Errorf("only %d bit flips in %s were detected", detectedCount, path)
		}
	}
}

func TestCrashDuringSalvageLosesNoFurtherBlock(t *testing.T) {
	t.Parallel()
	blocks := storetest.BuildChain(14)
	intact := storetest.BuildTwoWayHistory(t, blocks)
	salvage := func(dataStore *store.Store) error {
		storetest.ReadEverything(dataStore.History, blocks)
		return dataStore.History.Sync()
	}
	for _, path := range storetest.ListPaths(t, intact, storage.HistoryDirectoryName, "") {
		for operationCount, err := 0, storetest.ErrCrashed; err != nil; operationCount++ {
			files := storetest.CloneDisk(intact)
			storetest.FlipBit(t, files, path, 3000%int64(len(storetest.ReadFile(t, files, path))))
			storetest.FailOperationsAfter(files, operationCount)
			if err = store.Use(storetest.TestDirectory, storetest.NewTestOptions(files), salvage); err != nil && !errors.Is(err, storetest.ErrCrashed) {
				t.Fatal(err)
			}
			for _, survival := range []float64{0, 0.5, 1} {
				storetest.UseStore(t, storetest.NewTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), survival)), func(dataStore *store.Store) {
					require.NoError(t, salvage(dataStore))
					storetest.CheckHistory(t, dataStore.History, blocks)
					require.Equal(t, 12, countStoredBlocks(dataStore.History), "%s after %d operations", path, operationCount)
				})
			}
		}
	}
}

func TestSalvageWaitsForSpaceAndKeepsServing(t *testing.T) {
	blocks := storetest.BuildChain(14)
	files := storetest.BuildTwoWayHistory(t, blocks)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.FlipBit(t, files, dataStore.History.FindSegment(4).GetPath(), 100)
		files.SetCapacity(0)
		storetest.ReadEverything(dataStore.History, blocks)
		require.True(t, storage.IsDiskFull(dataStore.History.Sync()))
		_, err := dataStore.History.ReadBlock(5)
		require.NoError(t, err)
		files.SetCapacity(1 << 30)
		require.NoError(t, dataStore.History.Sync())
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 3}, interval.Range{First: 5, Last: 13})
	})
}
