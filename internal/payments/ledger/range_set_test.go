package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The set grows to many chunks and shrinks to none, so that chunks split, merge and change their keys.
func TestRangeSetMatchesASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	set, expected := newRangeSet(), []nonceRange(nil)
	for step := 0; step < 2000 || len(expected) > 0; step++ {
		first := random.Uint64N(64) << 58
		key := nonceRange{account: random.Uint32N(8) << 29, first: first, last: first + random.Uint64N(1<<58), state: NonceState(random.IntN(3))}
		index, isPresent := slices.BinarySearchFunc(expected, key, compareRanges)
		floor, found := set.findFloor(key)
		if require.Equal(t, isPresent || index > 0, found); isPresent {
			require.Equal(t, expected[index], floor)
		} else if found {
			require.Equal(t, expected[index-1], floor)
		}
		require.True(t, slices.Equal(expected[index:], slices.Collect(set.iterateFrom(key))))

		clone, before := set.clone(), slices.Clone(expected)
		switch {
		case len(expected) > 0 && (step >= 2000 || random.IntN(4) == 0):
			index = random.IntN(len(expected))
			set.replace(expected[index])
			expected = slices.Delete(expected, index, index+1)
		case isPresent:
			set.replace(key, key)
			expected[index] = key
		default:
			set.replace(key, key)
			expected = slices.Insert(expected, index, key)
		}
		require.True(t, slices.Equal(before, slices.Collect(clone.iterateFrom(nonceRange{}))), "a clone changed")
		require.LessOrEqual(t, set.chunks.Len(), len(expected)/minChunkLength+1)
	}
}
