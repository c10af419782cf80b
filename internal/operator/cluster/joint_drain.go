package cluster

import (
	"context"
	"errors"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
)

// errNeedsStages means that FindFirstLeaver found a node during a joint hand-over. The leavers are no longer reserved.
var errNeedsStages = errors.New("the nodes must leave one at a time, because no archive node serves")

// drainInStages is drainReservedNodes. But in an archive outage, holders of a block that no remaining node
// has leave one at a time: each has its blocks copied once it is told to leave, while the others keep them.
func drainInStages(ctx context.Context, network *apply.Executor, names []string) error {
	for len(names) > 1 {
		current, err := network.GetInventory(ctx)
		if err != nil {
			return err
		}
		holder := plan.FindFirstLeaver(current, names)
		if holder == "" {
			if err := drainReservedNodes(ctx, network, names); !errors.Is(err, errNeedsStages) {
				return err
			}
		} else {
			names = collections.Filter(names, func(name string) bool { return name != holder })
			if err := drainFirstLeaver(ctx, network, holder, names); err != nil {
				return err
			}
		}
		if err := reserveLeavers(ctx, network, names); err != nil {
			return err
		}
	}
	return drainReservedNodes(ctx, network, names)
}

// drainFirstLeaver drains holder. Those of later that no host has told to leave count as holders meanwhile.
func drainFirstLeaver(ctx context.Context, network *apply.Executor, holder string, later []string) error {
	network.ReleaseNodes(ctx, later, reservation.Delete)
	err := network.UpdateNodes(ctx, later, func(entry *spec.NodeEntry) {
		if entry.State == inventory.Draining {
			entry.State, entry.Owner = inventory.Active, process.Identity{}
		}
	})
	if err != nil {
		return err
	}
	return drainReservedNodes(ctx, network, []string{holder})
}
