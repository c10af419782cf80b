package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
)

// listUnlistedHolders returns the archive nodes and the evicted nodes that the network waits for, although no host is known
// to have such a node and none answers: it has drained, it was started by hand, or its host died before this directory was attached.
func listUnlistedHolders(current inventory.Inventory) (names []string) {
	isListed := buildSet(inventory.ListNames(current.Filter(func(status NodeStatus) bool {
		return status.State != inventory.Drained && (!status.Unmanaged || status.Detail != nil)
	})))
	for _, status := range current.Filter(NodeStatus.IsServing) {
		names = appendAllUnique(appendAllUnique(names, status.Detail.KnownArchives), status.Detail.EvictedNodes)
	}
	return filterSlice(names, func(name string) bool { return !isListed[name] })
}

// filterArchiveNames returns those of names that a serving node of current knows as archive nodes.
func filterArchiveNames(current inventory.Inventory, names []string) []string {
	return filterSlice(names, func(name string) bool {
		return slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool {
			return status.IsServing() && slices.Contains(status.Detail.KnownArchives, name)
		})
	})
}

func newUnlistedArchive(name string) NodeStatus {
	return NodeStatus{Node: Node{Name: name, State: inventory.Draining, Archive: true}}
}

// drainUnlistedArchives retires and returns those of listUnlistedHolders among candidates that have left the
// roster. It hands over the role of an archive node, and refuses one that may hold the only copy of a block.
func (n *Network) drainUnlistedArchives(ctx context.Context, candidates []string) ([]string, error) {
	stored, err := n.readState()
	if err != nil || len(filterSlice(stored.findEntries(candidates), func(entry *nodeEntry) bool { return entry.State != inventory.Drained })) == len(candidates) {
		return nil, err
	}
	current, err := n.GetInventory(ctx)
	names := filterSlice(listUnlistedHolders(current), func(name string) bool {
		return slices.Contains(candidates, name) && !slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return status.Name == name && status.State != inventory.Drained })
	})
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if err := checkMissingHeights(current, current.ListUnknownHosts()); err != nil {
		return nil, fmt.Errorf("%w. 'snownet host remove --force' gives that host up", err)
	}
	// A name in stored.LostArchives is checked too: its node may have returned and archived blocks since.
	archiveNames := filterArchiveNames(current, names)
	leavers := mapSlice(archiveNames, newUnlistedArchive)
	withLeavers := current
	withLeavers.Nodes = slices.Concat(current.Nodes, leavers)
	if err := checkMissingHeights(withLeavers, inventory.ListNames(leavers)); err != nil {
		return nil, fmt.Errorf("%w. Start it, or give it up with retired_archives, or with 'snownet host remove --force' in a directory that lists its host ('snownet attach --hosts')", err)
	}
	if err := n.restoreArchiveCount(ctx, leavers); err != nil {
		return nil, err
	}
	return names, n.retireAtHead(ctx, current, names, archiveNames)
}

// listUnlistedHoldersOfHosts returns those of listUnlistedHolders that the launcher has named, if the hosts at
// addresses are the only silent ones that may hold them.
func listUnlistedHoldersOfHosts(current inventory.Inventory, addresses []string) []string {
	if unknown := current.ListUnknownHosts(); len(unknown) == 0 || slices.ContainsFunc(unknown, func(address string) bool { return !slices.Contains(addresses, address) }) {
		return nil
	}
	return filterSlice(listUnlistedHolders(current), func(name string) bool { return IsLauncherName(strings.TrimSuffix(name, nodeconfig.OtherCopySuffix)) })
}

// retireArchivesOfHosts retires listUnlistedHoldersOfHosts of addresses, which are being removed.
func (n *Network) retireArchivesOfHosts(ctx context.Context, addresses []string, force bool) error {
	current, err := n.GetInventory(ctx)
	names := listUnlistedHoldersOfHosts(current, addresses)
	if err != nil || len(names) == 0 {
		return err
	}
	if force {
		err = n.retireAtHead(ctx, current, names, filterArchiveNames(current, names))
	} else if err = n.waitForEviction(ctx, current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) })); err == nil {
		_, err = n.drainUnlistedArchives(ctx, names)
	}
	if err != nil {
		n.ReportProgress("%v. The nodes keep blocks until 'snownet drain %s'", err, strings.Join(names, " "))
	}
	return context.Cause(ctx)
}
