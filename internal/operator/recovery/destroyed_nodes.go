package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkDestroyedCannotVote repeats checkPlan with the destroyed nodes that their hosts can still start, unless
// release obeys the announcement of an epoch. Exactly the releases with KeepsUnarchivedBlocks do.
func (g quorumGuard) checkDestroyedCannotVote(plan *Plan, release host.Release) error {
	var names []string
	g.Nodes, g.unreadable = slices.Clone(g.Nodes), maps.Clone(g.unreadable)
	for index, node := range g.Nodes {
		if slices.Contains(g.destroyedNodes, node.Name) && node.IsPresent() && !node.HostUnreachable && !node.Unmanaged && hasFiles(node) && !node.DataLost {
			names, g.Nodes[index].Health = append(names, node.Name), inventory.HealthUnreachable
			delete(g.unreadable, node.Name)
		}
	}
	g.destroyedNodes = slices.DeleteFunc(slices.Clone(g.destroyedNodes), func(name string) bool { return slices.Contains(names, name) })
	if len(names) == 0 || release.KeepsUnarchivedBlocks || g.checkPlan(plan) == nil {
		return nil
	}
	return fmt.Errorf("%w: the hosts of %s would start them again, and on release %q they could resume the old epoch; "+
		"leave them out of --destroyed, pass a newer --release with upgraded agents, or empty their disks", inventory.ErrLiveQuorum, inventory.FormatNames(names), release.Name)
}

// moveNodes is upgradeNodes, but only reports the failure for a destroyed node, whose host may be read-only.
func (r *recoverer) moveNodes(ctx context.Context, nodes []inventory.NodeStatus) error {
	var required []inventory.NodeStatus
	for index, node := range nodes {
		if !slices.Contains(r.guard.destroyedNodes, node.Name) {
			required = append(required, node)
		} else if err := upgradeNodes(ctx, r.disks, nodes[index:index+1], r.release); err != nil {
			r.network.ReportProgress("%v", err)
			r.report.Moved = slices.DeleteFunc(r.report.Moved, func(name string) bool { return name == node.Name })
		}
	}
	return upgradeNodes(ctx, r.disks, required, r.release)
}
