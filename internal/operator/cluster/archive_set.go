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
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// archiveChangeInterval is the pause before a command observes the effect of its changes of the archive set.
	archiveChangeInterval = 150 * time.Millisecond
	// archiveChangeTimeout bounds the wait for those changes, which a serving quorum accepts within a second.
	archiveChangeTimeout = 30 * time.Second
)

var errNoQuorum = errors.New("a change of the archive set needs a quorum that serves")

// changeArchiveSet submits the changes that decide returns for one inventory after another, until it returns
// none. The chain ignores a change if an archive was removed after that inventory, so it decides again.
func changeArchiveSet(ctx context.Context, network *apply.Executor, decide func(inventory.Inventory) ([]client.ArchiveChange, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, archiveChangeTimeout, fmt.Errorf("the chain has not changed the archive set within %s", archiveChangeTimeout))
	defer cancel()
	for {
		current, err := network.GetInventory(ctx)
		if err != nil {
			return err
		}
		changes, err := decide(current)
		if err != nil || len(changes) == 0 {
			return err
		}
		if err = submitArchiveChanges(ctx, network, current, changes); errors.Is(err, errNoQuorum) || client.HasCode(err, client.CodeForbidden) {
			return err
		}
		if !clock.Sleep(ctx, archiveChangeInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// submitArchiveChanges sends changes to a random serving node, as of the archive set of current.
func submitArchiveChanges(ctx context.Context, network *apply.Executor, current inventory.Inventory, changes []client.ArchiveChange) error {
	source, isFound := current.FindArchiveSetSource()
	serving := current.Filter(inventory.NodeStatus.IsServing)
	if !isFound || len(serving) == 0 {
		return errNoQuorum
	}
	stored, stateErr := network.ReadState()
	operator, err := network.ReadOperatorCredential()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, observe.DecisionLimits.ProbeTimeout)
	defer cancel()
	target := serving[rand.IntN(len(serving))]
	for _, change := range changes {
		change.Epoch, change.RequestHeight = *cmp.Or(source.Detail.Epoch, new(uint32)), source.Detail.ArchiveSet.Height
		change.Token = operator.Prove(nodeconfig.FormatArchiveText(stored.GenesisHash, change.FormatSignedText()))
		if _, err := network.NewNodeClient(target.APIURL).ChangeArchives(ctx, change); err != nil {
			return fmt.Errorf("send %s to %s: %w", change.Kind, target.Name, err)
		}
	}
	return nil
}

// RemoveArchives takes the named nodes, which have left or are lost, out of the archive set. It only reports a
// failure, since a member that never answers lets no node prune.
func RemoveArchives(ctx context.Context, network *apply.Executor, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if remaining, err := removeArchives(ctx, network, names); err != nil && len(remaining) > 0 && ctx.Err() == nil {
		network.ReportProgress("%v. Later, run 'snownet drain %s'", err, strings.Join(remaining, " "))
	}
	return context.Cause(ctx)
}

// removeArchives is RemoveArchives. After a failure it returns those of names that are still in the set.
func removeArchives(ctx context.Context, network *apply.Executor, names []string) (remaining []string, err error) {
	err = changeArchiveSet(ctx, network, func(current inventory.Inventory) (changes []client.ArchiveChange, err error) {
		remaining = nil
		members := current.GetArchiveSet().Members
		for _, member := range collections.Filter(members, func(member client.Archive) bool { return slices.Contains(names, member.Name) }) {
			remaining, changes = collections.AppendUnique(remaining, member.Name), append(changes, client.ArchiveChange{Kind: client.RemoveArchive, Instance: member.Instance})
		}
		hasSuccessor := slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
			return status.Archive && status.Detail != nil && !slices.Contains(names, status.Name)
		})
		if len(changes) > 0 && len(changes) == len(members) && !hasSuccessor {
			return nil, errors.New("the archive set keeps its last member until another archive node runs")
		}
		return changes, nil
	})
	return remaining, err
}

// applyArchiveSettings completes the promotions that a drain has deferred, and applies plan.DecideDisabledArchives to
// a network that was created without archive nodes.
func applyArchiveSettings(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus) {
	stored, err := network.ReadState()
	hasPromoted := false
	if err == nil {
		hasPromoted, err = promoteSuccessors(ctx, network, inventory.Inventory{Nodes: statuses}, nil)
	}
	if err == nil && hasPromoted {
		err = network.WaitForEach(ctx, "take the archive role", inventory.ListNames(statuses), func(status inventory.NodeStatus) bool {
			return !status.Archive || status.Unmanaged || !status.IsServing() || status.Detail.Archive
		})
	}
	if err == nil && stored.Settings.ArchiveCount == 0 {
		err = changeArchiveSet(ctx, network, plan.DecideDisabledArchives)
	}
	if err != nil {
		network.ReportProgress("update the archive set: %v", err)
	}
}

