// Package interval represents sets of block heights or account indexes as ascending lists of inclusive ranges.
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

// Bounds is any type of inclusive ranges of N.
type Bounds[N uint32 | uint64] interface{ ~struct{ First, Last N } }

// Subtract returns the numbers of ranges that are not in removed. All three ascend, and none has overlaps.
func Subtract[R Bounds[N], N uint32 | uint64](ranges, removed []R) (remaining []R) {
	for _, kept := range ranges {
		rest := struct{ First, Last N }(kept)
		isEmpty := rest.First > rest.Last
		for ; !isEmpty && len(removed) > 0; removed = removed[1:] {
			cut := struct{ First, Last N }(removed[0])
			if cut.First > rest.Last {
				break
			} else if cut.Last < rest.First {
				continue
			}
			if cut.First > rest.First {
				remaining = append(remaining, R{rest.First, cut.First - 1})
			}
			if isEmpty = cut.Last >= rest.Last; isEmpty {
				break // The cut may reach into the next range.
			}
			rest.First = cut.Last + 1
		}
		if !isEmpty {
			remaining = append(remaining, R(rest))
		}
	}
	return remaining
}

// Append adds a range that starts at or above the start of the last one of ranges, which it may modify.
func Append[R Bounds[N], N uint32 | uint64](ranges []R, added R) []R {
	if len(ranges) > 0 {
		last, next := struct{ First, Last N }(ranges[len(ranges)-1]), struct{ First, Last N }(added)
		if next.First <= last.Last || next.First-1 == last.Last {
			ranges[len(ranges)-1] = R{last.First, max(last.Last, next.Last)}
			return ranges
		}
	}
	return append(ranges, added)
}

// Merge returns the numbers of all lists as maximal ranges, in ascending order.
func Merge[R Bounds[N], N uint32 | uint64](lists ...[]R) (merged []R) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b R) int {
		return cmp.Compare(struct{ First, Last N }(a).First, struct{ First, Last N }(b).First)
	})
	for _, next := range ranges {
		if bounds := struct{ First, Last N }(next); bounds.First <= bounds.Last {
			merged = Append(merged, next)
		}
	}
	return merged
}

// Intersect returns the numbers that are in both a and b. All three ascend.
func Intersect[R Bounds[N], N uint32 | uint64](a, b []R) []R { return Subtract(a, Subtract(a, b)) }
