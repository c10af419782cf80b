package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// archiveChangeInterval is the pause before a command observes the effect of its changes of the archive set.
	archiveChangeInterval = 150 * time.Millisecond
	// archiveChangeTimeout bounds the wait for those changes, which a serving quorum accepts within a second.
	archiveChangeTimeout = 30 * time.Second
)

var errNoQuorum = errors.New("a change of the archive set needs a quorum that serves")

// changeArchiveSet submits the changes that plan returns for one inventory after another, until it returns
// none. The chain ignores a change if an archive was removed after that inventory, so plan decides again.
func (n *Network) changeArchiveSet(ctx context.Context, plan func(inventory.Inventory) ([]client.ArchiveChange, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, archiveChangeTimeout, fmt.Errorf("the chain has not changed the archive set within %s", archiveChangeTimeout))
	defer cancel()
	for {
		current, err := n.GetInventory(ctx)
		if err != nil {
			return err
		}
		changes, err := plan(current)
		if err != nil || len(changes) == 0 {
			return err
		}
		if err = n.submitArchiveChanges(ctx, current, changes); errors.Is(err, errNoQuorum) || client.HasCode(err, client.CodeForbidden) {
			return err
		}
		if !clock.Sleep(ctx, archiveChangeInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// submitArchiveChanges sends changes to a random serving node, as of the archive set of current.
func (n *Network) submitArchiveChanges(ctx context.Context, current inventory.Inventory, changes []client.ArchiveChange) error {
	source, isFound := current.FindArchiveSetSource()
	serving := current.Filter(NodeStatus.IsServing)
	if !isFound || len(serving) == 0 {
		return errNoQuorum
	}
	stored, stateErr := n.readState()
	credential, err := p2p.ReadCredential(n.getPath(CredentialFileName))
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, decisionLimits.probeTimeout)
	defer cancel()
	target := serving[rand.IntN(len(serving))]
	for _, change := range changes {
		change.Epoch, change.RequestHeight = *cmp.Or(source.Detail.Epoch, new(uint32)), source.Detail.ArchiveSet.Height
		change.Token = credential.ComputeArchiveToken(stored.GenesisHash, change.FormatSignedText())
		if _, err := n.newNodeClient(target.APIURL).ChangeArchives(ctx, change); err != nil {
			return fmt.Errorf("send %s to %s: %w", change.Kind, target.Name, err)
		}
	}
	return nil
}

// RemoveArchives takes the named nodes, which have left or are lost, out of the archive set. It only reports a
// failure, since a member that never answers lets no node prune.
func (n *Network) RemoveArchives(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if remaining, err := n.removeArchives(ctx, names); err != nil && len(remaining) > 0 && ctx.Err() == nil {
		n.ReportProgress("%v. Later, run 'snownet drain %s'", err, strings.Join(remaining, " "))
	}
	return context.Cause(ctx)
}

// removeArchives is RemoveArchives. After a failure it returns those of names that are still in the set.
func (n *Network) removeArchives(ctx context.Context, names []string) (remaining []string, err error) {
	err = n.changeArchiveSet(ctx, func(current inventory.Inventory) (changes []client.ArchiveChange, err error) {
		remaining = nil
		members := current.GetArchiveSet().Members
		for _, member := range filterSlice(members, func(member client.Archive) bool { return slices.Contains(names, member.Name) }) {
			remaining, changes = appendUnique(remaining, member.Name), append(changes, client.ArchiveChange{Kind: client.RemoveArchive, Instance: member.Instance})
		}
		hasSuccessor := slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool {
			return status.Archive && status.Detail != nil && !slices.Contains(names, status.Name)
		})
		if len(changes) > 0 && len(changes) == len(members) && !hasSuccessor {
			return nil, errors.New("the archive set keeps its last member until another archive node runs")
		}
		return changes, nil
	})
	return remaining, err
}

// applyArchiveSettings completes the promotions that a drain has deferred, and applies planDisabledArchives to
// a network that was created without archive nodes.
func (n *Network) applyArchiveSettings(ctx context.Context, statuses []NodeStatus) {
	stored, err := n.readState()
	hasPromoted := false
	if err == nil {
		hasPromoted, err = n.promoteSuccessors(ctx, inventory.Inventory{Nodes: statuses}, nil)
	}
	if err == nil && hasPromoted {
		err = n.waitForEach(ctx, "take the archive role", inventory.ListNames(statuses), func(status NodeStatus) bool {
			return !status.Archive || status.Unmanaged || !status.IsServing() || status.Detail.Archive
		})
	}
	if err == nil && stored.Settings.ArchiveCount == 0 {
		err = n.changeArchiveSet(ctx, planDisabledArchives)
	}
	if err != nil {
		n.ReportProgress("update the archive set: %v", err)
	}
}

// DisableArchives is the operator's confirmation that a network without an archive node has none that is unknown either.
func (n *Network) DisableArchives(ctx context.Context) error {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return err
	}
	defer endCommand()
	return n.changeArchiveSet(ctx, func(current inventory.Inventory) ([]client.ArchiveChange, error) {
		if !slices.ContainsFunc(current.Nodes, NodeStatus.IsServing) {
			return nil, errNoQuorum
		} else if current.MayHaveArchive() {
			return nil, errors.New("the network has an archive node, or a silent host may have one; see 'snownet status'")
		}
		return planConfirmedDisabledArchives(current)
	})
}

