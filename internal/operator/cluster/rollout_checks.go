package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	// A check needs only one more block once it has lasted digestCheckTimeout, or idleCheckDelay if the
	// chain is idle: it then grows by one empty block a second, and has no transfers to diverge on.
	digestCheckTimeout = 15 * time.Second
	idleCheckDelay     = 1500 * time.Millisecond
	// newBlockTimeout fails a check in which no awaited node has accepted a block for that long.
	newBlockTimeout = 30 * time.Second
)

// listUnprovenNodes returns the nodes that must accept new blocks before batch may stop. An earlier
// command may have moved them to the release, and failed its check.
func (r *rollout) listUnprovenNodes(current inventory.Inventory, batch []string) []string {
	stopsVoter := slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return status.IsCastingVotes() && slices.Contains(batch, status.Name) })
	if r.Release == "" || r.Force || r.isRollback || r.hasEvidence || !stopsVoter {
		return nil
	}
	return inventory.ListNames(current.Filter(func(status NodeStatus) bool {
		return status.Release == r.Release && status.State == inventory.Active && !hasInjectedFault(status)
	}))
}

// hasInjectedFault reports whether the node is out of service for a cause other than its release.
func hasInjectedFault(status NodeStatus) bool {
	return status.Paused || status.HasNetworkFault() || status.HostUnreachable || status.StopCause == inventory.StoppedByOperator
}

// waitForDigestChecks waits until the named nodes have checked the digests of blocks that they executed
// themselves. A block carries the digest of Depth blocks earlier, so a ledger bug shows no sooner.
func (r *rollout) waitForDigestChecks(ctx context.Context, names []string) error {
	genesis, err := r.network.GetGenesis()
	if err != nil {
		return err
	}
	return r.waitForBlocks(ctx, names, genesis.Parameters.Depth+2)
}

// waitForBlocks waits until the named nodes vote and have accepted blockCount more blocks, or fewer on a
// slow chain. It always ends on a new block, because nodes report a stall only after some seconds.
// Nodes with an injected fault are left out, if another node on the release passes.
func (r *rollout) waitForBlocks(ctx context.Context, names []string, blockCount uint64) error {
	if r.Release == "" || r.Force || len(names) == 0 {
		return nil
	}
	var startHeight, targetHeight uint64
	startedAt, advancedAt, heights := time.Now(), time.Now(), map[string]uint64{}
	_, err := r.waitWhileAgreeing(ctx, "accept new blocks on release "+r.Release, names, func(current inventory.Inventory, nodes []NodeStatus) ([]NodeStatus, error) {
		height, _ := current.GetHead()
		switch elapsed := time.Since(startedAt); {
		case height == 0 || height < startHeight: // The most advanced nodes have not answered.
		case startHeight == 0:
			startHeight, targetHeight = height, height+blockCount
		case elapsed >= digestCheckTimeout || elapsed >= idleCheckDelay && height <= startHeight+uint64(elapsed.Seconds())+1:
			targetHeight = min(targetHeight, height+1)
		}
		hasPassed := func(status NodeStatus) bool {
			return status.Release == r.Release && status.IsCastingVotes() && targetHeight > 0 && status.AcceptedHeight >= targetHeight
		}
		r.hasEvidence = slices.ContainsFunc(current.Nodes, hasPassed)
		awaited := filterSlice(nodes, func(status NodeStatus) bool {
			return !hasPassed(status) && (!r.hasEvidence || !hasInjectedFault(status))
		})
		if failed := filterSlice(awaited, func(status NodeStatus) bool {
			return hasFailed(status) && !hasInjectedFault(status) && !status.DeletionAnnounced
		}); len(failed) > 0 {
			return nil, fmt.Errorf("%w: %w", ErrNoProgress, newNodeFailure("run release "+r.Release, failed))
		}
		// Another command's fault or restart can stall the chain until it ends.
		hasReservations := checkUnreserved(current.Nodes) != nil
		for _, status := range awaited {
			if status.AcceptedHeight > heights[status.Name] || hasReservations {
				heights[status.Name], advancedAt = status.AcceptedHeight, time.Now()
			}
		}
		if timeout := min(newBlockTimeout, r.network.progressTimeout); len(awaited) > 0 && time.Since(advancedAt) >= timeout {
			return nil, fmt.Errorf("%w: none for %s. If release %s is the cause, roll back with 'snownet restart --release %[3]s --to-release PREVIOUS'%s",
				ErrNoProgress, timeout, r.Release, describeOutliers(awaited))
		}
		return awaited, nil
	})
	return err
}

// waitWhileAgreeing polls the network until check returns no nodes, or it or checkAgreement fails. check
// also gets those named nodes that are active on the release. isHalted means that the wait ended early,
// because a rollback must move more nodes first.
func (r *rollout) waitWhileAgreeing(ctx context.Context, goal string, names []string, check func(inventory.Inventory, []NodeStatus) ([]NodeStatus, error)) (isHalted bool, err error) {
	isNamed := buildSet(names)
	err = r.network.waitUntilObserved(ctx, goal, nil, r.network.progressTimeout, func(observed observation) ([]NodeStatus, error) {
		isHalted = r.isRollback && observed.IsHaltedByDisagreement() && slices.ContainsFunc(observed.Nodes, r.isPending)
		if err := r.checkAgreement(observed.Inventory); err != nil || isHalted {
			return nil, err
		}
		return check(observed.Inventory, observed.Filter(func(status NodeStatus) bool {
			return isNamed[status.Name] && status.State == inventory.Active && cmp.Or(status.Release, r.Release) == r.Release
		}))
	})
	return isHalted, err
}

// checkAgreement is checkDivergence. Unless the rollout is a rollback, it also fails if its release
// disagrees with another, proposes blocks that another rejects, or has outvoted nodes that it would go on to move.
func (r *rollout) checkAgreement(current inventory.Inventory) error {
	if err := r.checkDivergence(current.Nodes); err != nil || r.Release == "" || r.isRollback {
		return err
	}
	upgraded := filterByRelease(current.Nodes, r.Release)
	if current.IsHaltedByDisagreement() || slices.ContainsFunc(upgraded, hasDisagreement) {
		return newDisagreementError(current, r.Release)
	}
	if err := r.checkProposals(current); err != nil {
		return err
	}
	outvoted := current.Filter(func(status NodeStatus) bool {
		return r.includesJoiners && status.Health == client.HealthDiverged && status.Release != r.Release && r.isPending(status)
	})
	if _, rosterSize := current.GetHead(); len(outvoted) > 0 && current.IsQuorum(len(filterSlice(upgraded, NodeStatus.IsPresent)), rosterSize) {
		return fmt.Errorf("%w from a quorum on release %s, which may be the faulty one. If it is correct, restart them by name%s", ErrDiverged, r.Release, describeOutliers(outvoted))
	}
	return nil
}

// checkDivergence fails if a node has diverged that the rollout has restarted. Unless it is a rollback,
// which nothing else could replace, it also fails for one that runs its release and is not pending.
func (r *rollout) checkDivergence(statuses []NodeStatus) error {
	diverged := filterSlice(statuses, func(status NodeStatus) bool {
		isWatched := r.isDone[status.Name] || r.Release != "" && !r.isRollback && status.Release == r.Release && !r.isPending(status)
		return isWatched && status.Health == client.HealthDiverged
	})
	if len(diverged) == 0 {
		return nil
	}
	return fmt.Errorf("%w on release %s. Roll back with 'snownet restart --release %[2]s --to-release PREVIOUS'%s",
		ErrDiverged, diverged[0].Release, describeOutliers(diverged))
}
