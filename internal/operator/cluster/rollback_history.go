package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// ReleaseChange describes nodes that are about to start on another release.
type ReleaseChange struct {
	Names   []string
	Release string
	// RetentionBytes, if set, replaces the retention of those nodes.
	RetentionBytes int64
	// LostNames are the nodes whose blocks count neither as copies nor as a loss.
	LostNames []string
}

// CheckReleaseKeepsHistory returns an error that matches inventory.ErrHistory if change.Release prunes regardless of
// the archive nodes, and may delete the only copy of a block. It reads the disks, because the nodes may be unable to start.
func (n *Network) CheckReleaseKeepsHistory(ctx context.Context, change ReleaseChange) error {
	_, err := n.listSoleHolders(ctx, change)
	return err
}

// listSoleHolders is CheckReleaseKeepsHistory. It also returns the nodes without which the rest of change.Names can move.
func (n *Network) listSoleHolders(ctx context.Context, change ReleaseChange) (holders []NodeStatus, refusal error) {
	if change.Release == "" && change.RetentionBytes == 0 || len(change.Names) == 0 {
		return nil, nil
	}
	_, descriptions, nodes, err := n.surveyReleases(ctx)
	isPruning := func(status NodeStatus) bool {
		release, _ := descriptions[status.Host].FindRelease(status.Release)
		return release.PrunesUnarchivedBlocks || status.Release == change.Release
	}
	isNamed := buildSet(change.Names)
	willPrune := func(status NodeStatus) bool {
		target, _ := descriptions[status.Host].FindRelease(cmp.Or(change.Release, status.Release))
		return isNamed[status.Name] && !status.Archive && !isUncontrolled(status) && !target.KeepsUnarchivedBlocks && (!isPruning(status) || change.RetentionBytes != 0)
	}
	if err != nil || !slices.ContainsFunc(nodes, willPrune) {
		return nil, err
	}
	stored, stateErr := n.readState()
	current, err := n.GetInventory(ctx)
	if err := errors.Join(stateErr, err); err != nil {
		return nil, err
	}
	var moved, archives, others []NodeStatus
	for _, status := range current.Filter(NodeStatus.IsPresent) {
		switch {
		case slices.Contains(change.LostNames, status.Name):
		case willPrune(status):
			moved = append(moved, status)
		case status.Health == client.HealthDiverged:
		case status.Archive:
			archives = append(archives, status)
		case status.State == inventory.Active && status.Reserved != inventory.IntentDelete && !status.DeletionAnnounced:
			others = append(others, status)
		}
	}
	if len(moved) == 0 || !current.MayHaveArchive() {
		return nil, nil
	}

	// The moved nodes are read first, so that the copies include the blocks that are accepted meanwhile.
	movedHeights := n.readDiskHeights(ctx, stored, moved, change.RetentionBytes)
	var copies inventory.Copies
	addCopies := func(heights inventory.Heights) {
		copies.Held = inventory.NewHeights(slices.Concat(copies.Held, heights))
	}
	addCopies(current.ListCopies(change.LostNames).Archived)
	for _, heights := range n.readDiskHeights(ctx, stored, archives, 0) {
		addCopies(heights.Stored)
	}
	if slices.ContainsFunc(archives, func(status NodeStatus) bool { return status.HostUnreachable && status.Detail == nil }) {
		for _, status := range current.Filter(NodeStatus.IsCastingVotes) {
			addCopies(status.Detail.ArchivedRanges)
		}
	}
	checkCopies := func(node NodeStatus) error { return copies.CheckCovers(node.Name, false, movedHeights[node.Name].Old) }
	if slices.ContainsFunc(moved, func(node NodeStatus) bool { return checkCopies(node) != nil }) {
		otherHeights := n.readDiskHeights(ctx, stored, others, 0)
		for _, node := range others {
			if isPruning(node) {
				addCopies(otherHeights[node.Name].Retained)
			} else {
				addCopies(otherHeights[node.Name].Stored)
			}
		}
	}
	for _, node := range moved {
		if cause := movedHeights[node.Name].Error; cause != "" {
			err = fmt.Errorf("%w: the history of %s cannot be read (%s). Repair its disk, upgrade its agent, or leave it out", inventory.ErrHistory, node.Name, cause)
		} else if err = checkCopies(node); err != nil {
			err = fmt.Errorf("%w. Start the archive nodes, and let them backfill before %s restarts", err, node.Name)
		} else {
			continue
		}
		refusal = cmp.Or(refusal, fmt.Errorf("%w. Release %s prunes blocks that no archive node has; 'snownet restart --all --to-release %[2]s --force' gives them up", err, cmp.Or(change.Release, node.Release)))
		holders = append(holders, node)
		addCopies(movedHeights[node.Name].Stored)
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return holders, refusal
}

// readDiskHeights returns an entry for each of nodes. If a disk cannot be read, all heights that its node reports count as old.
func (n *Network) readDiskHeights(ctx context.Context, stored *state, nodes []NodeStatus, retentionBytes int64) map[string]host.DiskHeights {
	controlled := filterSlice(nodes, func(status NodeStatus) bool { return !isUncontrolled(status) })
	group, namesByHost := n.groupByHost(stored, mapSlice(controlled, func(status NodeStatus) Node { return status.Node }))
	heightsByHost, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) (map[string]host.DiskHeights, error) {
		return host.ListOldHeightsTask.Call(ctx, target, host.RetentionRequest{Names: namesByHost[address], RetentionBytes: retentionBytes})
	})
	heightsByName := map[string]host.DiskHeights{}
	for _, node := range nodes {
		heights := heightsByHost[node.Host][node.Name]
		if err := failures[node.Host]; err != nil {
			heights.Error = err.Error()
		}
		if reported := node.ListHeldHeights(); len(heights.Stored) == 0 && len(reported) > 0 {
			heights = host.DiskHeights{Stored: reported, Old: reported}
		}
		heightsByName[node.Name] = heights
	}
	return heightsByName
}

// protectHistory is CheckReleaseKeepsHistory. But no archive node backfills from a diverged node or while the chain
// is halted, so a rollback then promotes the nodes that have the only copies. No release prunes an archive node.
func (r *rollout) protectHistory(ctx context.Context, names []string) error {
	if r.Force {
		return nil
	}
	holders, refusal := r.network.listSoleHolders(ctx, ReleaseChange{Names: names, Release: r.Release, RetentionBytes: r.RetentionBytes})
	if len(holders) == 0 || !r.isRollback {
		return refusal
	}
	current, err := r.network.GetInventory(ctx)
	if err != nil {
		return err
	}
	if !r.mayResumeHaltedChain(current) && slices.ContainsFunc(holders, func(status NodeStatus) bool { return status.Health != client.HealthDiverged }) {
		return refusal
	}
	return r.network.assignArchiveRole(ctx, inventory.ListNames(holders))
}
