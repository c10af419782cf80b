package audit

import (
	"cmp"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/verify/finding"
)

// listStoredRanges returns the heights whose blocks the node stored at its last answer.
func (v nodeView) listStoredRanges() []client.HeightRange {
	ranges := slices.Clone(v.status.HistoryRanges)
	if fromHeight := v.status.HistoryFromHeight; fromHeight > 0 && fromHeight <= v.height {
		// The newest range has grown since the status.
		ranges = slices.DeleteFunc(ranges, func(stored client.HeightRange) bool { return stored.Last >= fromHeight })
		ranges = append(ranges, client.HeightRange{First: fromHeight, Last: v.height})
	}
	return ranges
}

// findArchive returns a serving archive node that stores height, or nil.
func (a *auditor) findArchive(height uint64) *auditedNode {
	containsHeight := func(stored client.HeightRange) bool { return stored.First <= height && height <= stored.Last }
	for _, node := range a.listServingNodes() {
		if view := node.getView(); view.status.Archive && slices.ContainsFunc(view.listStoredRanges(), containsHeight) {
			return node
		}
	}
	return nil
}

// listGaps returns the heights from 1 to the highest in ranges that no range contains.
func listGaps(ranges []client.HeightRange) (gaps []client.HeightRange) {
	slices.SortFunc(ranges, func(x, y client.HeightRange) int { return cmp.Compare(x.First, y.First) })
	nextHeight := uint64(1)
	for _, stored := range ranges {
		if stored.First > nextHeight {
			gaps = append(gaps, client.HeightRange{First: nextHeight, Last: stored.First - 1})
		}
		nextHeight = max(nextHeight, stored.Last+1)
	}
	return gaps
}

// checkHistory requires that a network with an archive node stores every accepted block somewhere.
// Without one, pruning is what the operator chose.
func (a *auditor) checkHistory() {
	var ranges []client.HeightRange
	var answeringArchive, silentArchive string
	for _, node := range a.listNodes() {
		view := node.getView()
		// A node that has not opened its data directory reports no block, and no range.
		hasReported := view.isAnswering() && view.status.AcceptedBlockID != ""
		if hasReported && !node.forked {
			ranges = append(ranges, view.listStoredRanges()...)
		}
		if isArchive := node.Archive || view.status.Archive; isArchive && hasReported {
			answeringArchive = node.Name
		} else if isArchive {
			silentArchive = node.Name
		}
	}
	for _, gap := range listGaps(ranges) {
		switch {
		case silentArchive != "":
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: silentArchive, Height: gap.First},
				"no node that answers stores heights %d to %d: start the archive node %s", gap.First, gap.Last, silentArchive)
		case answeringArchive != "":
			a.findings.recordViolation(checkHistory, finding.Location{Node: answeringArchive, Height: gap.First},
				"the accepted blocks at heights %d to %d are lost: neither the archive node %s nor any other node stores them", gap.First, gap.Last, answeringArchive)
		}
	}
}
