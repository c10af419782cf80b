package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const (
	// defaultBatchShare leaves room for faults below the 20% that may be down without delaying transfers.
	defaultBatchShare = 0.1
	// maxUnverifiedShare bounds the nodes that run a new release before its digests have been checked.
	maxUnverifiedShare = 0.2
	// The wait for those checks ends after digestCheckTimeout, or after idleCheckDelay if the chain is
	// idle: it then grows by one empty block a second, and has no transfers to diverge on.
	digestCheckTimeout = 15 * time.Second
	idleCheckDelay     = 1500 * time.Millisecond
	// stallTimeout is how long a batch waits for stalled nodes, which an earlier batch may have revived.
	stallTimeout = 5 * time.Second
)

// ErrDiverged is the cause of the error for a rollout that stopped because a restarted node diverged.
var ErrDiverged = errors.New("the rollout stopped, because nodes diverged")

// RestartOptions describe a rolling restart, upgrade or rollback.
type RestartOptions struct {
	Selector Selector
	// Release, if set, is the release to restart into. Running nodes that have it are skipped.
	Release string
	// BatchSize is the number of nodes that are down at once. The default is 10% of the network.
	BatchSize int
	// Force skips every health check, and waits only for the nodes' APIs to answer.
	Force bool
	// Resync deletes each node's chain data, so that it joins again from a snapshot.
	Resync bool
}

// rollout is one call of Restart.
type rollout struct {
	RestartOptions
	network    *Network
	parameters chain.Parameters
	// watched lists the nodes whose divergence stops the rollout.
	watched []string
}

// Restart restarts the selected nodes in batches, and returns those that it restarted. Each batch
// begins when the network can spare it, and ends when its nodes vote and serve. Nodes that do not
// vote go first. If a restarted node diverges, the error matches ErrDiverged.
func (n *Network) Restart(ctx context.Context, options RestartOptions) (restarted []string, err error) {
	if options.BatchSize < 0 {
		return nil, newOptionError("batch size %d must be at least 1", options.BatchSize)
	}
	plan, err := n.planChange(ctx, options.Selector, classifyMember(options.classifyNode))
	if err != nil {
		return nil, err
	}
	if err := n.checkReleaseIsPresent(ctx, options.Release, plan.selected); err != nil {
		return nil, err
	}
	r := &rollout{RestartOptions: options, network: n, parameters: plan.parameters}
	activeCount := len(filterSlice(plan.statuses, func(status NodeStatus) bool { return status.State == Active }))
	batches, unreachable := r.planBatches(plan.statuses, buildSet(listNames(plan.selected)), activeCount)
	unverifiedCount := 0
	for index, batch := range batches {
		n.ReportProgress("restarting batch %d of %d: %s", index+1, len(batches), FormatNames(batch))
		done, err := r.restartBatch(ctx, batch)
		if restarted = append(restarted, done...); err != nil {
			return restarted, err
		}
		unverifiedCount += len(batch)
		isFirstOrLast := index == 0 || index == len(batches)-1
		if options.Release != "" && !options.Force && (isFirstOrLast || float64(unverifiedCount+len(batch)) > maxUnverifiedShare*float64(activeCount)) {
			if err := r.waitForDigestChecks(ctx, batch); err != nil {
				return restarted, err
			}
			unverifiedCount = 0
		}
	}
	if len(unreachable) > 0 {
		return restarted, fmt.Errorf("skipped %s:%s", FormatNodeCount(len(unreachable)), describeOutliers(unreachable))
	}
	if len(batches) == 0 && !options.Force {
		return restarted, r.waitUntilVoting(ctx, listNames(plan.selected))
	}
	return restarted, nil
}

func (o RestartOptions) classifyNode(status NodeStatus) applicability {
	if status.State == Draining {
		return inapplicable
	}
	return applyIf(o.Release != status.Release || o.Resync || status.PID == 0)
}

// planBatches returns the batches, and the selected nodes whose host does not answer.
func (r *rollout) planBatches(statuses []NodeStatus, isSelected map[string]bool, activeCount int) (batches [][]string, unreachable []NodeStatus) {
	var voters, archives, others []string
	for _, status := range statuses {
		needsRestart := isSelected[status.Name] && r.classifyNode(status) == applicable
		switch {
		case isSelected[status.Name] && status.HostUnreachable:
			unreachable = append(unreachable, status)
		case needsRestart && status.Archive && (status.IsCastingVotes() || r.Resync):
			archives = append(archives, status.Name)
		case needsRestart && status.IsCastingVotes():
			voters = append(voters, status.Name)
		case needsRestart:
			others = append(others, status.Name)
		case r.Release != "" && status.Release == r.Release:
			r.watched = append(r.watched, status.Name)
		}
	}
	batchSize := cmp.Or(r.BatchSize, max(1, int(defaultBatchShare*float64(activeCount))))
	// Nodes that do not vote cost nothing, and may be able to serve only together.
	if len(others) > 0 {
		batches = append(batches, others)
	}
	// Archive nodes go last, because their history is the hardest to replace, and resync one by one.
	archiveBatchSize := batchSize
	if r.Resync {
		archiveBatchSize = 1
	}
	return slices.AppendSeq(slices.AppendSeq(batches, slices.Chunk(voters, batchSize)), slices.Chunk(archives, archiveBatchSize)), unreachable
}

