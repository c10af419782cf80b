// Package interval represents sets of block heights as ascending lists of inclusive ranges.
package interval

import (
	"cmp"
	"slices"
)

// Range is the heights from First to Last, both included.
type Range struct{ First, Last uint64 }

// Contains reports whether height is in r.
func (r Range) Contains(height uint64) bool { return r.First <= height && height <= r.Last }

// All contains every height that a chain can reach. Its Last can be incremented without an overflow.
var All = Range{0, 1 << 62}

func Contains(ranges []Range, height uint64) bool {
	return slices.ContainsFunc(ranges, func(heights Range) bool { return heights.Contains(height) })
}

// Subtract returns the heights of ranges that are not in removed. All three ascend.
func Subtract(ranges, removed []Range) (remaining []Range) {
	for _, rest := range ranges {
		for _, other := range removed {
			if other.Last < rest.First || other.First > rest.Last {
				continue
			}
			if other.First > rest.First {
				remaining = append(remaining, Range{rest.First, other.First - 1})
			}
			rest.First = other.Last + 1
		}
		if rest.First <= rest.Last {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}

// Merge returns the heights of all lists as maximal ranges, in ascending order.
func Merge(lists ...[]Range) (merged []Range) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.First <= merged[last].Last+1 {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// Intersect returns the heights that are in both a and b. All three ascend.
func Intersect(a, b []Range) []Range { return Subtract(a, Subtract(a, b)) }
