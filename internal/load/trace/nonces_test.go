package trace

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNonceRanksMatchSortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nonces := rapid.SliceOf(rapid.OneOf(rapid.Uint64Max(30), rapid.Uint64Min(math.MaxUint64-3))).Draw(t, "nonces")
		var sender Sender
		for _, nonce := range nonces {
			sender.nonces.addNonce(nonce)
		}
		sender.nonces.mergeRuns()
		for expected, nonce := range slices.Compact(slices.Sorted(slices.Values(nonces))) {
			rank, exists := sender.FindRank(nonce)
			require.True(t, exists)
			require.EqualValues(t, expected, rank)
		}
		_, exists := sender.FindRank(31)
		require.False(t, exists)
	})
}
