package cluster

import (
	"context"

	"rowena.example/snownet/internal/operator/inventory"
)

// findQuorumRelease returns the release that a quorum of the roster is known to have, or "". A node that
// does not vote may have been evicted, so it counts only if no present node has another release.
func findQuorumRelease(current inventory.Inventory) string {
	present := current.Filter(NodeStatus.IsPresent)
	known := filterSlice(present, func(status NodeStatus) bool { return status.Release != "" })
	if len(known) > 0 && len(filterByRelease(known, known[0].Release)) == len(known) && current.IsQuorum(len(known), len(present)) {
		return known[0].Release
	}
	voters := current.Filter(NodeStatus.IsVoter)
	release := findMostCommonRelease(voters, "")
	if _, rosterSize := current.GetHead(); current.IsQuorum(len(filterByRelease(voters, release)), rosterSize) {
		return release
	}
	return ""
}

// buildReleaseInventory returns the argument of findQuorumRelease. It asks the nodes' APIs only if statuses,
// which describe their processes, do not suffice.
func (n *Network) buildReleaseInventory(ctx context.Context, statuses []NodeStatus) (inventory.Inventory, error) {
	theta, err := n.getTheta()
	if unprobed := (inventory.Inventory{Nodes: statuses, Theta: theta}); err != nil || findQuorumRelease(unprobed) != "" {
		return unprobed, err
	}
	return n.GetInventory(ctx)
}
