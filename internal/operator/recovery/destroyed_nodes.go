package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkDestroyedCannotVote repeats checkPlan with the destroyed nodes that their hosts can still start in the old epoch.
// Those are unrecordedNames.
func (g quorumGuard) checkDestroyedCannotVote(plan *Plan, unrecordedNames []string) error {
	var names []string
	g.Nodes, g.unreadable = slices.Clone(g.Nodes), maps.Clone(g.unreadable)
	for index, node := range g.Nodes {
		if g.isDestroyedButStartable(node) && slices.Contains(unrecordedNames, node.Name) {
			names, g.Nodes[index].Health = append(names, node.Name), inventory.HealthUnreachable
			delete(g.unreadable, node.Name)
		}
	}
	g.destroyedNodes = slices.DeleteFunc(slices.Clone(g.destroyedNodes), func(name string) bool { return slices.Contains(names, name) })
	if len(names) == 0 || g.checkPlan(plan) == nil {
		return nil
	}
	return fmt.Errorf("%w: the hosts of %s cannot record the new epoch, so those nodes could resume the old one; make their disks writable "+
		"and upgrade their agents, empty their data directories, or shut those machines down permanently", inventory.ErrLiveQuorum, inventory.FormatNames(names))
}

func (g quorumGuard) isDestroyedButStartable(node inventory.NodeStatus) bool {
	return slices.Contains(g.destroyedNodes, node.Name) && node.IsPresent() && !node.HostUnreachable && !node.Unmanaged && hasRecord(node) && !node.DataLost
}

// listUnwritableDestroyed predicts r.unrecordedNames, so that a refusal precedes every write. An agent
// that lacks host.ListUnwritableTask also lacks announceTask.
func (r *recoverer) listUnwritableDestroyed(ctx context.Context) (names []string) {
	for _, node := range r.guard.Filter(r.guard.isDestroyedButStartable) {
		if unwritable, err := host.ListUnwritableTask.Call(ctx, r.disks.hosts[node.Name], []string{node.Name}); err != nil || len(unwritable) > 0 {
			names = append(names, node.Name)
		}
	}
	return names
}

// moveNodes moves nodes to r.release. It only reports the failure for a destroyed node, whose host may be read-only.
func (r *recoverer) moveNodes(ctx context.Context, nodes []inventory.NodeStatus) error {
	var survivors, others, destroyed []inventory.NodeStatus
	for _, node := range nodes {
		switch {
		case slices.Contains(r.guard.destroyedNodes, node.Name):
			destroyed = append(destroyed, node)
		case slices.Contains(r.report.Survivors, node.Name):
			survivors = append(survivors, node)
		default:
			others = append(others, node)
		}
	}
	required := slices.Concat(survivors, others)
	if err := upgradeNodes(ctx, r.disks, required, r.release); err != nil {
		return err
	}
	for index, node := range destroyed {
		if err := upgradeNodes(ctx, r.disks, destroyed[index:index+1], r.release); err != nil {
			r.network.ReportProgress("%s keeps its release: %v", node.Name, err)
			r.report.Moved = slices.DeleteFunc(r.report.Moved, func(name string) bool { return name == node.Name })
			r.unrecordedNames = append(r.unrecordedNames, node.Name)
		}
	}
	return nil
}
