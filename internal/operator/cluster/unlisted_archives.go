package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
)

// listUnlistedArchives returns the names for which the nodes keep blocks, although no host is known to have
// such a node and none answers: it was started by hand, or its host died before this directory was attached.
func listUnlistedArchives(current inventory.Inventory) (names []string) {
	isListed := buildSet(inventory.ListNames(current.Filter(func(status NodeStatus) bool { return !status.Unmanaged || status.Detail != nil })))
	for _, status := range current.Filter(NodeStatus.IsServing) {
		names = appendAllUnique(names, filterSlice(status.Detail.KnownArchives, func(name string) bool { return !isListed[name] }))
	}
	return names
}

// drainUnlistedArchives hands over the role of each unlisted archive node among candidates that has left
// the roster, and retires it. It returns those nodes.
func (n *Network) drainUnlistedArchives(ctx context.Context, candidates []string) ([]string, error) {
	stored, err := n.readState()
	if err != nil || len(stored.findEntries(candidates)) == len(candidates) {
		return nil, err
	}
	current, err := n.GetInventory(ctx)
	names := filterSlice(listUnlistedArchives(current), func(name string) bool {
		return slices.Contains(candidates, name) && !slices.Contains(inventory.ListNames(current.Nodes), name)
	})
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if err := checkMissingHeights(current, current.ListUnknownHosts()); err != nil {
		return nil, fmt.Errorf("%w. 'snownet host remove --force' gives that host up", err)
	}
	var leavers []NodeStatus
	for _, name := range names {
		if !slices.Contains(stored.RemovedArchives, name) { // The removal has given up its role.
			leavers = append(leavers, NodeStatus{Node: Node{Name: name, State: inventory.Draining, Archive: true}})
		}
	}
	if err := n.restoreArchiveCount(ctx, leavers); err != nil {
		return nil, err
	}
	return names, n.retireAtHead(ctx, current, names)
}

// retireArchivesOfHosts retires the unlisted archive nodes that the launcher has named, if the hosts at
// addresses, which are being removed, are the only silent ones that may hold them.
func (n *Network) retireArchivesOfHosts(ctx context.Context, addresses []string, force bool) error {
	current, err := n.GetInventory(ctx)
	names := filterSlice(listUnlistedArchives(current), IsLauncherName)
	unknown := current.ListUnknownHosts()
	if err != nil || len(names) == 0 || len(unknown) == 0 || slices.ContainsFunc(unknown, func(address string) bool { return !slices.Contains(addresses, address) }) {
		return err
	}
	if force {
		err = n.retireAtHead(ctx, current, names)
	} else if err = n.waitForEviction(ctx, current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) })); err == nil {
		_, err = n.drainUnlistedArchives(ctx, names)
	}
	if err != nil {
		n.ReportProgress("%v. The nodes keep blocks until 'snownet drain %s'", err, strings.Join(names, " "))
	}
	return context.Cause(ctx)
}

// retireAtHead is RetireLostNodes at the highest block that a serving node of current has.
func (n *Network) retireAtHead(ctx context.Context, current inventory.Inventory, names []string) error {
	source := slices.MaxFunc(current.Filter(NodeStatus.IsServing), func(a, b NodeStatus) int { return cmp.Compare(a.AcceptedHeight, b.AcceptedHeight) })
	return n.RetireLostNodes(ctx, names, nodeconfig.ChainPosition{Epoch: source.Detail.Epoch, Height: source.AcceptedHeight})
}
