package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// A check needs only one more block once it has lasted digestCheckTimeout, or idleCheckDelay if the
	// chain is idle: it then grows by one empty block a second, and has no transfers to diverge on.
	digestCheckTimeout = 15 * time.Second
	idleCheckDelay     = 1500 * time.Millisecond
	// A node has checked a digest of its own once it has accepted Depth+digestDelayMargin blocks.
	digestDelayMargin = 2
	// newBlockTimeout fails a check in which no awaited node has accepted a block for that long.
	newBlockTimeout = 30 * time.Second
)

// waitForDigestChecks waits until the named nodes have checked the digests of blocks that they executed
// themselves. A block carries the digest of Depth blocks earlier, so a ledger bug shows no sooner.
func (r *rollout) waitForDigestChecks(ctx context.Context, names []string) error {
	genesis, err := r.network.GetGenesis()
	if err != nil {
		return err
	}
	return r.waitForBlocks(ctx, names, genesis.Parameters.Depth+digestDelayMargin)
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
	_, err := r.waitWhileAgreeing(ctx, "accept new blocks on release "+r.Release, names, func(current inventory.Inventory, nodes []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		height, _ := current.GetHead()
		switch elapsed := time.Since(startedAt); {
		case height == 0 || height < startHeight: // The most advanced nodes have not answered.
		case startHeight == 0:
			startHeight, targetHeight = height, height+blockCount
		case elapsed >= digestCheckTimeout || elapsed >= idleCheckDelay && height <= startHeight+uint64(elapsed.Seconds())+1:
			targetHeight = min(targetHeight, height+1)
		}
		hasPassed := func(status inventory.NodeStatus) bool {
			return status.Release == r.Release && status.IsCastingVotes() && targetHeight > 0 && status.AcceptedHeight >= targetHeight
		}
		r.HasEvidence = slices.ContainsFunc(current.Nodes, hasPassed)
		awaited := collections.Filter(nodes, func(status inventory.NodeStatus) bool {
			return !hasPassed(status) && (!r.HasEvidence || !plan.HasInjectedFault(status))
		})
		if failed := collections.Filter(awaited, func(status inventory.NodeStatus) bool {
			return plan.HasFailed(status) && !plan.HasInjectedFault(status) && !status.DeletionAnnounced
		}); len(failed) > 0 {
			return nil, fmt.Errorf("%w: %w", plan.ErrNoProgress, observe.NewNodeFailure("run release "+r.Release, failed))
		}
		if r.HasEvidence && r.AllowsOverlap(r.downLimit) && len(awaited) <= len(names)/10 {
			return nil, nil // A few of many nodes always lag.
		}
		// Another command's fault or restart can stall the chain until it ends.
		hasReservations := plan.CheckUnreserved(current.Nodes) != nil
		for _, status := range awaited {
			if status.AcceptedHeight > heights[status.Name] || hasReservations {
				heights[status.Name], advancedAt = status.AcceptedHeight, time.Now()
			}
		}
		if timeout := min(newBlockTimeout, r.network.ProgressTimeout); len(awaited) > 0 && time.Since(advancedAt) >= timeout {
			return nil, fmt.Errorf("%w: none for %s. If release %s is the cause, roll back with 'snownet restart --release %[3]s --to-release PREVIOUS'%s",
				plan.ErrNoProgress, timeout, r.Release, inventory.DescribeOutliers(awaited))
		}
		return awaited, nil
	})
	return err
}

// waitWhileAgreeing polls the network until check returns no nodes, or it or CheckAgreement fails. check
// also gets those named nodes that are active on the release. isHalted means that the wait ended early,
// because a rollback must move more nodes first.
func (r *rollout) waitWhileAgreeing(ctx context.Context, goal string, names []string, check func(inventory.Inventory, []inventory.NodeStatus) ([]inventory.NodeStatus, error)) (isHalted bool, err error) {
	isNamed := collections.BuildSet(names)
	err = r.network.WaitUntilViewed(ctx, goal, names, &r.lastView, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		isHalted = r.IsRollback && observed.IsHaltedByDisagreement() && slices.ContainsFunc(observed.Nodes, r.IsPending)
		if err := r.CheckAgreement(observed.Inventory); err != nil || isHalted {
			return nil, err
		}
		return check(observed.Inventory, observed.Filter(func(status inventory.NodeStatus) bool {
			return isNamed[status.Name] && status.State == inventory.Active && cmp.Or(status.Release, r.Release) == r.Release
		}))
	})
	return isHalted, err
}
