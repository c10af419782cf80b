package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"rowena.example/snownet/internal/host"
	"rowena.example/snownet/internal/process"
	"rowena.example/snownet/internal/snow"
)

// ErrQuorum is the cause of the error for an operation that is refused because it would cost the quorum.
var ErrQuorum = errors.New("refused, because it would cost the quorum")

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
	case status.State != Active && status.isOrphaned:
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
	voterCount := len(filterSlice(statuses, NodeStatus.isVoter))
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

// chooseArchiveSuccessors returns a voter for each archive node among leavers whose site would be
// left without one: another node of that site, or else any archive node or voter.
func chooseArchiveSuccessors(statuses []NodeStatus, leavers []string) []string {
	voters := filterSlice(statuses, NodeStatus.isVoter)
	var successors []string
	for _, leaver := range statuses {
		if !leaver.Archive || leaver.State == Drained || !slices.Contains(leavers, leaver.Name) || len(voters) == 0 {
			continue
		}
		rankVoter := func(voter NodeStatus) (rank int) {
			if voter.Site == leaver.Site {
				rank += 2
			}
			if voter.Archive || slices.Contains(successors, voter.Name) {
				rank++
			}
			return rank
		}
		successors = appendUnique(successors, slices.MaxFunc(voters, func(a, b NodeStatus) int { return rankVoter(a) - rankVoter(b) }).Name)
	}
	return successors
}

// handOverArchives promotes successors, and waits until a node that stays holds all the history
// that the archive nodes among leavers hold.
func (n *Network) handOverArchives(ctx context.Context, leavers, successors []string) error {
	if len(successors) == 0 {
		return nil
	}
	n.ReportProgress("handing the archive role to %s", FormatNames(successors))
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Promote, Names: successors}); err != nil {
		return err
	}
	return n.waitUntil(ctx, "copy the archived history", nil, func(statuses []NodeStatus) ([]NodeStatus, error) {
		archives := filterSlice(statuses, func(status NodeStatus) bool { return status.Archive && status.State != Drained })
		leaving := filterSlice(archives, func(status NodeStatus) bool { return slices.Contains(leavers, status.Name) })
		staying := filterSlice(archives, func(status NodeStatus) bool { return status.State == Active })
		if len(leaving) == 0 || holdsHistoryOf(staying, leaving) {
			return nil, nil
		}
		if slices.ContainsFunc(leaving, func(status NodeStatus) bool { return status.PID == 0 }) {
			return nil, fmt.Errorf("an archive node among %s is stopped, and no other holds the whole history: run 'snownet fault start' on it", FormatNames(listNames(leaving)))
		}
		return append(staying, leaving...), nil
	})
}

// holdsHistoryOf reports whether one serving archive node among holders has every block that the
// nodes of originals have. An original that does not report is assumed to have all.
func holdsHistoryOf(holders, originals []NodeStatus) bool {
	fromHeight := uint64(math.MaxUint64)
	for _, original := range originals {
		if original.Detail == nil {
			fromHeight = 1
		} else {
			fromHeight = min(fromHeight, max(1, original.Detail.HistoryFromHeight))
		}
	}
	return slices.ContainsFunc(holders, func(holder NodeStatus) bool {
		return holder.IsServing() && holder.Detail.Archive && holder.Detail.HistoryFromHeight <= fromHeight
	})
}

// deleteDrainedNodes deletes the files and the records of drained nodes. Their names stay used.
func (n *Network) deleteDrainedNodes(ctx context.Context, names []string) error {
	deleted, err := n.applyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names})
	return errors.Join(err, n.updateState(ctx, func(current *state) error {
		current.Nodes = filterSlice(current.Nodes, func(entry nodeEntry) bool { return !slices.Contains(deleted, entry.Name) })
		return nil
	}))
}
