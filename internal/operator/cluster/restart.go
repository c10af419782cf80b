package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// defaultBatchShare leaves room for faults below the 20% that may be down without delaying transfers.
	defaultBatchShare = 0.1
	// maxUnverifiedShare bounds the nodes that run a new release before its digests have been checked.
	maxUnverifiedShare = 0.2
)

// The causes of the errors for a rollout that has stopped.
var (
	ErrDiverged     = errors.New("the rollout stopped, because nodes diverged")
	ErrDisagreement = errors.New("the rollout stopped, because the releases disagree")
	ErrNoProgress   = errors.New("the rollout stopped, because its nodes accept no new blocks")
)

// forcedCatchUpTimeout covers the start of a node that has missed a few blocks.
const forcedCatchUpTimeout = 3 * time.Second

// RestartOptions describe a rolling restart, upgrade or rollback.
type RestartOptions struct {
	Selector Selector
	// Release, if set, is the release to restart into. Running nodes that have it are skipped.
	Release string
	// RetentionBytes, if set, is the size of the history that the nodes keep from now on.
	RetentionBytes int64
	// BatchSize is the number of nodes that are down at once. The default is 10% of the network.
	BatchSize int
	// Force skips every health check, and between batches waits only for the nodes' APIs to answer.
	Force bool
	// Resync deletes each node's chain data, so that it joins again from a snapshot.
	Resync bool
}

// rollout is one call of Restart.
type rollout struct {
	RestartOptions
	network *Network
	// isSelected holds the nodes that the selector chose at the beginning, and isDone those that have been restarted.
	isSelected, isDone map[string]bool
	// includesJoiners is set if the nodes that join meanwhile must get Release too.
	includesJoiners bool
	// isRollback is set if a quorum ran Release before the releases of the selected nodes.
	isRollback bool
	// hasEvidence is set once nodes on Release have been seen to accept new blocks.
	hasEvidence bool
	// movedAtHeights has the accepted height at which the rollout chose each node that had another release.
	movedAtHeights map[string]uint64
}

// Restart restarts the selected nodes in batches, and returns those that it restarted. Each batch
// begins when the network can spare it, and ends when its nodes vote and serve. Nodes that do not
// vote go first. With a release, each batch must also accept new blocks, or the error matches
// ErrDiverged, ErrDisagreement or ErrNoProgress. Only a rollback continues through a disagreement.
//
// While it moves the whole network to a release, or all nodes off one, new nodes get the release too,
// and it ends only when no member is left behind.
func (n *Network) Restart(ctx context.Context, options RestartOptions) (restarted []string, err error) {
	if options.BatchSize < 0 {
		return nil, newOptionError("batch size %d must be at least 1", options.BatchSize)
	}
	if options.RetentionBytes != 0 && options.RetentionBytes < nodeconfig.MinRetentionBytes {
		return nil, newOptionError("retention of %d bytes must be at least %d", options.RetentionBytes, nodeconfig.MinRetentionBytes)
	}
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	selected, err := n.resolveSelector(ctx, options.Selector, classifyMember(options.classifyNode))
	if err != nil {
		return nil, err
	}
	if err := n.checkReleaseIsPresent(ctx, options.Release, selected); err != nil {
		return nil, err
	}
	if err := n.checkReleaseBindings(ctx, selected, options.Release); err != nil {
		return nil, err
	}
	r := &rollout{
		RestartOptions: options, network: n, isSelected: buildSet(inventory.ListNames(selected)), isDone: map[string]bool{}, movedAtHeights: map[string]uint64{},
		includesJoiners: options.Release != "" && options.Selector.isNetworkWide(),
	}
	if r.isRollback, err = n.classifyReleaseChange(ctx, selected, options.Release); err != nil {
		return nil, err
	}
	if err := r.checkEarlierRejection(); err != nil {
		return nil, err
	}
	if r.Release != "" && !r.Force && !r.isRollback {
		if err := n.checkStoppedNodesAgree(ctx, selected, r.Release); err != nil {
			return nil, err
		}
	}
	if err := r.announceSettings(ctx); err != nil {
		return nil, err
	}
	if restarted, err = r.restartBatches(ctx); err != nil {
		return restarted, r.recordRejection(ctx, err)
	}
	return restarted, r.checkCompletion(ctx)
}

