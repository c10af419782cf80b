package cluster

import (
	"context"
	"errors"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

// planResync returns the host.Resync for batch, or nil if the rollout is no resync. Only a forced one admits forked nodes.
func (r *rollout) planResync(ctx context.Context, batch []string) (resync *host.Resync, err error) {
	if r.Resync {
		resync = new(host.Resync)
	}
	if !r.Resync || !r.Force {
		return resync, nil
	}
	current, err := r.network.GetInventory(ctx)
	for _, status := range current.Filter(func(status inventory.NodeStatus) bool { return slices.Contains(batch, status.Name) }) {
		forkErr := r.network.CheckChainsAreShared(ctx, current, []string{status.Name})
		if forkErr != nil && (!errors.Is(forkErr, observe.ErrNoHolder) || status.Health == client.HealthDiverged) {
			r.network.ReportProgress("moving the history of %s to quarantine/, since its last block is not known to be in the network's chain", status.Name)
			resync.ForkedNames = append(resync.ForkedNames, status.Name)
		}
	}
	return resync, err
}
