package history_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestRangeArithmeticMatchesSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) interval.Range {
			first := rapid.Uint64Range(1, 30).Draw(t, "first")
			return interval.Range{First: first, Last: first + rapid.Uint64Range(0, 8).Draw(t, "length")}
		}), 0, 5)
		kept, removed := generator.Draw(t, "kept"), generator.Draw(t, "removed")
		remaining := interval.Subtract(interval.Merge(slices.Clone(kept)), interval.Merge(slices.Clone(removed)))
		for height := range uint64(40) {
			require.Equal(t, interval.Contains(kept, height) && !interval.Contains(removed, height), interval.Contains(remaining, height), "height %d", height)
		}
	})
}

// The wrong outcome hides the transfer from the nonce index, so the correction must rebuild that.
func TestUncheckedOutcomesAreWithheldUntilTheyAreConfirmed(t *testing.T) {
	const lastHeight, wrongHeight = 60, 20
	blocks, options := storetest.BuildChain(lastHeight), storetest.NewTestOptions(vfs.NewMemory())
	wrong := blocks[wrongHeight]
	wrong.Outcomes, blocks[wrongHeight].Outcomes[0] = slices.Repeat([]chain.Outcome{chain.NonceUsed}, len(wrong.Outcomes)), chain.Accepted
	key := wrong.Transfers[0].NonceKey()
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		for _, block := range slices.Concat(blocks[1:wrongHeight], []chain.ExecutedBlock{wrong}, blocks[wrongHeight+1:]) {
			require.NoError(t, dataStore.History.Append(block))
		}
		require.NoError(t, dataStore.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{
			Rules: chain.Rules2, Height: lastHeight + 1, Parent: blocks[lastHeight].ID, OutcomesHash: chain.HashOutcomes(nil),
		}, nil, nil)}))
	})
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		blockHistory := dataStore.History
		require.Equal(t, []interval.Range{{First: 1, Last: lastHeight}}, blockHistory.ListUncheckedRanges())
		require.NoError(t, blockHistory.Append(blocks[wrongHeight]), "either execution may be the wrong one")
		_, err := blockHistory.ReadCheckedBlock(wrongHeight)
		require.ErrorIs(t, err, storage.ErrUnchecked)
		_, err = blockHistory.FindCheckedNonceUse(key)
		require.ErrorIs(t, err, storage.ErrUnchecked)
		require.NoError(t, blockHistory.ConfirmOutcomes([]interval.Range{{First: 10, Last: lastHeight}}, history.Corrections{wrongHeight: blocks[wrongHeight].Outcomes}))
	})
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		blockHistory := dataStore.History
		require.Equal(t, []interval.Range{{First: 1, Last: 9}}, blockHistory.ListUncheckedRanges())
		for _, expected := range blocks[10:] {
			block, err := blockHistory.ReadCheckedBlock(expected.Height)
			require.NoError(t, err)
			require.Equal(t, expected.Outcomes, block.Outcomes)
		}
		use, err := blockHistory.FindCheckedNonceUse(key)
		require.NoError(t, err)
		require.Equal(t, chain.NonceUse{Payment: wrong.Transfers[0].Payment, Height: wrongHeight, Outcome: chain.Accepted}, use)
		require.ErrorIs(t, blockHistory.Append(wrong), storage.ErrOutcomesDiffer)
	})
}

func TestCrashDuringACorrectionLosesNoBlockAndConfirmsNoWrongOne(t *testing.T) {
	t.Parallel()
	blocks := storetest.BuildChain(14)
	stored := storetest.BuildTwoWayHistory(t, blocks)
	corrections := history.Corrections{}
	for _, height := range []uint64{2, 13} {
		corrections[height] = slices.Repeat([]chain.Outcome{chain.Accepted}, len(blocks[height].Outcomes))
		require.NotEqual(t, blocks[height].Outcomes, corrections[height])
	}
	confirm := func(dataStore *store.Store) error {
		return dataStore.History.ConfirmOutcomes([]interval.Range{{First: 1, Last: 13}}, corrections)
	}
	for operationCount, err := 0, storetest.ErrCrashed; err != nil; operationCount++ {
		files := storetest.CloneDisk(stored)
		storetest.FailOperationsAfter(files, operationCount)
		if err = store.Use(storetest.TestDirectory, storetest.NewTestOptions(files), confirm); err != nil {
			require.ErrorIs(t, err, storetest.ErrCrashed)
		}
		for _, survival := range []float64{0, 0.5, 1} {
			storetest.UseStore(t, storetest.NewTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), survival)), func(dataStore *store.Store) {
				storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 13})
				if len(dataStore.History.ListUncheckedRanges()) > 0 {
					require.NoError(t, confirm(dataStore))
				}
				for height, expected := range corrections {
					block, err := dataStore.History.ReadCheckedBlock(height)
					require.NoError(t, err)
					require.Equal(t, expected, block.Outcomes, "height %d after %d operations", height, operationCount)
				}
			})
		}
	}
}

func TestCopiedBlocksDoNotInheritTheConfirmationOfPrunedOnes(t *testing.T) {
	blocks, gap := storetest.BuildChain(10), interval.Range{First: 1, Last: 5}
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(source *store.Store) {
		storetest.AppendBlocks(t, source, blocks[1:6])
		encoded, err := source.History.ReadGapPart(gap)
		require.NoError(t, err)
		storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(target *store.Store) {
			storetest.AppendBlocks(t, target, blocks[6:])
			require.NoError(t, target.History.ConfirmOutcomes([]interval.Range{{First: 1, Last: 10}}, nil))
			_, err := target.History.FillGapPart(encoded)
			require.NoError(t, err)
			require.Equal(t, []interval.Range{gap}, target.History.ListUncheckedRanges())
		})
	})
}

func TestConfirmationsOfAnotherNodeConfirmNothing(t *testing.T) {
	const checkedPath = storetest.TestDirectory + "/history/checked"
	blocks, heights, own := storetest.BuildChain(10), []interval.Range{{First: 1, Last: 10}}, label.New(chain.Hash{1}, "n0")
	for name, test := range map[string]struct {
		source            label.Label
		expectedUnchecked []interval.Range
	}{
		"another network":     {label.New(chain.Hash{2}, "n0"), heights},
		"another node":        {label.New(chain.Hash{1}, "n1"), heights},
		"an earlier instance": {label.New(chain.Hash{1}, "n0"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			source, target := vfs.NewMemory(), vfs.NewMemory()
			storetest.UseStore(t, storetest.NewTestOptions(source), func(dataStore *store.Store) {
				require.NoError(t, dataStore.History.ConfirmOutcomes(heights, nil))
			})
			require.NoError(t, label.Adopt(source, storetest.TestDirectory, test.source))
			storetest.UseStore(t, storetest.NewTestOptions(source), func(*store.Store) {})

			require.NoError(t, label.Format(target, storetest.TestDirectory, own))
			storetest.UseStore(t, storetest.NewTestOptions(target), func(dataStore *store.Store) { storetest.AppendBlocks(t, dataStore, blocks[1:]) })
			storetest.WriteFile(t, target, checkedPath, storetest.ReadFile(t, source, checkedPath))
			storetest.UseStore(t, storetest.NewTestOptions(target), func(dataStore *store.Store) {
				require.Equal(t, test.expectedUnchecked, dataStore.History.ListUncheckedRanges())
			})
		})
	}
}
