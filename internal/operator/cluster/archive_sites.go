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
	if len(names) == 0 {
		return nil
	}
	n.ReportProgress("also handing the archive role to %s, so that no site loses its last archive node", inventory.FormatNames(names))
	// The host comes first: a repeated drain skips a site that has an archive node in network.json.
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return err
	}
	return n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Archive = true })
}

// chooseSiteArchives returns the nodes that restoreSiteArchives promotes. It prefers one that has not failed.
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
			return !isUncontrolled(status) && status.Reserved != inventory.IntentDelete && !status.DeletionAnnounced
		})
		if len(candidates) > 0 {
			index := slices.IndexFunc(candidates, func(status NodeStatus) bool { return !hasFailed(status) })
			names = appendUnique(names, candidates[max(0, index)].Name)
		}
	}
	return names
}