func (r *rollout) restartBatch(ctx context.Context, batch []string) ([]string, error) {
	if !r.Force {
		if err := r.waitUntilSafeToStop(ctx, batch); err != nil {
			return nil, err
		}
	}
	restarted, err := r.network.restartNodes(ctx, batch, r.Release, r.Resync)
	r.watched = append(r.watched, restarted...)
	switch {
	case err != nil:
		return restarted, err
	case r.Force:
		return restarted, r.network.waitForEach(ctx, "start", batch, func(status NodeStatus) bool { return status.Detail != nil })
	}
	return restarted, r.waitUntilVoting(ctx, batch)
}

// waitUntilVoting is Network.waitUntilVoting, with ErrDiverged for a node that diverges.
func (r *rollout) waitUntilVoting(ctx context.Context, names []string) error {
	err := r.network.waitUntilVoting(ctx, names)
	if err != nil {
		statuses, _ := r.network.collectStatuses(ctx, nil, decisionLimits)
		return cmp.Or(r.checkDivergence(statuses), err)
	}
	return nil
}

// waitUntilSafeToStop waits for nodes that are catching up or unreachable, if the batch cannot be
// spared without them. It fails if no such node is left.
func (r *rollout) waitUntilSafeToStop(ctx context.Context, batch []string) error {
	startedAt := time.Now()
	return r.network.waitUntil(ctx, "recover before the next batch", nil, func(statuses []NodeStatus) ([]NodeStatus, error) {
		if err := r.checkDivergence(statuses); err != nil {
			return nil, err
		}
		refusal := r.checkSafeToStop(statuses, batch)
		recovering := filterSlice(statuses, func(status NodeStatus) bool {
			return status.State == Active && !status.IsVoter() && !hasFailed(status) && !status.Paused &&
				!status.HostUnreachable && (status.Health != client.HealthStalled || time.Since(startedAt) < stallTimeout)
		})
		if refusal == nil || len(recovering) == 0 {
			return nil, refusal
		}
		return recovering, nil
	})
}

func (r *rollout) checkSafeToStop(statuses []NodeStatus, batch []string) error {
	isInBatch := buildSet(batch)
	leaving := filterSlice(statuses, func(status NodeStatus) bool { return isInBatch[status.Name] })
	staying := filterSlice(statuses, func(status NodeStatus) bool { return !isInBatch[status.Name] && status.IsVoter() })
	rosterSize := buildReport(statuses).RosterSize
	// A roster of one or two has no quorum without any of its nodes. It stalls during a restart.
	isUnavoidable := len(batch) == 1 && len(staying)+1 >= rosterSize
	isHarmless := !r.Resync && (isUnavoidable || !slices.ContainsFunc(leaving, NodeStatus.IsCastingVotes))
	if !isHarmless && !isQuorum(len(staying), rosterSize, r.parameters.Theta) {
		return fmt.Errorf("%w: without %s, %d of %d validators would vote, and more than %.0f%% must. Start the others, lower --batch, or pass --force%s",
			ErrQuorum, FormatNames(batch), len(staying), rosterSize, 100*r.parameters.Theta, describeOutliers(statuses))
	}
	archives := filterSlice(leaving, func(status NodeStatus) bool { return status.Archive })
	if r.Resync && len(archives) > 0 && !holdsHistoryOf(staying, archives) {
		return fmt.Errorf("no other node is known to hold the history of the archive node %s: run 'snownet add --archive' first, or pass --force",
			FormatNames(listNames(archives)))
	}
	return nil
}

// waitForDigestChecks waits until batch has checked the digests of blocks that it executed itself.
// A block carries the digest of Depth blocks earlier, so a ledger bug shows no sooner.
func (r *rollout) waitForDigestChecks(ctx context.Context, batch []string) error {
	startedAt, startHeight := time.Now(), uint64(0)
	return r.network.waitUntil(ctx, "check their execution digests", r.watched, func(statuses []NodeStatus) ([]NodeStatus, error) {
		height, elapsed := buildReport(statuses).AcceptedHeight, time.Since(startedAt)
		startHeight = cmp.Or(startHeight, height)
		isIdle := elapsed >= idleCheckDelay && height <= startHeight+uint64(elapsed.Seconds())+1
		awaited := filterSlice(statuses, func(status NodeStatus) bool {
			return slices.Contains(batch, status.Name) && status.AcceptedHeight < startHeight+r.parameters.Depth+2 && !isIdle && elapsed < digestCheckTimeout
		})
		return awaited, r.checkDivergence(statuses)
	})
}

func (r *rollout) checkDivergence(statuses []NodeStatus) error {
	isWatched := buildSet(r.watched)
	diverged := filterSlice(statuses, func(status NodeStatus) bool { return isWatched[status.Name] && status.Health == client.HealthDiverged })
	if len(diverged) == 0 {
		return nil
	}
	return fmt.Errorf("%w on release %s. Roll back with 'snownet restart --release %[2]s --to-release PREVIOUS --resync'%s",
		ErrDiverged, diverged[0].Release, describeOutliers(diverged))
}
