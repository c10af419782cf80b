package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkDestroyedCannotVote repeats checkPlan with the destroyed nodes that their hosts can still start in the old epoch.
// Those are unrecordedNames or, unless release obeys the record of an epoch, all. Exactly the releases with KeepsUnarchivedBlocks do.
func (g quorumGuard) checkDestroyedCannotVote(plan *Plan, release host.Release, unrecordedNames []string) error {
	var names []string
	g.Nodes, g.unreadable = slices.Clone(g.Nodes), maps.Clone(g.unreadable)
	for index, node := range g.Nodes {
		if g.isDestroyedButStartable(node) && (!release.KeepsUnarchivedBlocks || slices.Contains(unrecordedNames, node.Name)) {
			names, g.Nodes[index].Health = append(names, node.Name), inventory.HealthUnreachable
			delete(g.unreadable, node.Name)
		}
	}
	g.destroyedNodes = slices.DeleteFunc(slices.Clone(g.destroyedNodes), func(name string) bool { return slices.Contains(names, name) })
	if len(names) == 0 || g.checkPlan(plan) == nil {
		return nil
	}
	if release.KeepsUnarchivedBlocks {
		return fmt.Errorf("%w: the hosts of %s cannot record the new epoch, so those nodes could resume the old one; make their disks writable "+
			"and upgrade their agents, empty their data directories, or shut those machines down permanently", inventory.ErrLiveQuorum, inventory.FormatNames(names))
	}
	return fmt.Errorf("%w: the hosts of %s would start them again, and on release %q they could resume the old epoch; "+
		"leave them out of --destroyed, pass a newer --release with upgraded agents, or empty their disks", inventory.ErrLiveQuorum, inventory.FormatNames(names), release.Name)
}

func (g quorumGuard) isDestroyedButStartable(node inventory.NodeStatus) bool {
	return slices.Contains(g.destroyedNodes, node.Name) && node.IsPresent() && !node.HostUnreachable && !node.Unmanaged && hasRecord(node) && !node.DataLost
}

// listUnwritableDestroyed predicts r.unrecordedNames, so that a refusal precedes every write. An agent
// that lacks host.ListUnwritableTask also lacks announceTask.
func (r *recoverer) listUnwritableDestroyed(ctx context.Context) (names []string) {
	if !r.release.KeepsUnarchivedBlocks {
		return nil // checkDestroyedCannotVote trusts no record then.
	}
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
	if err := r.protectHistory(ctx, required, r.guard.destroyedNodes); err != nil {
		return err
	}
	if err := upgradeNodes(ctx, r.disks, required, r.release); err != nil {
		return err
	}
	historyErr := r.protectHistory(ctx, destroyed, r.guard.listLostNodes())
	for index, node := range destroyed {
		err := historyErr
		if err != nil { // One node that cannot be promoted must not keep the others on a faulty release.
			err = r.protectHistory(ctx, destroyed[index:index+1], r.guard.listLostNodes())
		}
		if err == nil {
			err = upgradeNodes(ctx, r.disks, destroyed[index:index+1], r.release)
		}
		if err != nil {
			r.network.ReportProgress("%s keeps its release: %v", node.Name, err)
			r.report.Moved = slices.DeleteFunc(r.report.Moved, func(name string) bool { return name == node.Name })
			r.unrecordedNames = append(r.unrecordedNames, node.Name)
		}
	}
	return nil
}

// protectHistory lets cluster.Network.ProtectHistory promote any holder, since no backfill precedes a recovery. But if
// the agents cannot say that r.release prunes, they read no history either, and every node would be promoted.
func (r *recoverer) protectHistory(ctx context.Context, nodes []inventory.NodeStatus, lostNames []string) error {
	return r.network.ProtectHistory(ctx, cluster.ReleaseChange{
		Names: inventory.ListNames(nodes), Release: r.release.Name, LostNames: lostNames,
		MayPromote: func(inventory.Inventory, inventory.NodeStatus) bool { return r.release.PrunesUnarchivedBlocks },
	})
}
