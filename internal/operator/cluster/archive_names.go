package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// listArchiveNames returns the listed archive nodes. The drained ones and those among leavers are retired.
func (s *state) listArchiveNames(leavers []string) (names nodeconfig.ArchiveNames) {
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
	request := host.ActionRequest{Action: host.UpdateArchives, ArchiveNames: current.listArchiveNames(leavers)}
	for _, entry := range retired {
		if !entry.Archive {
			request.ArchiveNames.RetiredArchives = append(request.ArchiveNames.RetiredArchives, entry.Name)
		}
	}
	for _, entry := range current.Nodes {
		if entry.State == inventory.Active && !entry.Unmanaged && !slices.Contains(leavers, entry.Name) {
			request.Names = append(request.Names, entry.Name)
		}
	}
	if updated, err := n.callHostsWithAction(ctx, request); len(updated) == 0 && err != nil {
		n.ReportProgress("no node was told that %s will not return: %v", inventory.FormatNames(leavers), err)
	}
	return context.Cause(ctx)
}
