package cluster

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

// checkNoDiskHolds fails with inventory.ErrMayBeHeld unless every disk that serves no block is proven to lack those of
// heights that no node serves. The disks are those of diverged and drained nodes, unlisted copies and replaced instances, all logs and quarantines, and the stores.
func checkNoDiskHolds(ctx context.Context, network *apply.Executor, current inventory.Inventory, heights inventory.Heights) error {
	isDiverged := func(status inventory.NodeStatus) bool { return status.Health == client.HealthDiverged }
	missing := heights.Intersect(inventory.Inventory{Nodes: slices.DeleteFunc(slices.Clone(current.Nodes), isDiverged)}.ListMissingHeights())
	if len(missing) == 0 {
		return nil
	}
	settings, err := network.FetchSettings(ctx, current)
	if err != nil {
		return err
	} else if err := plan.CheckStoresAreObserved(current, settings.HistoryStores); err != nil {
		return fmt.Errorf("%w. Run 'snownet up', or pass --force", err)
	}
	settings.AddReplacedInstances(current.Nodes)
	for _, status := range current.Nodes {
		if status.Unmanaged && status.IsPresent() {
			return fmt.Errorf("%w: no listed host can read the log of %s. Restart that node, which replays its log, and then pass --force", inventory.ErrMayBeHeld, status.Name)
		}
		if isDiverged(status) { // Its blocks below the fork are the network's.
			if held := missing.Intersect(inventory.NewHeights(slices.Concat(status.ListHeldHeights(), status.Detail.WithheldRanges))); len(held) > 0 {
				return fmt.Errorf("%w: %s has diverged, and holds heights %s. Resync it, or pass --force", inventory.ErrMayBeHeld, status.Name, held)
			}
		}
		for _, instance := range status.ReplacedInstances {
			if !slices.Contains(settings.DestroyedInstances, instance) {
				return fmt.Errorf("%w: the data directory %s of %s was replaced without being erased. Put it back, or pass --force", inventory.ErrMayBeHeld, instance, status.Name)
			}
		}
	}
	if err := checkUnrecordedNodesAreListed(ctx, network, current.SilentHosts); err != nil {
		return fmt.Errorf("%w: %w", inventory.ErrMayBeHeld, err)
	}
	observed, err := network.ObserveNodes(ctx, nil, observe.ProcessLimits)
	if err != nil {
		return err
	}
	current.Nodes = slices.Clone(current.Nodes)
	for _, found := range observed.UnlistedCopies { // Like a drained node, a copy never serves its blocks.
		node := inventory.Node{Name: found.Name, Host: found.Address, State: inventory.Drained}
		current.Nodes = append(current.Nodes, inventory.NodeStatus{Node: node, Release: found.Release, DataLost: found.DataLost})
	}
	if err := checkNoDrainedNodeHolds(ctx, network, current, missing); err != nil {
		return fmt.Errorf("%w. Run 'snownet up', which copies them to an archive node, or pass --force", err)
	}
	if err := checkNoLogHolds(ctx, network, current, missing); err != nil {
		return fmt.Errorf("%w. See 'Lost blocks' in docs/archives.md, or pass --force", err)
	}
	return nil
}
