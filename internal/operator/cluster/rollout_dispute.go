package cluster

import (
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

// mayResumeHaltedChain reports whether the rollout is a rollback, and the chain is halted by a disagreement
// or by a pending node's claim of lost votes.
func (r *rollout) mayResumeHaltedChain(current inventory.Inventory) bool {
	return r.isRollback && (current.IsHaltedByDisagreement() || !current.HasServingQuorum() && r.hasPendingClaimant(current))
}

// hasPendingClaimant reports whether a stalled node is disputed by one whose release the rollout has yet to change.
func (r *rollout) hasPendingClaimant(current inventory.Inventory) bool {
	return slices.ContainsFunc(current.Filter(r.isPending), func(claimant NodeStatus) bool {
		return claimant.Release != r.Release && slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool {
			return status.Health == client.HealthStalled && status.Detail.DisputedBy == claimant.Name
		})
	})
}
