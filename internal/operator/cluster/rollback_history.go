package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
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
	// MayPromote, if set, reports whether no archive node can backfill from holder before the change.
	MayPromote func(current inventory.Inventory, holder NodeStatus) bool
}

// ProtectHistory maintains one invariant: a node that may hold the only copy of an old block starts on a release that
// may prune it only as an archive node, which no release prunes. It promotes such holders if change.MayPromote holds
// for each. Otherwise it changes nothing, and its error matches inventory.ErrHistory.
func (n *Network) ProtectHistory(ctx context.Context, change ReleaseChange) error {
	holders, refusal := n.listSoleHolders(ctx, change)
	if len(holders) == 0 || change.MayPromote == nil {
		return refusal
	}
	current, err := n.GetInventory(ctx)
	if err != nil || slices.ContainsFunc(holders, func(holder NodeStatus) bool { return !change.MayPromote(current, holder) }) {
		return cmp.Or(err, refusal)
	}
	return n.assignArchiveRole(ctx, inventory.ListNames(holders))
}

// hashOwnBinary returns the SHA-256 of the running program.
var hashOwnBinary = sync.OnceValues(func() (chain.Hash, error) {
	executable, err := os.Executable()
	if err != nil {
		return chain.Hash{}, err
	}
	return host.HashFile(executable)
})

// mayPruneUnarchivedBlocks is false only on evidence. An agent of release 2 gives none but the SHA-256 of release.
func mayPruneUnarchivedBlocks(release host.Release) bool {
	if release.KeepsUnarchivedBlocks || release.PrunesUnarchivedBlocks {
		return release.PrunesUnarchivedBlocks
	}
	ownHash, err := hashOwnBinary()
	return err != nil || release.SHA256 != ownHash
}

// listSoleHolders returns the nodes without which the rest of change.Names can move, preferring earlier names, and
// the refusal for the first. It reads the disks, because the nodes may be unable to start.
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
		return isNamed[status.Name] && !status.Archive && !isUncontrolled(status) && (!isPruning(status) || change.RetentionBytes != 0) && mayPruneUnarchivedBlocks(target)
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
		case status.State == inventory.Active && status.Reserved == "" && (!status.DeletionAnnounced || isNamed[status.Name]):
			// Another command may be moving a reserved or announced node too, and counting the nodes of change.
			others = append(others, status)
		}
	}
	// The moved nodes are read first, so that the copies include the blocks that are accepted meanwhile.
	movedHeights := n.readDiskHeights(ctx, stored, moved, change.RetentionBytes)
	// In a stopped network, only the disks know of an archive node that was started by hand.
	knowsArchive := func(node NodeStatus) bool { return current.ContainsUndrained(movedHeights[node.Name].KnownArchives) }
	if len(moved) == 0 || !current.MayHaveArchive() && !slices.ContainsFunc(moved, knowsArchive) {
		return nil, context.Cause(ctx)
	}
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
	// An unreadable disk may hold any block, so only an archive node with the whole chain covers it.
	isChainArchived := slices.ContainsFunc(archives, func(status NodeStatus) bool {
		held := status.ListHeldHeights()
		return status.IsVotingAndServing() && len(held) == 1 && held[0].First <= 1
	})
	slices.SortFunc(moved, func(a, b NodeStatus) int {
		return slices.Index(change.Names, a.Name) - slices.Index(change.Names, b.Name)
	})
	for _, node := range moved {
		if cause := movedHeights[node.Name].Error; cause != "" && !isChainArchived {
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
			heights = host.DiskHeights{Stored: reported, Old: reported, KnownArchives: heights.KnownArchives}
		}
		heightsByName[node.Name] = heights
	}
	return heightsByName
}

// protectHistory calls ProtectHistory for the named nodes, unless the rollout is forced.
func (r *rollout) protectHistory(ctx context.Context, names []string) error {
	if r.Force {
		return nil
	}
	return r.network.ProtectHistory(ctx, ReleaseChange{
		Names: names, Release: r.Release, RetentionBytes: r.RetentionBytes,
		MayPromote: func(current inventory.Inventory, holder NodeStatus) bool {
			return r.mayResumeHaltedChain(current) || r.isRollback && holder.Health == client.HealthDiverged
		},
	})
}
