package plan

import (
	"errors"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/retention"
)

// DecideDisabledArchives is DecideConfirmedDisabledArchives if the chain proves that no archive node is unknown.
// A migrated chain does not: release 1 stores no name of an evicted one, and later releases may have forgotten it.
func DecideDisabledArchives(current inventory.Inventory) ([]client.ArchiveChange, error) {
	if set := current.GetArchiveSet(); set.IsMigrated && !set.IsDisabled && !current.MayHaveArchive() {
		return nil, errors.New("an evicted node that was started by hand under an earlier release may be an archive, so three nodes keep each block. " +
			"Start that node or, if there is none, run 'snownet disable-archives'")
	}
	return DecideConfirmedDisabledArchives(current)
}

// DecideConfirmedDisabledArchives disables the archives, unless one has been added. It then discards the heights below
// the oldest stored block, which a generated or migrated network lacks from its start.
func DecideConfirmedDisabledArchives(current inventory.Inventory) ([]client.ArchiveChange, error) {
	_, isKnown := current.FindArchiveSetSource()
	hasUnknownRoles := len(current.SilentHosts) > 0 || slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool { return status.Unmanaged && status.Detail == nil })
	switch set := current.GetArchiveSet(); {
	case !isKnown || current.MayHaveArchive():
		return nil, nil
	case !set.IsDisabled && hasUnknownRoles:
		return nil, errors.New("a silent host or hand-started node may be an archive, so three nodes keep each block until 'snownet up' reaches all of them")
	case !set.IsDisabled:
		return []client.ArchiveChange{{Kind: client.DisableArchives}}, nil
	}
	missing, held := current.ListMissingHeights(), current.ListCopies(nil).Held
	if len(missing) == 0 || len(held) == 0 || missing[0].Last >= held[0].First || len(current.ListPossibleHolders()) > 0 ||
		slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
			return status.IsPresent() && len(status.ListHeldHeights()) == 0
		}) {
		return nil, nil
	}
	return []client.ArchiveChange{{Kind: client.Discard, Heights: missing[0]}}, nil
}

// listArchiveCandidates returns the nodes of current that stay without leavers, and are or can become archive nodes.
func listArchiveCandidates(current inventory.Inventory, leavers []string) (candidates []retention.Candidate) {
	members := current.GetArchiveSet().Members
	for _, status := range current.Nodes {
		// Only this directory says that such a node is an archive. Another directory may have drained it.
		if status.Archive && status.HostUnreachable && status.Detail == nil && len(members) > 0 &&
			!slices.ContainsFunc(members, func(member client.Archive) bool { return member.Name == status.Name }) {
			continue
		}
		isDeleted := status.Reserved == inventory.IntentDelete || status.DeletionAnnounced
		if status.State != inventory.Active || slices.Contains(leavers, status.Name) || status.Health == client.HealthDiverged ||
			!status.Archive && (status.Unmanaged || isDeleted) {
			continue
		}
		candidate := retention.Candidate{Name: status.Name, Site: status.Site, IsArchive: status.Archive, Availability: retention.Starting}
		switch {
		case IsUncontrolled(status):
			candidate.Availability = retention.Unreachable
		// An archive node that is restarting keeps the role, or every restart would create another.
		case status.IsVoter() && !isDeleted || status.Archive && IsRecovering(status, true):
			candidate.Availability = retention.Available
		case HasFailed(status):
			candidate.Availability = retention.Stopped
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// ChooseArchiveSuccessors returns the nodes of current that take the roles of the archive nodes among leavers.
func ChooseArchiveSuccessors(current inventory.Inventory, leavers []inventory.NodeStatus) []string {
	sites := collections.Map(collections.Filter(leavers, func(status inventory.NodeStatus) bool { return status.Archive }), func(status inventory.NodeStatus) string { return status.Site })
	return retention.ChooseSuccessors(listArchiveCandidates(current, inventory.ListNames(leavers)), sites, current.ArchiveCount)
}
