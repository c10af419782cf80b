package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// restoreSiteArchives promotes a node in each site whose last archive node is among leavers. chooseArchiveSuccessors
// takes only voters, so it leaves a site whose other nodes are stopped, paused or joining. The drain does not
// wait for the node promoted here, which backfills once it runs.
func (n *Network) restoreSiteArchives(ctx context.Context, leavers []NodeStatus) error {
	if !slices.ContainsFunc(leavers, func(status NodeStatus) bool { return status.Archive }) {
		return nil
	}
	current, err := n.GetInventory(ctx)
	if err != nil {
		return err
	}
	names := chooseSiteArchives(current, leavers)
	deferred := inventory.ListNames(current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) && isUncontrolled(status) }))
	if len(deferred) > 0 {
		n.ReportProgress("%s will get the archive role: run 'snownet up' once its host answers", inventory.FormatNames(deferred))
		if err := n.updateNodes(ctx, deferred, func(entry *nodeEntry) { entry.IsPromotionPending = true }); err != nil {
			return err
		}
	}
	return n.promoteSiteArchives(ctx, filterSlice(names, func(name string) bool { return !slices.Contains(deferred, name) }))
}

// applyPendingPromotions promotes those of statuses that serve and have IsPromotionPending. The next call repeats a failed one.
func (n *Network) applyPendingPromotions(ctx context.Context, statuses []NodeStatus) {
	current, err := n.readState()
	if err == nil {
		serving := current.findEntries(inventory.ListNames(filterSlice(statuses, func(status NodeStatus) bool { return status.IsServing() && !isUncontrolled(status) })))
		pending := filterSlice(serving, func(entry *nodeEntry) bool { return entry.IsPromotionPending && entry.State == inventory.Active })
		err = n.promoteSiteArchives(ctx, mapSlice(pending, func(entry *nodeEntry) string { return entry.Name }))
	}
	if err != nil {
		n.ReportProgress("hand over the archive role: %v", err)
	}
}

func (n *Network) promoteSiteArchives(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	n.ReportProgress("also handing the archive role to %s, so that no site loses its last archive node", inventory.FormatNames(names))
	// The host comes first: a repeated drain skips a site that has an archive node in network.json.
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return err
	}
	return n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Archive, entry.IsPromotionPending = true, false })
}

// chooseSiteArchives returns the nodes that restoreSiteArchives promotes. It prefers one that a host controls, and that has not failed.
func chooseSiteArchives(current inventory.Inventory, leavers []NodeStatus) (names []string) {
	isLeaver := buildSet(inventory.ListNames(leavers))
	for _, leaver := range leavers {
		remaining := current.Filter(func(status NodeStatus) bool {
			return status.Site == leaver.Site && status.State == inventory.Active && !isLeaver[status.Name] && status.Health != client.HealthDiverged
		})
		if !leaver.Archive || slices.ContainsFunc(remaining, func(status NodeStatus) bool { return status.Archive }) {
			continue
		}
		candidates := filterSlice(remaining, func(status NodeStatus) bool {
			return !status.Unmanaged && status.Reserved != inventory.IntentDelete && !status.DeletionAnnounced
		})
		if controlled := filterSlice(candidates, func(status NodeStatus) bool { return !isUncontrolled(status) }); len(controlled) > 0 {
			candidates = controlled
		}
		if len(candidates) > 0 {
			index := slices.IndexFunc(candidates, func(status NodeStatus) bool { return !hasFailed(status) })
			names = appendUnique(names, candidates[max(0, index)].Name)
		}
	}
	return names
}