// DisableArchives is the operator's confirmation that a network without an archive node has none that is unknown either.
func DisableArchives(ctx context.Context, network *apply.Executor) error {
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return err
	}
	defer endCommand()
	return changeArchiveSet(ctx, network, func(current inventory.Inventory) ([]client.ArchiveChange, error) {
		if !slices.ContainsFunc(current.Nodes, inventory.NodeStatus.IsServing) {
			return nil, errNoQuorum
		} else if current.MayHaveArchive() {
			return nil, errors.New("the network has an archive node, or a silent host may have one; see 'snownet status'")
		}
		return plan.DecideConfirmedDisabledArchives(current)
	})
}

// buildAbsentArchives returns a status for each of names, which are among Inventory.ListAbsentArchives.
func buildAbsentArchives(names []string) []inventory.NodeStatus {
	return collections.Map(names, func(name string) inventory.NodeStatus {
		return inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Draining, Archive: true}}
	})
}

// drainAbsentArchives replaces and returns those of candidates that are among Inventory.ListAbsentArchives.
// It refuses if they may hold the only copy of a block.
func drainAbsentArchives(ctx context.Context, network *apply.Executor, candidates []string) ([]string, error) {
	stored, err := network.ReadState()
	if err != nil || len(collections.Filter(stored.FindEntries(candidates), func(entry *spec.NodeEntry) bool { return entry.State != inventory.Drained })) == len(candidates) {
		return nil, err
	}
	current, err := network.GetInventory(ctx)
	names := collections.Filter(current.ListAbsentArchives(), func(name string) bool { return slices.Contains(candidates, name) })
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if err := plan.CheckMissingHeights(current, names); err != nil {
		return nil, fmt.Errorf("%w. Start it, or give those heights up with 'snownet discard --force'", err)
	}
	if err := restoreArchiveCount(ctx, network, buildAbsentArchives(names)); err != nil {
		return nil, err
	}
	_, err = removeArchives(ctx, network, names)
	return names, err
}

// replaceArchivesOfHosts promotes successors for the archive nodes on the hosts at addresses, which are being
// removed, and returns their names. The launcher's absent archives count as theirs if no other host is unknown.
// It only reports a failed promotion, since a forced removal must also work without any other host.
func replaceArchivesOfHosts(ctx context.Context, network *apply.Executor, addresses []string) ([]string, error) {
	current, err := network.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	isRemoved := collections.BuildSet(addresses)
	removed := current.Filter(func(status inventory.NodeStatus) bool { return isRemoved[status.Host] })
	if unknown := current.ListUnknownHosts(); len(unknown) > 0 && !slices.ContainsFunc(unknown, func(address string) bool { return !isRemoved[address] }) {
		removed = append(removed, buildAbsentArchives(collections.Filter(current.ListAbsentArchives(), inventory.IsLauncherName))...)
	}
	if _, err := promoteSuccessors(ctx, network, current, collections.Filter(removed, inventory.NodeStatus.IsPresent)); err != nil {
		network.ReportProgress("hand over the archive role: %v. Run 'snownet add --archive'", err)
	}
	return inventory.ListNames(collections.Filter(removed, func(status inventory.NodeStatus) bool { return status.Archive })), context.Cause(ctx)
}

// Discard records on the chain that the network no longer keeps the blocks at heights, so that clients get
// "pruned" for them instead of 503. It deletes nothing. force skips only inventory.ErrMayBeHeld.
func Discard(ctx context.Context, network *apply.Executor, heights inventory.Heights, force bool) error {
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return err
	}
	defer endCommand()
	return changeArchiveSet(ctx, network, func(current inventory.Inventory) ([]client.ArchiveChange, error) {
		if !slices.ContainsFunc(current.Nodes, inventory.NodeStatus.IsServing) {
			return nil, errNoQuorum
		}
		if err := current.CanDiscard(heights); errors.Is(err, inventory.ErrMayBeHeld) && !force {
			return nil, fmt.Errorf("%w. Start them, or pass --force", err)
		} else if err != nil && !errors.Is(err, inventory.ErrMayBeHeld) {
			return nil, err
		}
		if !force {
			if err := checkNoDiskHolds(ctx, network, current, heights); err != nil {
				return nil, err
			}
		}
		return collections.Map(heights.Subtract(current.GetArchiveSet().Discarded), func(kept client.HeightRange) client.ArchiveChange {
			return client.ArchiveChange{Kind: client.Discard, Heights: kept}
		}), nil
	})
}
