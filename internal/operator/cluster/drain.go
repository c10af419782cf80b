package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/process"
	"rowena.example/snownet/internal/protocol/snow"
)

// Drain makes the selected nodes finish their transfers, leave the roster and exit, and returns
// their names. An archive node first hands its role and history to another node. Drain fails with
// ErrQuorum, and changes nothing, unless the remaining voters are a quorum of the remaining roster.
func (n *Network) Drain(ctx context.Context, selector Selector) ([]string, error) {
	plan, err := n.planChange(ctx, selector, classifyDrain)
	if err != nil {
		return nil, err
	}
	names := listNames(plan.selected)
	// Marking the nodes under the lock makes concurrent drains count each other's nodes as gone.
	var successors []string
	err = n.updateState(ctx, func(current *state) error {
		for _, entry := range current.findEntries(names) {
			if entry.State != Drained {
				entry.State, entry.Owner = Draining, process.IdentifySelf()
			}
		}
		statuses := current.refreshNodes(plan.statuses)
		successors = chooseArchiveSuccessors(statuses, names)
		for _, entry := range current.findEntries(successors) {
			entry.Archive = true
		}
		return checkQuorumAfterDrain(statuses, plan.parameters.Theta)
	})
	if err != nil {
		return nil, err
	}
	n.ReportProgress("draining %s", FormatNames(names))
	if err := n.handOverArchives(ctx, names, successors); err != nil {
		return names, err
	}
	asked, err := n.applyAction(ctx, host.ActionRequest{Action: host.Drain, Names: names})
	if err := errors.Join(err, n.waitForEach(ctx, "leave the roster", asked, func(status NodeStatus) bool { return status.State == Drained })); err != nil {
		return names, err
	}
	err = n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.State, entry.Owner = Drained, process.Identity{} })
	return names, errors.Join(err, n.RecordEvent(Event{Action: EventLeave, Nodes: names}))
}

func classifyDrain(status NodeStatus) applicability {
	switch {
	case status.State == Creating || status.Paused || status.HostUnreachable:
		return inapplicable
	case status.State != Active && status.Orphaned:
		return interrupted
	case status.State == Draining || status.State == Active && status.PID == 0:
		// Such a node drains if it is named or matched, but a draw takes another.
		return uncertain
	}
	return applyIf(status.State == Active)
}

// refreshNodes returns statuses with the state and the role that s records now.
func (s *state) refreshNodes(statuses []NodeStatus) []NodeStatus {
	nodes := map[string]Node{}
	for _, entry := range s.Nodes {
		nodes[entry.Name] = entry.Node
	}
	return mapSlice(statuses, func(status NodeStatus) NodeStatus {
		if node, exists := nodes[status.Name]; exists && status.State != Drained {
			status.Node = node
		}
		return status
	})
}

// checkQuorumAfterDrain counts a leaver as gone from the roster only if it reports being a member.
func checkQuorumAfterDrain(statuses []NodeStatus, theta float64) error {
	voterCount := len(filterSlice(statuses, NodeStatus.IsVoter))
	leaverCount := len(filterSlice(statuses, func(status NodeStatus) bool {
		return status.State == Draining && status.Detail != nil && status.Detail.Member
	}))
	rosterSize := max(voterCount, buildReport(statuses).RosterSize-leaverCount)
	if !isQuorum(voterCount, rosterSize, theta) {
		return fmt.Errorf("%w: %d voting nodes would remain in a roster of %d, and more than %.0f%% must vote. Start or add nodes first",
			ErrQuorum, voterCount, rosterSize, 100*theta)
	}
	return nil
}

func isQuorum(voterCount, rosterSize int, theta float64) bool {
	return voterCount >= snow.GetQuorumSize(theta, rosterSize)
}

// deleteDrainedNodes deletes the files and the records of drained nodes. Their names stay used.
func (n *Network) deleteDrainedNodes(ctx context.Context, names []string) error {
	deleted, err := n.applyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names})
	return errors.Join(err, n.updateState(ctx, func(current *state) error {
		current.Nodes = filterSlice(current.Nodes, func(entry nodeEntry) bool { return !slices.Contains(deleted, entry.Name) })
		return nil
	}))
}
