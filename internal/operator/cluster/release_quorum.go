package cluster

import (
	"context"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

// buildReleaseInventory returns the argument of FindQuorumRelease. It asks the nodes' APIs only if statuses,
// which describe their processes, do not suffice.
func buildReleaseInventory(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus) (inventory.Inventory, error) {
	theta, err := network.GetTheta()
	if unprobed := (inventory.Inventory{Nodes: statuses, Theta: theta}); err != nil || plan.FindQuorumRelease(unprobed) != "" {
		return unprobed, err
	}
	return network.GetInventory(ctx)
}