// planDisabledArchives is planConfirmedDisabledArchives if the chain proves that no archive node is unknown.
// A migrated chain does not: release 1 stores no name of an evicted one, and later releases may have forgotten it.
func planDisabledArchives(current inventory.Inventory) ([]client.ArchiveChange, error) {
	if set := current.GetArchiveSet(); set.IsMigrated && !set.IsDisabled && !current.MayHaveArchive() {
		return nil, errors.New("an evicted node that was started by hand under an earlier release may be an archive, so three nodes keep each block. " +
			"Start that node or, if there is none, run 'snownet disable-archives'")
	}
	return planConfirmedDisabledArchives(current)
}

// planConfirmedDisabledArchives disables the archives, unless one has been added. It then discards the heights below
// the oldest stored block, which a generated or migrated network lacks from its start.
func planConfirmedDisabledArchives(current inventory.Inventory) ([]client.ArchiveChange, error) {
	_, isKnown := current.FindArchiveSetSource()
	hasUnknownRoles := len(current.SilentHosts) > 0 || slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return status.Unmanaged && status.Detail == nil })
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
		slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return status.IsPresent() && len(status.ListHeldHeights()) == 0 }) {
		return nil, nil
	}
	return []client.ArchiveChange{{Kind: client.Discard, Heights: missing[0]}}, nil
}

// buildAbsentArchives returns a status for each of names, which are among Inventory.ListAbsentArchives.
func buildAbsentArchives(names []string) []NodeStatus {
	return mapSlice(names, func(name string) NodeStatus {
		return NodeStatus{Node: Node{Name: name, State: inventory.Draining, Archive: true}}
	})
}

// drainAbsentArchives replaces and returns those of candidates that are among Inventory.ListAbsentArchives.
// It refuses if they may hold the only copy of a block.
func (n *Network) drainAbsentArchives(ctx context.Context, candidates []string) ([]string, error) {
	stored, err := n.readState()
	if err != nil || len(filterSlice(stored.findEntries(candidates), func(entry *nodeEntry) bool { return entry.State != inventory.Drained })) == len(candidates) {
		return nil, err
	}
	current, err := n.GetInventory(ctx)
	names := filterSlice(current.ListAbsentArchives(), func(name string) bool { return slices.Contains(candidates, name) })
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if err := checkMissingHeights(current, names); err != nil {
		return nil, fmt.Errorf("%w. Start it, or give those heights up with 'snownet discard --force'", err)
	}
	if err := n.restoreArchiveCount(ctx, buildAbsentArchives(names)); err != nil {
		return nil, err
	}
	_, err = n.removeArchives(ctx, names)
	return names, err
}

// replaceArchivesOfHosts promotes successors for the archive nodes on the hosts at addresses, which are being
// removed, and returns their names. The launcher's absent archives count as theirs if no other host is unknown.
// It only reports a failed promotion, since a forced removal must also work without any other host.
func (n *Network) replaceArchivesOfHosts(ctx context.Context, addresses []string) ([]string, error) {
	current, err := n.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	isRemoved := buildSet(addresses)
	removed := current.Filter(func(status NodeStatus) bool { return isRemoved[status.Host] })
	if unknown := current.ListUnknownHosts(); len(unknown) > 0 && !slices.ContainsFunc(unknown, func(address string) bool { return !isRemoved[address] }) {
		removed = append(removed, buildAbsentArchives(filterSlice(current.ListAbsentArchives(), IsLauncherName))...)
	}
	if _, err := n.promoteSuccessors(ctx, current, filterSlice(removed, NodeStatus.IsPresent)); err != nil {
		n.ReportProgress("hand over the archive role: %v. Run 'snownet add --archive'", err)
	}
	return inventory.ListNames(filterSlice(removed, func(status NodeStatus) bool { return status.Archive })), context.Cause(ctx)
}

// Discard records on the chain that the network no longer keeps the blocks at heights, so that clients get
// "pruned" for them instead of 503. It deletes nothing. force skips only inventory.ErrMayBeHeld.
func (n *Network) Discard(ctx context.Context, heights inventory.Heights, force bool) error {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return err
	}
	defer endCommand()
	return n.changeArchiveSet(ctx, func(current inventory.Inventory) ([]client.ArchiveChange, error) {
		if !slices.ContainsFunc(current.Nodes, NodeStatus.IsServing) {
			return nil, errNoQuorum
		}
		if err := current.CanDiscard(heights); errors.Is(err, inventory.ErrMayBeHeld) && !force {
			return nil, fmt.Errorf("%w. Start them, or pass --force", err)
		} else if err != nil && !errors.Is(err, inventory.ErrMayBeHeld) {
			return nil, err
		}
		if missing := heights.Intersect(current.ListMissingHeights()); !force {
			if err := n.checkNoDrainedNodeHolds(ctx, current, missing); err != nil {
				return nil, fmt.Errorf("%w. Run 'snownet up', which copies them to an archive node, or pass --force", err)
			}
		}
		return mapSlice(heights.Subtract(current.GetArchiveSet().Discarded), func(kept client.HeightRange) client.ArchiveChange {
			return client.ArchiveChange{Kind: client.Discard, Heights: kept}
		}), nil
	})
}

// markKnownArchives gives the archive role to the present nodes whose name is in the archive set.
func markKnownArchives(statuses []NodeStatus) {
	members := inventory.Inventory{Nodes: statuses}.GetArchiveSet().Members
	isArchive := buildSet(mapSlice(members, func(member client.Archive) string { return member.Name }))
	for index, status := range statuses {
		statuses[index].Archive = status.Archive || status.IsPresent() && isArchive[status.Name]
	}
}