func (o RestartOptions) classifyNode(status NodeStatus) applicability {
	switch {
	case status.MissedDrain:
		return inapplicable
	case status.State == inventory.Draining && o.needsRestart(status):
		// Such a node restarts if it is named or matched, but a draw takes another.
		return uncertain
	}
	return applyIf(o.needsRestart(status))
}

func (o RestartOptions) needsRestart(status NodeStatus) bool {
	return o.Release != status.Release || o.Resync || o.RetentionBytes != 0 || status.PID == 0 && status.Reserved == ""
}

// announceSettings makes the nodes that are added from now on get the rollout's release and retention.
func (r *rollout) announceSettings(ctx context.Context) error {
	if r.includesJoiners {
		err := r.network.updateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
			if rival := table.FindCommand(func(other *reservation.Command) bool { return cmp.Or(other.RolloutRelease, r.Release) != r.Release }); rival != nil {
				return fmt.Errorf("%s is moving the network to release %s: wait for it, or interrupt it", rival.Description, rival.RolloutRelease)
			}
			self.RolloutRelease = r.Release
			return nil
		})
		if err != nil {
			return err
		}
	}
	if r.RetentionBytes == 0 || !r.Selector.isNetworkWide() || r.Selector.Release != "" {
		return nil
	}
	return r.network.setDefaultRetention(ctx, r.RetentionBytes)
}

// isPending reports whether the rollout has yet to restart the node, or to see it leave.
func (r *rollout) isPending(status NodeStatus) bool {
	switch {
	case !status.IsPresent() || status.Unmanaged || status.MissedDrain || status.Release == "" && !r.isSelected[status.Name]:
		return false
	case r.includesJoiners && status.Release != "" && status.Release != r.Release && r.Selector.matchesFilters(status):
		return true
	}
	return r.isSelected[status.Name] && !r.isDone[status.Name] && r.needsRestart(status)
}

func (r *rollout) restartBatches(ctx context.Context) (restarted []string, err error) {
	kind := reservation.Stop
	if r.Resync {
		kind = reservation.Delete
	}
	var unverified []string
	for {
		if err := r.waitForJoins(ctx); err != nil {
			return restarted, err
		}
		var pendingCount, nodeCount int
		var unproven []string
		batch, err := r.network.reserveNodes(ctx, kind, func(current inventory.Inventory) ([]string, error) {
			pendingCount, nodeCount = len(current.Filter(r.isPending)), len(current.Filter(NodeStatus.IsPresent))
			batch, err := r.chooseBatch(current)
			if unproven = r.listUnprovenNodes(current, batch); len(unproven) > 0 {
				return nil, err
			}
			for _, status := range current.Filter(func(status NodeStatus) bool {
				return status.Release != r.Release && slices.Contains(batch, status.Name)
			}) {
				r.movedAtHeights[status.Name], _ = current.GetHead()
			}
			return batch, err
		})
		if err != nil {
			return restarted, r.explainRefusal(ctx, err)
		} else if len(unproven) > 0 {
			if err := r.waitForDigestChecks(ctx, unproven); err != nil {
				return restarted, err
			}
			continue
		} else if len(batch) == 0 {
			return restarted, r.waitForDigestChecks(ctx, unverified)
		}
		r.network.ReportProgress("restarting %s; %d left", inventory.FormatNames(batch), pendingCount-len(batch))
		done, err := r.restartBatch(ctx, batch)
		r.network.releaseNodes(ctx, batch, kind)
		if restarted = appendAllUnique(restarted, done); isPolicyRefusal(err) {
			// Another command has changed a node since the decision, which is therefore made again.
			clock.Sleep(ctx, rand.N(maxRetryDelay))
			continue
		} else if err != nil {
			return restarted, err
		}
		if unverified = append(unverified, done...); len(restarted) == len(done) || float64(len(unverified)+len(batch)) > maxUnverifiedShare*float64(nodeCount) {
			if err := r.waitForDigestChecks(ctx, unverified); err != nil {
				return restarted, err
			}
			unverified = nil
		} else if err := r.waitForBlocks(ctx, done, 1); err != nil {
			return restarted, err
		}
	}
}

