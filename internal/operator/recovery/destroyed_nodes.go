package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkDestroyedCannotVote repeats checkPlan with the destroyed nodes that their hosts can still start in the old epoch,
// because they are among unrecordedNames.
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
	return fmt.Errorf("%w: the hosts of %s cannot record the new epoch, so those nodes could resume the old one; make their disks writable, "+
		"wipe them, or shut those machines down permanently", inventory.ErrLiveQuorum, inventory.FormatNames(names))
}

func (g quorumGuard) isDestroyedButStartable(node inventory.NodeStatus) bool {
	return slices.Contains(g.destroyedNodes, node.Name) && node.IsPresent() && !node.HostUnreachable && !node.Unmanaged && hasRecord(node) && !node.DataLost
}

// listUnwritableDestroyed predicts r.unrecordedNames, so that a refusal precedes every write.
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
	var failures []error
	for index, err := range runForEach(nodes, func(_ int, node inventory.NodeStatus) error {
		_, err := setReleaseTask.Call(ctx, r.disks.hosts[node.Name], releaseRequest{Name: node.Name, Release: r.release.Name})
		return err
	}) {
		switch name := nodes[index].Name; {
		case err == nil:
		case slices.Contains(r.guard.destroyedNodes, name):
			r.network.ReportProgress("%s keeps its release: %v", name, err)
			r.report.Moved = slices.DeleteFunc(r.report.Moved, func(movedName string) bool { return movedName == name })
			r.unrecordedNames = append(r.unrecordedNames, name)
		default:
			failures = append(failures, fmt.Errorf("move %s to release %q: %w", name, r.release.Name, err))
		}
	}
	return errors.Join(failures...)
}
