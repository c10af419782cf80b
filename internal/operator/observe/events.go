package observe

import (
	"cmp"
	"context"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// recordDisagreement logs each disputed height once, since a restart erases a node's report of it.
// A failed write must not stop the rollback that ends the disagreement.
func (o *Observer) recordDisagreement(ctx context.Context, statuses []inventory.NodeStatus) {
	event, hasNewHeight := events.Event{Action: events.Disagree, Heights: FindDisputedHeights(statuses)}, false
	var lowest *inventory.NodeStatus
	for _, status := range statuses {
		height, isDissenter := event.Heights[status.Name]
		if !isDissenter {
			continue
		}
		if lowest == nil || status.AcceptedHeight < lowest.AcceptedHeight {
			lowest = &status
		}
		_, isRecorded := o.disputedHeights.LoadOrStore(height, true)
		event.Nodes, hasNewHeight = append(event.Nodes, status.Name), hasNewHeight || !isRecorded
	}
	if !hasNewHeight {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, DecisionLimits.ProbeTimeout)
	defer cancel()
	if block, err := o.NewNodeClient(lowest.APIURL).GetBlock(ctx, lowest.AcceptedHeight); err == nil {
		event.AcceptedUnixMs = block.TimeUnixMs // The block may be pruned before an audit.
	}
	if err := o.RecordEvent(event); err != nil {
		o.ReportProgress("warning: %v", err)
	}
}

// FindDisputedHeights returns, by node, the height of an undecided block that it finds invalid. A node reports
// a disagreement only after a stall of some seconds. Until then its invalid proposals count, if over a fifth
// of the roster rejects the block and over a fifth does not: whichever side is faulty, under 80% is then up.
func FindDisputedHeights(statuses []inventory.NodeStatus) map[string]uint64 {
	headHeight, rosterSize := inventory.Inventory{Nodes: statuses}.GetHead()
	heights, dissenters := map[string]uint64{}, map[client.InvalidProposal][]string{}
	for _, status := range statuses {
		if status.Detail == nil || !status.Detail.Member {
			continue
		}
		for _, proposal := range status.Detail.InvalidProposals {
			// A block from before the process began may belong to an earlier epoch.
			if proposal.Height > headHeight && proposal.TimeUnixMs >= status.Detail.StartedAtUnixMs {
				proposal.FirstTimeUnixMs = 0 // It differs between the dissenters of one block.
				dissenters[proposal] = append(dissenters[proposal], status.Name)
			}
		}
	}
	for proposal, names := range dissenters {
		if inventory.IsRosterSplit(len(names), rosterSize) {
			for _, name := range names {
				heights[name] = min(cmp.Or(heights[name], proposal.Height), proposal.Height)
			}
		}
	}
	for _, status := range collections.Filter(statuses, plan.HasDisagreement) {
		heights[status.Name] = status.Detail.Disagreement.Height
	}
	return heights
}
