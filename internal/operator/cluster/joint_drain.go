package cluster

import (
	"context"
	"errors"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/process"
)

// errNeedsStages means that findFirstLeaver found a node during a joint hand-over. The leavers are no longer reserved.
var errNeedsStages = errors.New("the nodes must leave one at a time, because no archive node serves")

// drainInStages is drainReservedNodes. But in an archive outage, holders of a block that no remaining node
// has leave one at a time: each has its blocks copied once it is told to leave, while the others keep them.
func (n *Network) drainInStages(ctx context.Context, names []string) error {
	for len(names) > 1 {
		current, err := n.GetInventory(ctx)
		if err != nil {
			return err
		}
		holder := findFirstLeaver(current, names)
		if holder == "" {
			if err := n.drainReservedNodes(ctx, names); !errors.Is(err, errNeedsStages) {
				return err
			}
		} else {
			names = filterSlice(names, func(name string) bool { return name != holder })
			if err := n.drainFirstLeaver(ctx, holder, names); err != nil {
				return err
			}
		}
		if err := n.reserveLeavers(ctx, names); err != nil {
			return err
		}
	}
	return n.drainReservedNodes(ctx, names)
}

// drainFirstLeaver drains holder. Those of later that no host has told to leave count as holders meanwhile.
func (n *Network) drainFirstLeaver(ctx context.Context, holder string, later []string) error {
	n.releaseNodes(ctx, later, reservation.Delete)
	err := n.updateNodes(ctx, later, func(entry *nodeEntry) {
		if entry.State == inventory.Draining {
			entry.State, entry.Owner = inventory.Active, process.Identity{}
		}
	})
	if err != nil {
		return err
	}
	return n.drainReservedNodes(ctx, []string{holder})
}

// findFirstLeaver returns the one of names that must leave before the others, or "" if they can leave together.
func findFirstLeaver(current inventory.Inventory, names []string) string {
	// A serving archive node copies the blocks, and a leaving one gets a successor that does.
	if !current.MayHaveArchive() || slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool {
		return status.Archive && (status.IsServing() || slices.Contains(names, status.Name))
	}) {
		return ""
	}
	serving := current.Filter(func(status NodeStatus) bool { return status.IsServing() && slices.Contains(names, status.Name) })
	holder, _ := current.FindSoleHeights(inventory.ListNames(serving))
	return holder
}
