package inventory

import (
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
)

// The causes of the refusals of CanDiscard.
var (
	ErrNotAccepted = errors.New("refused, because the chain has not reached those heights")
	ErrNotLost     = errors.New("refused, because the blocks are not lost")
	ErrMayBeHeld   = errors.New("refused, because the blocks may not be lost")
)

// CanDiscard returns nil if no node serves any of heights that is not discarded yet, and none is silent.
func (i Inventory) CanDiscard(heights Heights) error {
	set := i.GetArchiveSet()
	if future := heights.Subtract(Heights{{First: 1, Last: set.Height}}); len(future) > 0 {
		return fmt.Errorf("%w: %s are above the accepted height %d", ErrNotAccepted, future, set.Height)
	}
	heights = heights.Subtract(set.Discarded)
	var withheldErr error
	for _, status := range i.Filter(func(status NodeStatus) bool { return status.Detail != nil && status.Health != client.HealthDiverged }) {
		if unproven := heights.Intersect(status.Detail.UnprovenRanges); len(unproven) > 0 {
			withheldErr = fmt.Errorf("%w: a history store of %s may hold heights %s; see 'snownet status'", ErrMayBeHeld, status.Name, unproven)
		}
		if held := heights.Subtract(heights.Subtract(status.ListHeldHeights().Subtract(status.Detail.UncheckedRanges))); len(held) > 0 {
			return fmt.Errorf("%w: %s holds heights %s", ErrNotLost, status.Name, held)
		}
		if withheld := heights.Subtract(heights.Subtract(status.Detail.WithheldRanges)); len(withheld) > 0 {
			withheldErr = fmt.Errorf("%w: %s stores heights %s without a proof; see 'snownet adopt-history --help'", ErrMayBeHeld, status.Name, withheld)
		}
	}
	if holders := i.ListPossibleHolders(); len(heights) > 0 && len(holders) > 0 {
		return fmt.Errorf("%w: %s may hold heights %s", ErrMayBeHeld, FormatNames(holders), heights)
	}
	return withheldErr
}

// ListPossibleHolders names the nodes and hosts whose blocks are unknown.
func (i Inventory) ListPossibleHolders() []string {
	silent := i.Filter(func(status NodeStatus) bool {
		return status.IsPresent() && !status.HasHistoryReport() && !status.DataLost
	})
	return slices.Concat(ListNames(silent), i.ListAbsentArchives(), i.ListUnknownHosts())
}
