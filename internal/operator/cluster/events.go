package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/platform/statefile"
)

// GetEventLog returns the log of the faults and membership changes that commands have caused.
func (n *Network) GetEventLog() events.Log { return events.NewLog(n.directory) }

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
	event, hasNewHeight := events.Event{Action: events.Disagree, Heights: map[string]uint64{}}, false
	var lowest *NodeStatus
	for _, status := range filterSlice(statuses, hasDisagreement) {
		if lowest == nil || status.AcceptedHeight < lowest.AcceptedHeight {
			lowest = &status
		}
		height := status.Detail.Disagreement.Height
		_, isRecorded := n.disputedHeights.LoadOrStore(height, true)
		event.Nodes, event.Heights[status.Name], hasNewHeight = append(event.Nodes, status.Name), height, hasNewHeight || !isRecorded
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

// ReadEvents returns every event that the log still has, in the order of writing.
func (n *Network) ReadEvents() ([]events.Event, error) { return n.GetEventLog().ReadAll() }
