package cluster

import (
	"context"
	"fmt"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
)

// checkNoLogHolds fails with inventory.ErrMayBeHeld if the log or the quarantine of a managed node has a block within missing,
// or cannot be read. No node reports such a block, and none restores it after a discard.
func checkNoLogHolds(ctx context.Context, network *apply.Executor, current inventory.Inventory, missing inventory.Heights) error {
	stored, err := network.ReadState()
	if err != nil {
		return err
	}
	holders := current.Filter(func(status inventory.NodeStatus) bool {
		return !status.Unmanaged && !status.DataLost && (status.IsPresent() || plan.IsDrainedWithData(status))
	})
	group, namesByHost := network.GroupByHost(stored, collections.Map(holders, func(status inventory.NodeStatus) inventory.Node { return status.Node }))
	var maxNodeCount int
	for _, names := range namesByHost {
		maxNodeCount = max(maxNodeCount, len(names))
	}
	ranges := collections.Map(missing, func(heights client.HeightRange) interval.Range { return interval.Range(heights) })
	_, failures := observe.CallHosts(ctx, group, observe.ActionTimeout*time.Duration(maxNodeCount), func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		for _, name := range namesByHost[address] {
			if logged, err := host.ListLoggedTask.Call(ctx, target, name); err != nil {
				return struct{}{}, fmt.Errorf("the log of %s may have heights %s, but cannot be read: %w", name, missing, err)
			} else if held := missing.Intersect(inventory.FromIntervals(logged)); len(held) > 0 {
				return struct{}{}, fmt.Errorf("the log of %s has heights %s, without their outcomes", name, held)
			}
			if held, err := host.ListQuarantinedTask.Call(ctx, target, host.ListQuarantinedRequest{Name: name, Heights: ranges}); err != nil {
				return struct{}{}, fmt.Errorf("the quarantine of %s may have heights %s, but cannot be read: %w", name, missing, err)
			} else if len(held) > 0 {
				return struct{}{}, fmt.Errorf("the quarantine of %s has heights %s, of this chain or of an abandoned branch", name, inventory.FromIntervals(held))
			}
		}
		return struct{}{}, nil
	})
	for _, address := range group.Addresses {
		if failures[address] != nil {
			return fmt.Errorf("%w: %w", inventory.ErrMayBeHeld, failures[address])
		}
	}
	return nil
}
