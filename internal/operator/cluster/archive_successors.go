package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/retention"
)

// listArchiveCandidates returns the nodes of current that stay without leavers, and are or can become archive nodes.
func listArchiveCandidates(current inventory.Inventory, leavers []string) (candidates []retention.Candidate) {
	for _, status := range current.Nodes {
		isDeleted := status.Reserved == inventory.IntentDelete || status.DeletionAnnounced
		if status.State != inventory.Active || slices.Contains(leavers, status.Name) || status.Health == client.HealthDiverged ||
			!status.Archive && (status.Unmanaged || isDeleted) {
			continue
		}
		candidate := retention.Candidate{Name: status.Name, Site: status.Site, IsArchive: status.Archive, Availability: retention.Starting}
		switch {
		case isUncontrolled(status):
			candidate.Availability = retention.Unreachable
		// An archive node that is restarting keeps the role, or every restart would create another.
		case status.IsVoter() && !isDeleted || status.Archive && isRecovering(status, true):
			candidate.Availability = retention.Available
		case hasFailed(status):
			candidate.Availability = retention.Stopped
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// chooseArchiveSuccessors returns the nodes of current that take the roles of the archive nodes among leavers.
func chooseArchiveSuccessors(current inventory.Inventory, leavers []NodeStatus) []string {
	sites := mapSlice(filterSlice(leavers, func(status NodeStatus) bool { return status.Archive }), func(status NodeStatus) string { return status.Site })
	return retention.ChooseSuccessors(listArchiveCandidates(current, inventory.ListNames(leavers)), sites, current.ArchiveCount)
}

// promoteSuccessors gives the archive role to chooseArchiveSuccessors, which then add themselves to the
// archive set. It reports whether a host has promoted any. One that no host controls gets the role at the next Up.
func (n *Network) promoteSuccessors(ctx context.Context, current inventory.Inventory, leavers []NodeStatus) (hasPromoted bool, err error) {
	stored, err := n.readState()
	if err != nil {
		return false, err
	}
	chosen := chooseArchiveSuccessors(current, leavers)
	isPending := buildSet(mapSlice(filterSlice(stored.Nodes, func(entry nodeEntry) bool { return entry.IsPromotionPending }), func(entry nodeEntry) string { return entry.Name }))
	var names, deferred []string
	for _, status := range current.Nodes {
		switch isChosen := slices.Contains(chosen, status.Name); {
		case isChosen && isUncontrolled(status) && !isPending[status.Name]:
			deferred = append(deferred, status.Name)
		case isUncontrolled(status):
		case isChosen || isPending[status.Name] && status.State == inventory.Active && status.IsServing():
			names = append(names, status.Name)
		}
	}
	if len(deferred) > 0 {
		n.ReportProgress("%s will get the archive role: run 'snownet up' once its host answers", inventory.FormatNames(deferred))
		err = n.updateNodes(ctx, deferred, func(entry *nodeEntry) { entry.IsPromotionPending = true })
	}
	if err != nil || len(names) == 0 {
		return false, err
	}
	n.ReportProgress("handing the archive role to %s", inventory.FormatNames(names))
	// The hosts come first, so that network.json lists no archive node that prunes.
	if _, err := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return false, err
	}
	return true, n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Archive, entry.IsPromotionPending = true, false })
}

// restoreArchiveCount chooses the successors of leavers again, after they were told to leave. Drains that ran
// at the same time, in any directory, may have chosen one successor or counted on each other's leavers.
// The last of them to get here sees all those leavers.
func (n *Network) restoreArchiveCount(ctx context.Context, leavers []NodeStatus) error {
	for isNeeded := slices.ContainsFunc(leavers, func(status NodeStatus) bool { return status.Archive }); isNeeded; {
		current, err := n.GetInventory(ctx)
		if err == nil {
			isNeeded, err = n.promoteSuccessors(ctx, current, leavers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReplaceLostArchives promotes some of candidates, which may be stopped, in place of the archive nodes among
// lostNames. Without an archive set, any of lostNames may be the last archive node.
func (n *Network) ReplaceLostArchives(ctx context.Context, current inventory.Inventory, lostNames, candidates []string) error {
	lost := current.Filter(func(status NodeStatus) bool { return status.IsPresent() && slices.Contains(lostNames, status.Name) })
	current.Nodes = current.Filter(func(status NodeStatus) bool {
		return slices.Contains(candidates, status.Name) && !slices.Contains(lostNames, status.Name)
	})
	if len(lost) > 0 && current.ArchiveCount > 0 && !slices.ContainsFunc(slices.Concat(lost, current.Nodes), func(status NodeStatus) bool { return status.Archive }) {
		lost[0].Archive = true
	}
	_, err := n.promoteSuccessors(ctx, current, lost)
	return err
}
