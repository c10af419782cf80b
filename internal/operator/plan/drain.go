package plan

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

func ClassifyDrain(status inventory.NodeStatus) Applicability {
	switch {
	case IsAbandonedAddition(status):
		return uncertain
	case status.State == inventory.Creating || status.Paused && status.Reserved == "":
		return Inapplicable
	case status.HostUnreachable:
		return uncertain
	case status.State != inventory.Active && status.Orphaned:
		return interrupted
	case status.State == inventory.Draining || status.State == inventory.Active && (status.Health == inventory.HealthStopped || status.Reserved != ""):
		// Such a node drains if it is named or matched, but a draw takes another.
		return uncertain
	}
	return ApplyIf(status.State == inventory.Active)
}

// IsAbandonedAddition reports whether the command that was creating the node has ended, and the node has never run.
func IsAbandonedAddition(status inventory.NodeStatus) bool {
	return status.State == inventory.Creating && status.Orphaned && !status.WasStarted && !status.HostUnreachable
}

func DecideDrain(names []string) Decision {
	return func(current inventory.Inventory) ([]string, error) {
		leaving := current.Filter(func(status inventory.NodeStatus) bool {
			return slices.Contains(names, status.Name) && status.IsPresent()
		})
		if err := CheckUnreserved(leaving); err != nil || len(leaving) == 0 {
			return nil, err
		}
		if err := current.CanLeave(names); err != nil {
			return nil, err
		}
		// The blocks of a node that cannot be reached cannot be copied either.
		absent := collections.Filter(leaving, func(status inventory.NodeStatus) bool { return IsUncontrolled(status) && status.Detail == nil })
		return names, CheckMissingHeights(current, inventory.ListNames(absent))
	}
}

// CheckMissingHeights fails if one of silent, which are nodes or hosts, may hold the only copy of a block.
func CheckMissingHeights(current inventory.Inventory, silent []string) error {
	missing := current.ListMissingHeights()
	if len(silent) > 0 && len(missing) > 0 && current.MayHaveArchive() {
		return fmt.Errorf("%w: no node that answers holds heights %s, and %s may", inventory.ErrHistory, missing, inventory.FormatNames(silent))
	}
	return nil
}

// CheckLeaversAgain is CheckHandOver. It also fails if another operator has made one of leavers an archive
// node since they were observed, because that one must hand over its role too.
func CheckLeaversAgain(current inventory.Inventory, leavers []inventory.NodeStatus) error {
	wasPruning := collections.BuildSet(inventory.ListNames(collections.Filter(leavers, func(status inventory.NodeStatus) bool { return !status.Archive })))
	if promoted := current.Filter(func(status inventory.NodeStatus) bool { return status.Archive && wasPruning[status.Name] }); len(promoted) > 0 {
		return fmt.Errorf("%w: %s has become an archive node", inventory.ErrHistory, promoted[0].Name)
	}
	return CheckHandOver(current, inventory.ListNames(leavers))
}

// CheckHandOver is Inventory.CheckHistoryIsCopied. But a network without archive nodes keeps only what
// each node's retention allows, so it waits only for the nodes that are still backfilling.
func CheckHandOver(current inventory.Inventory, leavers []string) error {
	if !current.MayHaveArchive() && !slices.ContainsFunc(current.Nodes, IsBackfilling) {
		return nil
	}
	return current.CheckHistoryIsCopied(leavers)
}

// FindFirstLeaver returns the one of names that must leave before the others, or "" if they can leave together.
func FindFirstLeaver(current inventory.Inventory, names []string) string {
	// A serving archive node copies the blocks, and a leaving one gets a successor that does.
	if !current.MayHaveArchive() || slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
		return status.Archive && (status.IsServing() || slices.Contains(names, status.Name))
	}) {
		return ""
	}
	serving := current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsServing() && slices.Contains(names, status.Name)
	})
	holder, _ := current.FindSoleHeights(inventory.ListNames(serving))
	return holder
}
