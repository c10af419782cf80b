package cluster

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

// checkNoLogHolds fails with inventory.ErrMayBeHeld if the log of a managed node has a block within missing, or cannot be
// read. No node reports such a block, and a discard would allow its deletion.
func checkNoLogHolds(ctx context.Context, network *apply.Executor, current inventory.Inventory, missing inventory.Heights) error {
	for _, status := range current.Nodes {
		if status.Unmanaged || status.DataLost || !status.IsPresent() && !plan.IsDrainedWithData(status) {
			continue
		}
		if logged, err := listLoggedHeights(ctx, network, status.Node); err != nil {
			return fmt.Errorf("%w: the log of %s may have heights %s, but cannot be read: %w", inventory.ErrMayBeHeld, status.Name, missing, err)
		} else if held := missing.Intersect(logged); len(held) > 0 {
			return fmt.Errorf("%w: the log of %s has heights %s, without their outcomes", inventory.ErrMayBeHeld, status.Name, held)
		}
	}
	return nil
}

func listLoggedHeights(ctx context.Context, network *apply.Executor, node inventory.Node) (inventory.Heights, error) {
	ctx, cancel := context.WithTimeout(ctx, observe.ActionTimeout)
	defer cancel()
	target, err := network.ConnectHost(node.Host)
	if err != nil {
		return nil, err
	}
	logged, err := host.ListLoggedTask.Call(ctx, target, node.Name)
	return inventory.FromIntervals(logged), err
}