// waitForJoins waits until the nodes that other commands are creating on another release are in the inventory.
func (r *rollout) waitForJoins(ctx context.Context) error {
	if !r.includesJoiners {
		return nil
	}
	return r.network.runExclusively(ctx, nil, func(table *reservation.Table, _ *reservation.Command) *reservation.Command {
		return table.FindCommand(func(other *reservation.Command) bool { return cmp.Or(other.JoinRelease, r.Release) != r.Release })
	}, func() error { return nil })
}

// chooseBatch is the rollout's decision. It returns no nodes when none is pending on a host that answers.
func (r *rollout) chooseBatch(current inventory.Inventory) ([]string, error) {
	pending := current.Filter(func(status NodeStatus) bool { return r.isPending(status) && !status.HostUnreachable })
	batch := filterSlice(pending, func(status NodeStatus) bool { return status.Reserved == "" || r.Force })
	if err := r.checkAgreement(current); err != nil && !r.Force {
		return nil, err
	} else if len(batch) == 0 {
		return nil, checkUnreserved(pending)
	}
	// Nodes that do not vote cost nothing, and may be able to serve only together. Archive nodes go
	// last, because their history is the hardest to replace.
	const idleRank, voterRank, archiveRank = 0, 1, 2
	isHalted := r.mayResumeHaltedChain(current)
	rankNode := func(status NodeStatus) int {
		if isNeeded := status.IsCastingVotes() && !isHalted; status.Archive && (isNeeded || r.Resync) {
			return archiveRank
		} else if isNeeded {
			return voterRank
		}
		return idleRank
	}
	rank := slices.Min(mapSlice(batch, rankNode))
	names := inventory.ListNames(filterSlice(batch, func(status NodeStatus) bool { return rankNode(status) == rank }))
	batchSize := cmp.Or(r.BatchSize, max(1, int(defaultBatchShare*float64(len(current.Filter(NodeStatus.IsPresent))))))
	switch {
	case rank == idleRank:
		batchSize = len(names)
	case rank == archiveRank && r.Resync:
		batchSize = 1
	case rank == archiveRank && !r.Force:
		archiveCount := len(current.Filter(func(status NodeStatus) bool { return status.Archive && status.IsServing() }))
		batchSize = min(batchSize, max(1, archiveCount/2))
	}
	switch names = names[:min(len(names), batchSize)]; {
	case r.Force:
		return names, nil
	case r.Resync:
		return names, current.CanDelete(names)
	}
	return names, r.checkStop(current, names)
}

// checkStop is Inventory.CanStop, but a rollback may stop any node of a network that it may resume.
func (r *rollout) checkStop(current inventory.Inventory, names []string) error {
	if r.mayResumeHaltedChain(current) {
		return nil
	}
	return current.CanStop(names)
}

// explainRefusal adds the operator's next step to a refusal of the policy.
func (r *rollout) explainRefusal(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, inventory.ErrQuorum):
		statuses, _ := r.network.collectStatuses(ctx, nil, reportLimits)
		return fmt.Errorf("%w. Start the others, or lower --batch%s", err, describeOutliers(statuses))
	case errors.Is(err, inventory.ErrHistory):
		return fmt.Errorf("%w. Run 'snownet add --archive' first, while that node runs", err)
	}
	return err
}

