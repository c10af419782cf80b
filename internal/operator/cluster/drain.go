package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/process"
	"rowena.example/snownet/internal/operator/reservation"
)

// Drain makes the selected nodes finish their transfers, leave the roster and exit, and returns
// their names. They leave only when other nodes hold all their blocks, and an archive node first
// hands over its role. Drain fails with inventory.ErrQuorum, and changes nothing, unless the
// remaining voters are a quorum of the remaining roster.
func (n *Network) Drain(ctx context.Context, selector Selector) ([]string, error) {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	selected, err := n.resolveSelector(ctx, selector, classifyDrain)
	if err != nil {
		return nil, err
	}
	names := inventory.ListNames(selected)
	if _, err := n.reserveNodes(ctx, reservation.Delete, decideDrain(names)); errors.Is(err, inventory.ErrQuorum) {
		return nil, fmt.Errorf("%w. Start or add nodes first", err)
	} else if err != nil {
		return nil, err
	}
	return names, n.drainReservedNodes(ctx, names)
}

func classifyDrain(status NodeStatus) applicability {
	switch {
	case status.State == inventory.Creating || status.Paused && status.Reserved == "" || status.HostUnreachable:
		return inapplicable
	case status.State != inventory.Active && status.Orphaned:
		return interrupted
	case status.State == inventory.Draining || status.State == inventory.Active && (status.Health == inventory.HealthStopped || status.Reserved != ""):
		// Such a node drains if it is named or matched, but a draw takes another.
		return uncertain
	}
	return applyIf(status.State == inventory.Active)
}

func decideDrain(names []string) decision {
	return func(current inventory.Inventory) ([]string, error) {
		leaving := current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) && status.IsPresent() })
		if err := checkUnreserved(leaving); err != nil || len(leaving) == 0 {
			return nil, err
		}
		return names, current.CanLeave(names)
	}
}

// drainReservedNodes drains nodes that decideDrain has admitted.
func (n *Network) drainReservedNodes(ctx context.Context, names []string) error {
	err := n.updateNodes(ctx, names, func(entry *nodeEntry) {
		if entry.State != inventory.Drained {
			entry.State, entry.Owner = inventory.Draining, process.IdentifySelf()
		}
	})
	if err != nil {
		return err
	}
	n.ReportProgress("draining %s", inventory.FormatNames(names))
	if err := n.handOverHistory(ctx, names); err != nil {
		return err
	}
	asked, err := n.applyAction(ctx, host.ActionRequest{Action: host.Drain, Names: names})
	hasLeft := func(status NodeStatus) bool { return status.State == inventory.Drained }
	if err := errors.Join(err, n.waitForEach(ctx, "leave the roster", asked, hasLeft)); err != nil {
		return err
	}
	err = n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.State, entry.Owner = inventory.Drained, process.Identity{} })
	return errors.Join(err, n.RecordEvent(events.Event{Action: events.Leave, Nodes: names}))
}

// deleteDrainedNodes deletes the files and the records of drained nodes. Their names stay used.
func (n *Network) deleteDrainedNodes(ctx context.Context, names []string) error {
	deleted, err := n.applyAction(ctx, host.ActionRequest{Action: host.Delete, Names: names})
	return errors.Join(err, n.updateState(ctx, func(current *state) error {
		current.Nodes = filterSlice(current.Nodes, func(entry nodeEntry) bool { return !slices.Contains(deleted, entry.Name) })
		return nil
	}))
}
