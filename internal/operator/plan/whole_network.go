package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// ErrUnchecked is the cause of the error for a shutdown that may have missed validators.
var ErrUnchecked = errors.New("the listed nodes are stopped, but others may still run")

// isOnUnlistedHost reports whether an agent that the directory cannot call may have started the validator.
// Only a host gives a node both a release and a launcher name.
func isOnUnlistedHost(status inventory.NodeStatus) bool {
	return status.Unmanaged && inventory.IsLauncherName(status.Name) && (status.Detail == nil || status.Release != "")
}

// CheckShutdownIsComplete fails with ErrUnchecked if a validator that an agent has started may be out of reach of
// DecideShutdown. One that was started by hand is its owner's to stop.
func CheckShutdownIsComplete(whole inventory.Inventory) error {
	if hosts := whole.ListUnknownHosts(); len(hosts) > 0 {
		return fmt.Errorf("%w: host %s does not answer. Start its agent and run 'snownet down' again, or forget it with 'snownet host remove'",
			ErrUnchecked, inventory.FormatNames(hosts))
	} else if names := inventory.ListNames(whole.Filter(isOnUnlistedHost)); len(names) > 0 {
		return fmt.Errorf("%w: no listed host controls %s. Add their hosts with 'snownet up --hosts', and run 'snownet down' again",
			ErrUnchecked, inventory.FormatNames(names))
	}
	return checkRecordsExist(whole)
}

// checkRecordsExist fails unless the hosts have a record of each present node, and the network has one. A host without the record
// cannot tell whether the node runs, there or on another machine. Only the directory's own deletion explains a missing record.
func checkRecordsExist(whole inventory.Inventory) error {
	if whole.IsDeletionStarted {
		return nil
	} else if missing := collections.Filter(whole.Filter(inventory.NodeStatus.IsPresent), IsRecordMissing); len(missing) > 0 {
		return fmt.Errorf("%w: the hosts have no record of %s. Mount their disks, or give their agents the right --dir. If another operator has moved "+
			"or removed those hosts, run 'snownet attach' with the current operator file. If the files are lost, 'snownet up' creates the nodes again",
			ErrUnchecked, inventory.FormatNames(inventory.ListNames(missing)))
	} else if len(whole.Nodes) > 0 && !slices.ContainsFunc(whole.Nodes, func(status inventory.NodeStatus) bool { return status.State != inventory.Drained }) {
		return fmt.Errorf("%w: all listed nodes have drained, so the validators are on other hosts. Add those with 'snownet up --hosts', and run 'snownet down' again", ErrUnchecked)
	}
	return nil
}

// CheckNetworkIsDeletable fails if a deletion would leave an agent's node behind, or validators that can continue the chain.
// A restore would then run beside them, with the same credentials.
func CheckNetworkIsDeletable(whole inventory.Inventory) error {
	if err := CheckShutdownIsComplete(whole); err != nil {
		return err
	}
	if silent := whole.Filter(func(status inventory.NodeStatus) bool { return whole.SilentHosts[status.Host] != "" }); len(silent) > 0 {
		return fmt.Errorf("%w: host %s does not answer, and holds %s", ErrUnchecked, silent[0].Host, silent[0].Name)
	}
	if unmanaged := whole.Filter(func(status inventory.NodeStatus) bool { return status.Unmanaged }); mayBeMajority(whole, unmanaged) {
		return fmt.Errorf("%w: %s were started by hand, and can continue the chain", ErrUnchecked, inventory.FormatNames(inventory.ListNames(unmanaged)))
	}
	return nil
}

// CheckEarlierReleaseCannotContinue fails if the validators that an upgrade cannot stop may be a quorum. Releases 1 and 2
// prune their blocks even while no archive node runs, and an agent of this release cannot start an unmigrated one again.
func CheckEarlierReleaseCannotContinue(whole inventory.Inventory) error {
	unreached := whole.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && (status.HostUnreachable || isOnUnlistedHost(status) || status.Unmanaged && status.Detail != nil)
	})
	if mayBeMajority(whole, unreached) {
		return fmt.Errorf("%w: %s cannot be stopped, and may continue on the earlier release. Restart their agents with this binary or stop them by hand, "+
			"or run 'snownet recover --release NAME --destroyed HOST' if they are lost", inventory.ErrLiveQuorum, inventory.FormatNames(inventory.ListNames(unreached)))
	}
	return nil
}

// CheckSilentHostsAreRemovable fails if the chain may need validators that the directory does not list, and that may be on
// the hosts at silentAddresses. isAddedByOthers means that the directory knows one of those hosts only from the registry.
func CheckSilentHostsAreRemovable(whole inventory.Inventory, silentAddresses []string, isAddedByOthers bool) error {
	if len(silentAddresses) == 0 || whole.HasServingQuorum() {
		return nil
	}
	unlisted := whole.Filter(func(status inventory.NodeStatus) bool { return isOnUnlistedHost(status) && status.Detail == nil })
	rosterSize := cmp.Or(len(whole.IsMember), len(whole.Filter(inventory.NodeStatus.IsPresent)))
	if len(unlisted) > 0 && !whole.IsQuorum(rosterSize-len(unlisted), rosterSize) {
		return fmt.Errorf("%w: host %s does not answer, and may hold %s. Start its agent, or run 'snownet recover' if it is lost",
			inventory.ErrQuorum, inventory.FormatNames(silentAddresses), inventory.FormatNames(inventory.ListNames(unlisted)))
	} else if isAddedByOthers && whole.IsMember == nil {
		return fmt.Errorf("%w: host %s does not answer, and no node runs that can list its validators. Run 'snownet up' first",
			inventory.ErrQuorum, inventory.FormatNames(silentAddresses))
	}
	return nil
}

// mayBeMajority reports whether nodes may be over half of the roster, which every release's quorum is.
func mayBeMajority(whole inventory.Inventory, nodes []inventory.NodeStatus) bool {
	rosterSize := len(whole.Filter(inventory.NodeStatus.IsPresent))
	for _, status := range nodes {
		if status.Detail != nil && status.Detail.RosterSize > 0 {
			rosterSize = min(rosterSize, status.Detail.RosterSize)
		}
	}
	if whole.IsMember != nil {
		rosterSize = len(whole.IsMember)
	}
	return 2*len(nodes) > rosterSize
}
