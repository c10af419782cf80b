package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
)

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
			break
		}
		names = filterSlice(names, func(name string) bool { return name != holder })
		n.releaseNodes(ctx, names, reservation.Delete)
		if err := n.drainReservedNodes(ctx, []string{holder}); err != nil {
			return err
		}
		if err := n.reserveLeavers(ctx, names); err != nil {
			return err
		}
	}
	return n.drainReservedNodes(ctx, names)
}

// findFirstLeaver returns the one of names that must leave before the others, or "" if they can leave together.
func findFirstLeaver(current inventory.Inventory, names []string) string {
	// A running archive node copies the blocks, and a leaving one gets a successor that does.
	if !current.MayHaveArchive() || slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool {
		return status.Archive && (status.Detail != nil || slices.Contains(names, status.Name))
	}) {
		return ""
	}
	serving := current.Filter(func(status NodeStatus) bool { return status.IsServing() && slices.Contains(names, status.Name) })
	holder, _ := current.FindSoleHeights(inventory.ListNames(serving))
	return holder
}
