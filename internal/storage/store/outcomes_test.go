package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestRangeArithmeticMatchesSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Range {
			first := rapid.Uint64Range(1, 30).Draw(t, "first")
			return Range{first, first + rapid.Uint64Range(0, 8).Draw(t, "length")}
		}), 0, 5)
		kept, removed := generator.Draw(t, "kept"), generator.Draw(t, "removed")
		remaining := SubtractRanges(MergeRanges(slices.Clone(kept)), MergeRanges(slices.Clone(removed)))
		for height := range uint64(40) {
			require.Equal(t, containsHeight(kept, height) && !containsHeight(removed, height), containsHeight(remaining, height), "height %d", height)
		}
	})
}

// The wrong outcome hides the transfer from the nonce index, so the correction must rebuild that.
func TestUncheckedOutcomesAreWithheldUntilTheyAreConfirmed(t *testing.T) {
	const lastHeight, wrongHeight = 60, 20
	blocks, options := buildChain(lastHeight), newTestOptions(vfs.NewMemory())
	wrong := blocks[wrongHeight]
	wrong.Outcomes, blocks[wrongHeight].Outcomes[0] = slices.Repeat([]chain.Outcome{chain.NonceUsed}, len(wrong.Outcomes)), chain.Accepted
	key := wrong.Transfers[0].NonceKey()
	useStore(t, options, func(store *Store) {
		for _, block := range slices.Concat(blocks[1:wrongHeight], []chain.ExecutedBlock{wrong}, blocks[wrongHeight+1:]) {
			require.NoError(t, store.History.Append(block))
		}
		require.NoError(t, store.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{
			Rules: chain.Rules2, Height: lastHeight + 1, Parent: blocks[lastHeight].ID, OutcomesHash: chain.HashOutcomes(nil),
		}, nil, nil)}))
	})
	useStore(t, options, func(store *Store) {
		history := store.History
		require.Equal(t, []Range{{1, lastHeight}}, history.ListUncheckedRanges())
		require.NoError(t, history.Append(blocks[wrongHeight]), "either execution may be the wrong one")
		_, err := history.ReadCheckedBlock(wrongHeight)
		require.ErrorIs(t, err, ErrUnchecked)
		_, err = history.FindCheckedNonceUse(key)
		require.ErrorIs(t, err, ErrUnchecked)
		require.NoError(t, history.ConfirmOutcomes([]Range{{10, lastHeight}}, Corrections{wrongHeight: blocks[wrongHeight].Outcomes}))
	})
	useStore(t, options, func(store *Store) {
		history := store.History
		require.Equal(t, []Range{{1, 9}}, history.ListUncheckedRanges())
		for _, expected := range blocks[10:] {
			block, err := history.ReadCheckedBlock(expected.Height)
			require.NoError(t, err)
			require.Equal(t, expected.Outcomes, block.Outcomes)
		}
		use, err := history.FindCheckedNonceUse(key)
		require.NoError(t, err)
		require.Equal(t, chain.NonceUse{Payment: wrong.Transfers[0].Payment, Height: wrongHeight, Outcome: chain.Accepted}, use)
		require.ErrorIs(t, history.Append(wrong), ErrOutcomesDiffer)
	})
}

func TestCrashDuringACorrectionLosesNoBlockAndConfirmsNoWrongOne(t *testing.T) {
	t.Parallel()
	blocks := buildChain(14)
	stored := buildTwoWayHistory(t, blocks)
	corrections := Corrections{}
	for _, height := range []uint64{2, 13} {
		corrections[height] = slices.Repeat([]chain.Outcome{chain.Accepted}, len(blocks[height].Outcomes))
		require.NotEqual(t, blocks[height].Outcomes, corrections[height])
	}
	confirm := func(store *Store) error { return store.History.ConfirmOutcomes([]Range{{1, 13}}, corrections) }
	for operationCount, err := 0, errCrashed; err != nil; operationCount++ {
		files := cloneDisk(stored)
		failOperationsAfter(files, operationCount)
		if err = Use(testDirectory, newTestOptions(files), confirm); err != nil {
			require.ErrorIs(t, err, errCrashed)
		}
		for _, survival := range []float64{0, 0.5, 1} {
			useStore(t, newTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), survival)), func(store *Store) {
				requireRanges(t, store.History, Range{1, 13})
				if len(store.History.ListUncheckedRanges()) > 0 {
					require.NoError(t, confirm(store))
				}
				for height, expected := range corrections {
					block, err := store.History.ReadCheckedBlock(height)
					require.NoError(t, err)
					require.Equal(t, expected, block.Outcomes, "height %d after %d operations", height, operationCount)
				}
			})
		}
	}
}
