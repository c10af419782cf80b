package plan

import (
	"errors"
	"fmt"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// ErrDamagedCopy does not match inventory.ErrHistory, after which a rollout would repeat the verification without end.
var ErrDamagedCopy = errors.New("refused, because the other archive nodes have no verified copy")

// ExcludeUnwrittenHeights returns gaps, a result of VerifyHistoryTask, without the heights above both the highest
// intact block and the HistoryRanges of status, which must precede the read. A node lists a height there only
// after it has written the block, which does not hold for AcceptedHeight.
func ExcludeUnwrittenHeights(gaps inventory.Heights, status inventory.NodeStatus) inventory.Heights {
	written := inventory.AllHeights().Subtract(gaps)
	if status.Detail != nil {
		written = append(written, status.Detail.HistoryRanges...)
	}
	unwritten := inventory.AllHeights()
	for _, heights := range written {
		unwritten[0].First = max(unwritten[0].First, heights.Last+1)
	}
	return gaps.Subtract(unwritten)
}

// HistoryGaps maps node names to their results of ExcludeUnwrittenHeights. It is nil if no verification was needed.
type HistoryGaps map[string]inventory.Heights

// ListDamagedHeights returns the heights that the node reports, but is not known to store intact. For an
// archive node that was not verified, that is all of them.
func (g HistoryGaps) ListDamagedHeights(status inventory.NodeStatus) inventory.Heights {
	held := status.ListHeldHeights()
	if _, isVerified := g[status.Name]; g != nil && !isVerified && status.Detail != nil && status.Detail.Archive {
		return held
	}
	return held.Intersect(g[status.Name])
}

// ExcludeDamagedHeights returns a copy of current in which no node reports a height of its gaps.
func (g HistoryGaps) ExcludeDamagedHeights(current inventory.Inventory) inventory.Inventory {
	current.Nodes = collections.Map(current.Nodes, func(status inventory.NodeStatus) inventory.NodeStatus {
		if damaged := g.ListDamagedHeights(status); len(damaged) > 0 {
			detail := *status.Detail
			// HistoryFromHeight applies if no range remains.
			detail.HistoryRanges, detail.HistoryFromHeight = status.ListHeldHeights().Subtract(damaged), status.AcceptedHeight+1
			status.Detail = &detail
		}
		return status
	})
	return current
}

// CheckCopiesAreIntact fails with ErrDamagedCopy if a named node may have the only intact copy of a block.
func (g HistoryGaps) CheckCopiesAreIntact(current inventory.Inventory, names []string) error {
	if name, heights := g.ExcludeDamagedHeights(current).FindSoleHeights(names); len(heights) > 0 {
		return fmt.Errorf("%w of heights %s of %s. Repair their disks, start their agents, or run 'snownet add --archive'", ErrDamagedCopy, heights, name)
	}
	return nil
}
