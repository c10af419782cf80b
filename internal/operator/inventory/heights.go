package inventory

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/interval"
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
func (h Heights) subtractRanges(removed []client.HeightRange) Heights {
	return FromIntervals(interval.Subtract(h.ToIntervals(), interval.Merge(Heights(removed).ToIntervals())))
}

// ToIntervals converts each range of h.
func (h Heights) ToIntervals() (ranges []interval.Range) {
	for _, heights := range h {
		ranges = append(ranges, interval.Range(heights))
	}
	return ranges
}

// FromIntervals is NewHeights for the ranges of a disk.
func FromIntervals(ranges []interval.Range) (converted Heights) {
	for _, heights := range interval.Intersect(interval.Merge(ranges), AllHeights().ToIntervals()) {
		converted = append(converted, client.HeightRange(heights))
	}
	return converted
}

// AllHeights returns the set of every height that a block can have.
func AllHeights() Heights { return Heights{{First: 1, Last: maxHeight}} }

// NewHeights returns the union of ranges, which may overlap and be in any order.
func NewHeights(ranges []client.HeightRange) Heights {
	return FromIntervals(Heights(ranges).ToIntervals())
}

// Subtract returns the heights of h that are not in removed.
func (h Heights) Subtract(removed Heights) Heights { return h.subtractRanges(removed) }

// Intersect returns the heights of h that are in other.
func (h Heights) Intersect(other Heights) Heights { return h.Subtract(h.Subtract(other)) }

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