func (r *rollout) restartBatch(ctx context.Context, batch []string) (restarted []string, err error) {
	if err := r.network.setRetention(ctx, batch, r.RetentionBytes); err != nil {
		return nil, err
	}
	resync, err := r.planResync(ctx, batch)
	if err != nil {
		return nil, err
	}
	restart := func(ctx context.Context) (err error) {
		restarted, err = r.network.restartNodes(ctx, host.ActionRequest{Names: batch, Release: r.Release}, resync)
		return err
	}
	switch {
	case r.Force:
		err = restart(ctx)
	case r.Resync:
		err = r.network.runAnnouncedResync(ctx, batch, restart)
	default:
		err = r.network.runAnnouncedStop(ctx, batch, func(current inventory.Inventory, names []string) error {
			return cmp.Or(r.checkAgreement(current), r.checkStop(current, names))
		}, restart)
	}
	for _, name := range restarted {
		r.isDone[name] = true
	}
	switch {
	case err != nil:
		return restarted, err
	case r.Force:
		return restarted, r.network.waitForEach(ctx, "start", batch, func(status NodeStatus) bool { return status.Detail != nil || !status.IsPresent() })
	}
	return restarted, r.waitUntilVoting(ctx, batch)
}

// waitUntilVoting is Network.waitUntilVoting, with the errors of checkAgreement. It ends early if a
// rollback must move more nodes before any can serve.
func (r *rollout) waitUntilVoting(ctx context.Context, names []string) error {
	if r.Release != "" {
		isHalted, err := r.waitWhileAgreeing(ctx, "vote and serve", names, func(_ inventory.Inventory, nodes []NodeStatus) ([]NodeStatus, error) {
			return filterSlice(nodes, func(status NodeStatus) bool {
				return !status.IsVotingAndServing() && !hasFailed(status) && !status.HostUnreachable
			}), nil
		})
		if isHalted || err != nil {
			return err
		}
	}
	err := r.network.waitUntilVoting(ctx, names)
	if err != nil {
		statuses, _ := r.network.collectStatuses(ctx, nil, decisionLimits)
		return cmp.Or(r.checkDivergence(statuses), err)
	}
	return nil
}

// checkCompletion fails if a node is left that the rollout could not restart. If it restarted none,
// an earlier call may have been interrupted, so it waits for the selected nodes to vote.
func (r *rollout) checkCompletion(ctx context.Context) error {
	current, err := r.network.GetInventory(ctx)
	if err != nil {
		return err
	}
	skipped := current.Filter(func(status NodeStatus) bool {
		isLeftBehind := r.includesJoiners && (status.Unmanaged || status.MissedDrain && status.PID != 0) && status.Release != r.Release && r.Selector.matchesFilters(status)
		return isLeftBehind || status.HostUnreachable && r.isPending(status)
	})
	if len(skipped) > 0 {
		return fmt.Errorf("skipped %s, which no host that answers controls: %s%s",
			FormatNodeCount(len(skipped)), inventory.FormatNames(inventory.ListNames(skipped)), describeOutliers(skipped))
	}
	if r.Force {
		return r.waitForLastCatchUp(ctx)
	} else if len(r.isDone) > 0 {
		return nil
	}
	return r.waitUntilVoting(ctx, inventory.ListNames(current.Filter(func(status NodeStatus) bool {
		return r.isSelected[status.Name] && status.State == inventory.Active
	})))
}

// waitForLastCatchUp gives the nodes of a forced restart up to forcedCatchUpTimeout to catch up, so that
// the next command usually finds them serving. A node that needs longer is no error.
func (r *rollout) waitForLastCatchUp(ctx context.Context) error {
	startedAt := time.Now()
	return r.network.waitUntil(ctx, "catch up", slices.Collect(maps.Keys(r.isDone)), func(statuses []NodeStatus) ([]NodeStatus, error) {
		return filterSlice(statuses, func(status NodeStatus) bool {
			return r.isDone[status.Name] && status.Health == client.HealthCatchingUp && time.Since(startedAt) < forcedCatchUpTimeout
		}), nil
	})
}
