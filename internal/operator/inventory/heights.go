package inventory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"rowena.example/snownet/client"
)

const (
	// maxListedRanges bounds the ranges in one line of text.
	maxListedRanges = 6
	// maxHeight ends a range without an upper bound. Adding 1 to it does not overflow.
	maxHeight = math.MaxInt64
)

// Heights is a set of block heights, as ascending ranges that do not overlap.
type Heights []client.HeightRange

// subtractRanges returns the heights of h that are in none of removed, which may overlap and be in any order.
func (h Heights) subtractRanges(removed []client.HeightRange) (remaining Heights) {
	removed = slices.SortedFunc(slices.Values(removed), func(a, b client.HeightRange) int { return cmp.Compare(a.First, b.First) })
	for _, kept := range h {
		for _, cut := range removed {
			if cut.First > kept.Last || kept.First > kept.Last {
				break
			}
			if cut.First > kept.First {
				remaining = append(remaining, client.HeightRange{First: kept.First, Last: cut.First - 1})
			}
			kept.First = max(kept.First, min(cut.Last, kept.Last)+1)
		}
		if kept.First <= kept.Last {
			remaining = append(remaining, kept)
		}
	}
	return remaining
}

// AllHeights returns the set of every height that a block can have.
func AllHeights() Heights { return Heights{{First: 1, Last: maxHeight}} }

// NewHeights returns the union of ranges, which may overlap and be in any order.
func NewHeights(ranges []client.HeightRange) Heights {
	return AllHeights().subtractRanges(AllHeights().subtractRanges(ranges))
}

// Subtract returns the heights of h that are not in removed.
func (h Heights) Subtract(removed Heights) Heights { return h.subtractRanges(removed) }

// Contains reports whether height is in h.
func (h Heights) Contains(height uint64) bool {
	return slices.ContainsFunc(h, func(heights client.HeightRange) bool { return heights.First <= height && height <= heights.Last })
}

func (h Heights) String() string {
	var parts []string
	for _, heights := range h[:min(len(h), maxListedRanges)] {
		if heights.First == heights.Last {
			parts = append(parts, fmt.Sprint(heights.First))
		} else {
			parts = append(parts, fmt.Sprintf("%d-%d", heights.First, heights.Last))
		}
	}
	if len(h) > maxListedRanges {
		parts = append(parts, fmt.Sprintf("and %d more ranges", len(h)-maxListedRanges))
	}
	return strings.Join(parts, ", ")
}

// HasHistoryReport reports whether ListHeldHeights is known to be complete. A node's API answers
// before the node has opened its data directory, and reports no blocks until then.
func (s NodeStatus) HasHistoryReport() bool {
	return s.Detail != nil && (len(s.Detail.HistoryRanges) > 0 || s.IsServing() || s.Detail.ValidatorID != "" && s.Detail.RosterSize > 0)
}

// ListHeldHeights returns the heights of the blocks that the node reports in its history.
func (s NodeStatus) ListHeldHeights() Heights {
	if s.Detail != nil && len(s.Detail.HistoryRanges) > 0 {
		return s.Detail.HistoryRanges
	}
	// Release 1 reports only its newest range.
	if s.Detail == nil || max(1, s.Detail.HistoryFromHeight) > s.AcceptedHeight {
		return nil
	}
	return Heights{{First: max(1, s.Detail.HistoryFromHeight), Last: s.AcceptedHeight}}
}

// HasOpenGaps reports whether the node lacks a block below its newest one that is not known to be lost.
// Unlike the phase of its sync, that also holds between two attempts of a backfill.
func (s NodeStatus) HasOpenGaps() bool {
	held := s.ListHeldHeights()
	return len(held) > 0 && len(Heights{{First: 1, Last: held[len(held)-1].Last}}.subtractRanges(slices.Concat(held, s.Detail.LostRanges))) > 0
}

// ListMissingHeights returns the accepted heights that are not discarded, and that no answering node holds.
func (i Inventory) ListMissingHeights() Heights {
	acceptedHeight, _ := i.GetHead()
	held := slices.Clone(i.GetArchiveSet().Discarded)
	for _, status := range i.Nodes {
		held = append(held, status.ListHeldHeights()...)
	}
	return Heights{{First: 1, Last: acceptedHeight}}.subtractRanges(held)
}
