package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// ReplaceLostArchives promotes one of candidates, which may be stopped, if lostNames may include an archive node and
// the others are among unreadableNames, as are those that an earlier recovery has retired. It must precede
// RetireLostNodes, after which the nodes would prune the blocks that they have kept for the lost ones.
func (n *Network) ReplaceLostArchives(ctx context.Context, current inventory.Inventory, lostNames, unreadableNames, candidates []string) error {
	archives := inventory.ListNames(current.Filter(func(status NodeStatus) bool { return status.Archive && status.IsPresent() }))
	successors := inventory.ListNames(current.Filter(func(status NodeStatus) bool {
		return status.State == inventory.Active && slices.Contains(candidates, status.Name)
	}))
	isLost := func(name string) bool { return slices.Contains(lostNames, name) }
	isIntact := func(name string) bool { return !isLost(name) && !slices.Contains(unreadableNames, name) }
	lost := current
	lost.Nodes = current.Filter(func(status NodeStatus) bool { return isLost(status.Name) })
	if len(lost.Nodes) == 0 || len(successors) == 0 || slices.ContainsFunc(archives, isIntact) {
		return nil
	}
	// Another directory may have promoted a lost node, and no node may have run since to say so.
	if !lost.MayListArchive() && (current.ArchiveCount == 0 || len(archives) > 0) {
		if knownNames, err := n.readKnownArchives(ctx, current); err != nil || !slices.ContainsFunc(knownNames, isLost) {
			return err
		}
	}
	return n.assignArchiveRole(ctx, successors[:1])
}

// readKnownArchives returns the archive nodes that the readable disks of current name.
func (n *Network) readKnownArchives(ctx context.Context, current inventory.Inventory) (names []string, err error) {
	stored, err := n.readState()
	if err != nil {
		return nil, err
	}
	for _, heights := range n.readDiskHeights(ctx, stored, current.Filter(NodeStatus.IsPresent), 0) {
		names = appendAllUnique(names, heights.KnownArchives)
	}
	return names, context.Cause(ctx)
}

// assignArchiveRole promotes the named nodes, which may be stopped.
func (n *Network) assignArchiveRole(ctx context.Context, names []string) error {
	n.ReportProgress("handing the archive role to %s", inventory.FormatNames(names))
	if _, err := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return err
	}
	return n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Archive = true })
}

// replaceArchivesOfHosts is ReplaceLostArchives for the hosts at addresses, which are removed without a drain. It
// prefers a voter, and only reports a failure, since a forced removal must also work without any other host.
func (n *Network) replaceArchivesOfHosts(ctx context.Context, addresses []string) error {
	current, err := n.GetInventory(ctx)
	if err != nil {
		return err
	}
	lostNames := inventory.ListNames(current.Filter(func(status NodeStatus) bool { return slices.Contains(addresses, status.Host) }))
	for _, name := range filterArchiveNames(current, listUnlistedHoldersOfHosts(current, addresses)) {
		current.Nodes, lostNames = append(current.Nodes, newUnlistedArchive(name)), append(lostNames, name)
	}
	candidates := current.Filter(func(status NodeStatus) bool {
		return status.State == inventory.Active && !slices.Contains(lostNames, status.Name) && !isUncontrolled(status) && status.Health != client.HealthDiverged
	})
	silentNames := inventory.ListNames(current.Filter(func(status NodeStatus) bool { return status.HostUnreachable && status.Detail == nil }))
	for _, name := range appendAllUnique(inventory.ListNames(filterSlice(candidates, NodeStatus.IsVoter)), inventory.ListNames(candidates)) {
		if err = n.ReplaceLostArchives(ctx, current, lostNames, silentNames, []string{name}); err == nil || ctx.Err() != nil {
			break
		}
		n.ReportProgress("hand over the archive role: %v", err)
	}
	return context.Cause(ctx)
}
