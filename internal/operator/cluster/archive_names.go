package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// listArchiveNames returns the archive nodes, with the given retirements added to the stored ones. Each retirement
// has a fixed position, so that repeating it does not affect a node that has returned.
func (s *state) listArchiveNames(retirements map[string]nodeconfig.ChainPosition) (names nodeconfig.ArchiveNames) {
	lost := map[string]nodeconfig.ChainPosition{}
	for _, entry := range s.Nodes {
		switch {
		case !entry.Archive:
		case entry.State == inventory.Drained:
			lost[entry.Name] = nodeconfig.ChainPosition{} // Another directory or an older release may have drained it.
		case entry.State == inventory.Active:
			names.KnownArchives = append(names.KnownArchives, entry.Name)
		}
	}
	maps.Copy(lost, s.LostArchives)
	if maps.Copy(lost, retirements); len(lost) > 0 {
		names.LostArchives = lost
	}
	return names
}

// findHeadPosition returns the last block of the nodes that answer and have not diverged. Without one it returns
// the zero position, at which a retirement affects only an archive node that has never answered.
func findHeadPosition(current inventory.Inventory) (head nodeconfig.ChainPosition) {
	for _, status := range current.Filter(func(status NodeStatus) bool { return status.Detail != nil && status.Health != client.HealthDiverged }) {
		if position := (nodeconfig.ChainPosition{Epoch: *cmp.Or(status.Detail.Epoch, new(uint32)), Height: status.AcceptedHeight}); position.Compare(head) > 0 {
			head = position
		}
	}
	return head
}

// readStoppedChainHead returns the last block on the disks that can be read, or the zero position while a node follows a quorum.
func (n *Network) readStoppedChainHead(ctx context.Context, current inventory.Inventory) (head nodeconfig.ChainPosition) {
	// An unread disk can only lower the position, which retires less.
	if sources, _ := n.listChainSources(ctx, current); len(sources) > 0 && !followsQuorum(sources[0]) {
		head.Height, head.Epoch, _ = n.readStoredPosition(ctx, sources[0])
	}
	return head
}

func buildRetirements(names []string, position nodeconfig.ChainPosition) map[string]nodeconfig.ChainPosition {
	retirements := map[string]nodeconfig.ChainPosition{}
	for _, name := range names {
		retirements[name] = position
	}
	return retirements
}

// retireAtHead is RetireLostNodes at the head of observed. It stores the retirements of archiveNames, which are
// among names, so that Up and every start repeat them.
func (n *Network) retireAtHead(ctx context.Context, observed inventory.Inventory, names, archiveNames []string) error {
	head := findHeadPosition(observed)
	if len(archiveNames) > 0 {
		if stored := n.readStoppedChainHead(ctx, observed); stored.Compare(head) > 0 {
			head = stored
		}
		if head.Height == 0 {
			n.ReportProgress("no node's height can be read: if 'snownet status' later names %s, run 'snownet drain' on it", inventory.FormatNames(archiveNames))
		}
		err := n.updateState(ctx, func(current *state) error {
			current.LostArchives = nodeconfig.MergePositions(current.LostArchives, buildRetirements(archiveNames, head))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return n.RetireLostNodes(ctx, names, head)
}

// retireArchives tells the other nodes that leavers will not return, so that they wait for none of their blocks.
// The chain does not say so of a node that was evicted. Nodes that cannot be told learn it from their peers.
func (n *Network) retireArchives(ctx context.Context, leavers []string) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	// The drain of any other node has retired it already.
	retired := filterSlice(current.findEntries(leavers), func(entry *nodeEntry) bool { return entry.Archive || entry.State != inventory.Drained })
	if len(retired) == 0 {
		return nil
	}
	observed, err := n.GetInventory(ctx)
	if err != nil {
		return err
	}
	getName := func(entry *nodeEntry) string { return entry.Name }
	archives := filterSlice(retired, func(entry *nodeEntry) bool { return entry.Archive })
	if err := n.retireAtHead(ctx, observed, mapSlice(retired, getName), mapSlice(archives, getName)); err != nil {
		n.ReportProgress("%v. Run 'snownet up' once the agents answer and are upgraded", err)
	}
	return context.Cause(ctx)
}

// sendArchiveNames gives names to the active nodes other than leavers. It fails only if none gets them.
func (n *Network) sendArchiveNames(ctx context.Context, current *state, names nodeconfig.ArchiveNames, leavers []string) error {
	request := host.ActionRequest{Action: host.UpdateArchives, ArchiveNames: names}
	for _, entry := range current.Nodes {
		if entry.State == inventory.Active && !entry.Unmanaged && !slices.Contains(leavers, entry.Name) {
			request.Names = append(request.Names, entry.Name)
		}
	}
	if updated, err := n.callHostsWithAction(ctx, request); len(updated) == 0 && err != nil {
		return fmt.Errorf("no node was told that %s will not return: %w", inventory.FormatNames(leavers), err)
	}
	return nil
}

// refreshArchiveNames gives the running nodes among statuses the names that a starting node gets. They may
// have missed the removal of an archive node's host, or that host may have been added again.
func (n *Network) refreshArchiveNames(ctx context.Context, statuses []NodeStatus) {
	if current, err := n.readState(); err == nil && len(current.Hosts) > 0 {
		running := inventory.ListNames(filterSlice(statuses, func(status NodeStatus) bool { return status.PID != 0 }))
		// An older agent lacks the action, and the next call repeats it.
		_, _ = n.callHostsWithAction(ctx, host.ActionRequest{Action: host.UpdateArchives, Names: running, ArchiveNames: current.listArchiveNames(nil)})
	}
}

// RetireLostNodes tells the other nodes that the blocks which the named ones held at position are gone.
// A node that later runs under one of the names is not affected.
func (n *Network) RetireLostNodes(ctx context.Context, lostNames []string, position nodeconfig.ChainPosition) error {
	current, err := n.readState()
	if err != nil || len(lostNames) == 0 {
		return err
	}
	return n.sendArchiveNames(ctx, current, current.listArchiveNames(buildRetirements(lostNames, position)), lostNames)
}
