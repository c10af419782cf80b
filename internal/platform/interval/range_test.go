package interval

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The numbers end at the greatest one, so that every increment may overflow.
func TestOperationsAgreeWithASetOfNumbers(t *testing.T) {
	const first = math.MaxUint64 - 30
	number := rapid.Uint64Range(first, math.MaxUint64)
	ranges := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Range { return Range{number.Draw(t, "first"), number.Draw(t, "last")} }))
	rapid.Check(t, func(t *rapid.T) {
		a, b := ranges.Draw(t, "a"), ranges.Draw(t, "b")
		union, difference, intersection := Merge(a, b), Subtract(Merge(a), Merge(b)), Intersect(Merge(a), Merge(b))
		for value := uint64(first); value != 0; value++ {
			require.Equal(t, Contains(a, value) || Contains(b, value), Contains(union, value))
			require.Equal(t, Contains(a, value) && !Contains(b, value), Contains(difference, value))
			require.Equal(t, Contains(a, value) && Contains(b, value), Contains(intersection, value))
		}
		for _, result := range [][]Range{union, difference, intersection} {
			require.Equal(t, Merge(result), result)
		}
	})
}
