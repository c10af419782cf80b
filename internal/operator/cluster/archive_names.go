package cluster

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// maxRemovedArchives bounds state.RemovedArchives. The oldest is dropped.
const maxRemovedArchives = 32

// listArchiveNames returns the archive nodes. The removed and the drained ones, and those among leavers, are retired.
func (s *state) listArchiveNames(leavers []string) (names nodeconfig.ArchiveNames) {
	names.RetiredArchives = filterSlice(s.RemovedArchives, func(name string) bool { return len(s.findEntries([]string{name})) == 0 })
	for _, entry := range s.Nodes {
		switch {
		case !entry.Archive:
		case entry.State == inventory.Drained || slices.Contains(leavers, entry.Name):
			names.RetiredArchives = append(names.RetiredArchives, entry.Name)
		case entry.State == inventory.Active:
			names.KnownArchives = append(names.KnownArchives, entry.Name)
		}
	}
	return names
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
	names := current.listArchiveNames(leavers)
	for _, entry := range retired {
		if !entry.Archive {
			names.RetiredArchives = append(names.RetiredArchives, entry.Name)
		}
	}
	if err := n.sendArchiveNames(ctx, current, names, leavers); err != nil {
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
	names := current.listArchiveNames(nil)
	names.LostArchives = map[string]nodeconfig.ChainPosition{}
	for _, name := range lostNames {
		names.LostArchives[name] = position
	}
	return n.sendArchiveNames(ctx, current, names, lostNames)
}
