package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// promoteSuccessors gives the archive role to ChooseArchiveSuccessors, which then add themselves to the
// archive set. It reports whether a host has promoted any. One that no host controls gets the role at the next Up.
func promoteSuccessors(ctx context.Context, network *apply.Executor, current inventory.Inventory, leavers []inventory.NodeStatus) (hasPromoted bool, err error) {
	stored, err := network.ReadState()
	if err != nil {
		return false, err
	}
	chosen := plan.ChooseArchiveSuccessors(current, leavers)
	isPending := collections.BuildSet(collections.Map(collections.Filter(stored.Nodes, func(entry spec.NodeEntry) bool { return entry.IsPromotionPending }), func(entry spec.NodeEntry) string { return entry.Name }))
	var names, deferred []string
	for _, status := range current.Nodes {
		switch isChosen := slices.Contains(chosen, status.Name); {
		case isChosen && plan.IsUncontrolled(status) && !isPending[status.Name]:
			deferred = append(deferred, status.Name)
		case plan.IsUncontrolled(status):
		case isChosen || isPending[status.Name] && status.State == inventory.Active && status.IsServing():
			names = append(names, status.Name)
		}
	}
	if len(deferred) > 0 {
		network.ReportProgress("%s will get the archive role: run 'snownet up' once its host answers", inventory.FormatNames(deferred))
		err = network.UpdateNodes(ctx, deferred, func(entry *spec.NodeEntry) { entry.IsPromotionPending = true })
	}
	if err != nil || len(names) == 0 {
		return false, err
	}
	network.ReportProgress("handing the archive role to %s", inventory.FormatNames(names))
	// The hosts come first, so that network.json lists no archive node that prunes.
	if _, err := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return false, err
	}
	return true, network.UpdateNodes(ctx, names, func(entry *spec.NodeEntry) { entry.Archive, entry.IsPromotionPending = true, false })
}

// repeatPromotions promotes again the nodes whose record has the archive role, but whose process was never told.
func repeatPromotions(ctx context.Context, network *apply.Executor, current inventory.Inventory) error {
	unaware := current.Filter(func(status inventory.NodeStatus) bool {
		return status.State == inventory.Active && status.Archive && !plan.IsUncontrolled(status) && status.IsServing() && !status.Detail.Archive
	})
	_, err := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Promote, Names: inventory.ListNames(unaware)})
	return err
}

// restoreArchiveCount chooses the successors of leavers again, after they were told to leave. Drains that ran
// at the same time, in any directory, may have chosen one successor or counted on each other's leavers.
// The last of them to get here sees all those leavers.
func restoreArchiveCount(ctx context.Context, network *apply.Executor, leavers []inventory.NodeStatus) error {
	for isNeeded := slices.ContainsFunc(leavers, func(status inventory.NodeStatus) bool { return status.Archive }); isNeeded; {
		current, err := network.GetInventory(ctx)
		if err == nil {
			isNeeded, err = promoteSuccessors(ctx, network, current, leavers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReplaceLostArchives promotes some of candidates, which may be stopped, in place of the archive nodes among
// lostNames. Without an archive set, any of lostNames may be the last archive node.
func ReplaceLostArchives(ctx context.Context, network *apply.Executor, current inventory.Inventory, lostNames, candidates []string) error {
	lost := current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && slices.Contains(lostNames, status.Name)
	})
	current.Nodes = current.Filter(func(status inventory.NodeStatus) bool {
		return slices.Contains(candidates, status.Name) && !slices.Contains(lostNames, status.Name)
	})
	if len(lost) > 0 && current.ArchiveCount > 0 && !slices.ContainsFunc(slices.Concat(lost, current.Nodes), func(status inventory.NodeStatus) bool { return status.Archive }) {
		lost[0].Archive = true
	}
	_, err := promoteSuccessors(ctx, network, current, lost)
	return err
}
