package cluster

import (
	"cmp"
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
)

// GetEventLog returns the log of the faults and membership changes that commands have caused.
func (n *Network) GetEventLog() events.Log { return events.NewLog(n.Environment.Files, n.directory) }

// RecordEvent appends event to the log, with n.Origin. An event that affects no node is dropped,
// unless it is an events.Command.
func (n *Network) RecordEvent(event events.Event) error {
	if len(event.Nodes) == 0 && event.Action != events.Command {
		return nil
	}
	event.Origin = n.Origin
	err := n.GetEventLog().Append(event)
	// The commands that free space must work on a full disk.
	if statefile.IsDiskFull(err) && slices.Contains([]events.Action{events.Stop, events.Heal, events.Drain, events.Leave}, event.Action) {
		n.ReportProgress("the event log lacks the %s of %s: %v", event.Action, FormatNodeCount(len(event.Nodes)), err)
		return nil
	}
	return err
}

// recordDisagreement logs each disputed height once, since a restart erases a node's report of it.
// A failed write must not stop the rollback that ends the disagreement.
func (n *Network) recordDisagreement(ctx context.Context, statuses []NodeStatus) {
	event, hasNewHeight := events.Event{Action: events.Disagree, Heights: findDisputedHeights(statuses)}, false
	var lowest *NodeStatus
	for _, status := range statuses {
		height, isDissenter := event.Heights[status.Name]
		if !isDissenter {
			continue
		}
		if lowest == nil || status.AcceptedHeight < lowest.AcceptedHeight {
			lowest = &status
		}
		_, isRecorded := n.disputedHeights.LoadOrStore(height, true)
		event.Nodes, hasNewHeight = append(event.Nodes, status.Name), hasNewHeight || !isRecorded
	}
	if !hasNewHeight {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, decisionLimits.probeTimeout)
	defer cancel()
	if block, err := n.newNodeClient(lowest.APIURL).GetBlock(ctx, lowest.AcceptedHeight); err == nil {
		event.AcceptedUnixMs = block.TimeUnixMs // The block may be pruned before an audit.
	}
	if err := n.RecordEvent(event); err != nil {
		n.ReportProgress("warning: %v", err)
	}
}

// findDisputedHeights returns, by node, the height of an undecided block that it finds invalid. A node reports
// a disagreement only after a stall of some seconds. Until then its invalid proposals count, if over a fifth
// of the roster rejects the block and over a fifth does not: whichever side is faulty, under 80% is then up.
func findDisputedHeights(statuses []NodeStatus) map[string]uint64 {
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
	for _, status := range filterSlice(statuses, hasDisagreement) {
		heights[status.Name] = status.Detail.Disagreement.Height
	}
	return heights
}

// ReadEvents returns every event that the log still has, in the order of writing.
func (n *Network) ReadEvents() ([]events.Event, error) { return n.GetEventLog().ReadAll() }
