package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkReleaseKeepsHistory fails if release prunes regardless of the archive nodes, and one of nodes has old blocks
// that they lack. A retentionBytes of 0 keeps that of each node. It reads the disks, because the nodes may be
// stopped or unable to start.
func (n *Network) checkReleaseKeepsHistory(ctx context.Context, nodes []NodeStatus, release string, retentionBytes int64) error {
	_, descriptions, _, err := n.surveyReleases(ctx)
	moved := filterSlice(nodes, func(status NodeStatus) bool { return status.Release != release && !status.Archive })
	if target, _ := host.CheckRelease(descriptions, release); err != nil || target.KeepsUnarchivedBlocks || len(moved) == 0 {
		return err
	}
	stored, stateErr := n.readState()
	current, err := n.GetInventory(ctx)
	if err := errors.Join(stateErr, err); err != nil || !current.MayHaveArchive() {
		return err
	}
	archives := current.Filter(func(status NodeStatus) bool { return status.Archive && status.IsPresent() })
	controlled := filterSlice(slices.Concat(moved, archives), func(status NodeStatus) bool { return !isUncontrolled(status) })
	group, namesByHost := n.groupByHost(stored, mapSlice(controlled, func(status NodeStatus) Node { return status.Node }))
	// An older agent lacks the task, so a failure does not block the rollback of its nodes.
	heightsByHost, _ := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) (map[string]inventory.Heights, error) {
		return host.ListOldHeightsTask.Call(ctx, target, host.RetentionRequest{Names: namesByHost[address], RetentionBytes: retentionBytes})
	})
	var copies inventory.Copies
	for _, archive := range archives {
		copies.Archived = inventory.NewHeights(slices.Concat(copies.Archived, archive.ListHeldHeights(), heightsByHost[archive.Host][archive.Name]))
	}
	if slices.ContainsFunc(archives, func(status NodeStatus) bool { return status.HostUnreachable && status.Detail == nil }) {
		for _, status := range current.Filter(NodeStatus.HasHistoryReport) {
			copies.Archived = inventory.NewHeights(slices.Concat(copies.Archived, status.Detail.ArchivedRanges))
		}
	}
	for _, node := range moved {
		if err := copies.CheckCovers(node.Name, true, heightsByHost[node.Host][node.Name]); err != nil {
			return fmt.Errorf("%w, and release %s prunes blocks that no archive node has. Start the archive nodes, on either release, and let them backfill, "+
				"or give those blocks up with 'snownet restart --all --to-release %[2]s --force'", err, release)
		}
	}
	return context.Cause(ctx)
}
