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
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

// forcedCatchUpTimeout covers the start of a node that has missed a few blocks.
const forcedCatchUpTimeout = 3 * time.Second

// rollout is one call of Restart.
type rollout struct {
	plan.Rollout
	network *apply.Executor
	// downLimit is the Rollout.GetDownLimit of the present batch, and pendingCount the number of nodes that were pending before it.
	downLimit, pendingCount int
	// lastView is the newest observation of the whole network in a wait.
	lastView observe.View
}

// Restart restarts the selected nodes in batches, and returns those that it restarted. Each batch
// begins when the network can spare it, and ends when its nodes vote and serve. Large ones overlap
// instead: the next is prepared meanwhile, and takes the room that the earlier nodes have left. Nodes that do not vote go first.
// With a release, each batch must also accept new blocks, or the error matches
// ErrDiverged, ErrDisagreement, ErrCrashed or ErrNoProgress. Only a rollback continues through a disagreement.
//
// While it moves the whole network to a release, or all nodes off one, new nodes get the release too,
// and it ends only when no member is left behind.
func Restart(ctx context.Context, network *apply.Executor, options plan.RestartOptions) (restarted []string, err error) {
	if options.BatchSize < 0 {
		return nil, plan.NewOptionError("batch size %d must be at least 1", options.BatchSize)
	}
	if options.RetentionBytes != 0 && options.RetentionBytes < nodeconfig.MinRetentionBytes {
		return nil, plan.NewOptionError("retention of %d bytes must be at least %d", options.RetentionBytes, nodeconfig.MinRetentionBytes)
	}
	if len(options.HistoryStores.URLs) > 0 && (!options.Selector.IsNetworkWide() || options.Selector.Release != "") {
		return nil, plan.NewOptionError("--history-store needs --all, since any node can become an archive node")
	} else if options.HistoryStores.IsDurable && len(options.HistoryStores.URLs) == 0 {
		return nil, plan.NewOptionError("--durable-store needs --history-store")
	} else if len(options.DestroyedStoreURLs) > 0 && len(options.HistoryStores.URLs) == 0 {
		return nil, plan.NewOptionError("--destroyed-store needs --history-store with each store that the network uses from now on")
	}
	if err := options.Verify.Validate(); err != nil {
		return nil, plan.OptionError{Cause: err}
	} else if options.Verify != "" && (!options.Selector.IsNetworkWide() || options.Selector.Release != "") {
		return nil, plan.NewOptionError("--verify needs --all, since a validator that verifies every signature slows the others whenever it has a role")
	}
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	selected, err := network.ResolveCompleteSelector(ctx, options.Selector, plan.ClassifyMember(options.ClassifyNode))
	if err != nil {
		return nil, err
	}
	if err := checkReleaseIsPresent(ctx, network, options.Release, selected); err != nil {
		return nil, err
	}
	if err := checkReleaseBindings(ctx, network, selected, options.Release); err != nil {
		return nil, err
	}
	r := &rollout{network: network, Rollout: plan.Rollout{
		RestartOptions: options, IsSelected: collections.BuildSet(inventory.ListNames(selected)), IsDone: map[string]bool{}, MovedAtHeights: map[string]uint64{},
		IncludesJoiners: options.Release != "" && options.Selector.IsNetworkWide(),
	}}
	if r.IsRollback, err = classifyReleaseChange(ctx, network, selected, options.Release); err != nil {
		return nil, err
	}
	if err := r.checkEarlierRejection(); err != nil {
		return nil, err
	}
	if r.Release != "" && !r.Force && !r.IsRollback {
		if err := checkStoppedNodesAgree(ctx, network, selected, r.Release); err != nil {
			return nil, err
		}
	}
	if r.Release != "" { // The earlier release may have added hosts without a registry.
		if err := network.PublishHosts(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.announceSettings(ctx); err != nil {
		return nil, err
	}
	if restarted, err = r.restartBatches(ctx); err != nil {
		return restarted, r.recordRejection(ctx, err)
	}
	if err := r.checkCompletion(ctx); err != nil {
		return restarted, err
	}
	return restarted, network.FinishStoreRemoval(ctx, r.HistoryStores.URLs)
}

// announceSettings makes the nodes that are added from now on get the rollout's release and settings.
func (r *rollout) announceSettings(ctx context.Context) error {
	if r.IncludesJoiners {
		err := r.network.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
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
	if r.Verify != "" || len(r.HistoryStores.URLs) > 0 || r.RetentionBytes != 0 {
		if err := r.network.CheckNotRestoredSince(ctx); err != nil {
			return err
		}
	}
	if r.Verify != "" {
		if err := r.network.SetDefaultVerification(ctx, r.Verify); err != nil {
			return err
		}
	}
	if len(r.HistoryStores.URLs) > 0 {
		var err error
		if r.HistoryStores, err = r.network.SetDefaultHistoryStores(ctx, r.HistoryStores, r.DestroyedStoreURLs); err != nil {
			return err
		}
	}
	if r.RetentionBytes == 0 || !r.Selector.IsNetworkWide() || r.Selector.Release != "" {
		return nil
	}
	return r.network.SetDefaultRetention(ctx, r.RetentionBytes)
}

func (r *rollout) restartBatches(ctx context.Context) (restarted []string, err error) {
	kind := reservation.Stop
	if r.Resync {
		kind = reservation.Delete
	}
	for {
		if err := r.waitForJoins(ctx); err != nil {
			return restarted, err
		}
		var nodeCount int
		var unproven []string
		batch, err := r.network.ReserveNodes(ctx, kind, func(current inventory.Inventory) ([]string, error) {
			r.downLimit, r.pendingCount, nodeCount = r.GetDownLimit(current), len(current.Filter(r.IsPending)), len(current.Filter(inventory.NodeStatus.IsPresent))
			batch, err := r.ChooseBatch(current)
			if unproven = r.ListUnprovenNodes(current, batch); len(unproven) > 0 {
				return nil, err
			}
			for _, status := range current.Filter(func(status inventory.NodeStatus) bool {
				return status.Release != r.Release && slices.Contains(batch, status.Name)
			}) {
				r.MovedAtHeights[status.Name], _ = current.GetHead()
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
			if err := r.waitForLastNodes(ctx); err != nil {
				return restarted, err
			}
			return restarted, r.finishBatch(ctx, nil, 0, false)
		}
		done, err := r.restartBatch(ctx, batch)
		if err == nil {
			err = r.followBatch(ctx, done, len(restarted) == 0 || plan.IsLargeBatch(len(done), nodeCount))
		}
		r.network.ReleaseNodes(ctx, batch, kind)
		if restarted = collections.AppendAllUnique(restarted, done); plan.IsPolicyRefusal(err) {
			// Another command has changed a node since the decision, which is therefore made again.
			clock.Sleep(ctx, rand.N(apply.MaxRetryDelay))
		} else if err != nil {
			return restarted, err
		}
	}
}

// followBatch returns when the next batch may be prepared.
func (r *rollout) followBatch(ctx context.Context, restarted []string, needsDigestChecks bool) error {
	switch {
	case r.Force:
		return r.network.WaitForEach(ctx, "start", restarted, func(status inventory.NodeStatus) bool { return status.Detail != nil || !status.IsPresent() })
	case !r.AllowsOverlap(r.downLimit):
		return r.finishBatch(ctx, restarted, 0, needsDigestChecks)
	case r.Release != "" && needsDigestChecks:
		return r.finishBatch(ctx, restarted, len(restarted)/5, true)
	case len(restarted) == 0:
		return r.finishBatch(ctx, nil, min(r.downLimit/2, max(0, len(r.Stragglers)-1)), false)
	}
	r.Stragglers = append(r.Stragglers, restarted...)
	return nil
}

// finishBatch waits until batch and the stragglers vote, apart from maxStragglerCount, and have accepted a new block. A start
// executes the blocks since a proven snapshot again, so even without needsDigestChecks a node has checked those digests.
func (r *rollout) finishBatch(ctx context.Context, batch []string, maxStragglerCount int, needsDigestChecks bool) error {
	names := slices.Concat(r.Stragglers, batch)
	if err := r.waitUntilVoting(ctx, names, maxStragglerCount); err != nil {
		return err
	} else if needsDigestChecks {
		return r.waitForDigestChecks(ctx, r.excludeStragglers(names))
	}
	return r.waitForBlocks(ctx, r.excludeStragglers(names), 1)
}

// waitForJoins waits until the nodes that other commands are creating on another release are in the inventory.
func (r *rollout) waitForJoins(ctx context.Context) error {
	if !r.IncludesJoiners {
		return nil
	}
	return r.network.RunExclusively(ctx, nil, func(table *reservation.Table, _ *reservation.Command) *reservation.Command {
		return table.FindCommand(func(other *reservation.Command) bool { return cmp.Or(other.JoinRelease, r.Release) != r.Release })
	}, func() error { return nil })
}

// explainRefusal adds the operator's next step to a refusal of the policy.
func (r *rollout) explainRefusal(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, inventory.ErrQuorum):
		statuses, _ := r.network.CollectStatuses(ctx, nil, observe.ReportLimits)
		return fmt.Errorf("%w. Start the others, or lower --batch%s", err, inventory.DescribeOutliers(statuses))
	case errors.Is(err, inventory.ErrHistory):
		return fmt.Errorf("%w. Run 'snownet add --archive' first, while that node runs. No peer copies from a diverged node, so give that one "+
			"--resync --force, which moves its history to quarantine/ and restores the blocks of the network's chain from there", err)
	}
	return err
}

func (r *rollout) restartBatch(ctx context.Context, batch []string) (restarted []string, err error) {
	if len(r.HistoryStores.URLs) > 0 {
		if err := r.network.PrepareStoreRemoval(ctx, batch, r.HistoryStores.URLs, r.DestroyedStoreURLs); err != nil {
			return nil, err
		}
	}
	if err := r.network.ConfigureNodes(ctx, batch, host.ConfigChange{Verify: r.Verify, RetentionBytes: r.RetentionBytes, HistoryStores: r.HistoryStores}); err != nil {
		return nil, err
	}
	resync, err := r.planResync(ctx, batch)
	if err != nil {
		return nil, err
	}
	restart := func(ctx context.Context) (err error) {
		if batch, err = r.waitForRoom(ctx, batch); err != nil || len(batch) == 0 {
			return err
		}
		r.network.ReportProgress("restarting %s; %d left", inventory.FormatNames(batch), r.pendingCount-len(batch))
		restarted, err = r.network.RestartNodes(ctx, host.ActionRequest{Names: batch, Release: r.Release}, resync)
		return err
	}
	switch {
	case r.Force:
		err = restart(ctx)
	case r.Resync:
		err = r.network.RunAnnouncedResync(ctx, batch, restart)
	default:
		err = r.network.RunAnnouncedStop(ctx, batch, func(current inventory.Inventory, names []string) error {
			r.lastView = observe.NewView(current)
			return cmp.Or(r.CheckAgreement(current), r.CheckStop(current, names))
		}, restart)
	}
	for _, name := range restarted {
		r.IsDone[name] = true
	}
	return restarted, err
}

// waitUntilVoting is Network.WaitUntilVoting with the errors of CheckAgreement. It leaves up to maxStragglerCount
// of names as the stragglers, and ends early if a rollback must move more nodes before any can serve.
func (r *rollout) waitUntilVoting(ctx context.Context, names []string, maxStragglerCount int) error {
	if len(names) == 0 {
		return nil
	}
	r.Stragglers = nil
	listAwaited := func(nodes []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		starting := collections.Filter(nodes, isStarting)
		if len(starting) > maxStragglerCount {
			return starting, nil
		}
		r.Stragglers = inventory.ListNames(starting)
		return nil, nil
	}
	if r.Release != "" {
		isHalted, err := r.waitWhileAgreeing(ctx, "vote and serve", names, func(_ inventory.Inventory, nodes []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
			return listAwaited(nodes)
		})
		if isHalted || err != nil {
			return err
		}
	} else if maxStragglerCount > 0 {
		if err := r.network.WaitUntil(ctx, "vote and serve", names, listAwaited); err != nil {
			return err
		}
	}
	err := r.network.WaitUntilVoting(ctx, r.excludeStragglers(names))
	if err != nil {
		statuses, _ := r.network.CollectStatuses(ctx, nil, observe.DecisionLimits)
		return cmp.Or(r.CheckDivergence(statuses), err)
	}
	return nil
}

func (r *rollout) excludeStragglers(names []string) []string {
	return collections.Filter(names, func(name string) bool { return !slices.Contains(r.Stragglers, name) })
}

// checkCompletion fails if a node is left that the rollout could not restart. If it restarted none,
// an earlier call may have been interrupted, so it waits for the selected nodes to vote.
func (r *rollout) checkCompletion(ctx context.Context) error {
	current, err := r.network.GetInventory(ctx)
	if err != nil {
		return err
	}
	skipped := current.Filter(func(status inventory.NodeStatus) bool {
		isLeftBehind := r.IncludesJoiners && (status.Unmanaged || status.MissedDrain && status.PID != 0) && status.Release != r.Release && r.Selector.MatchesFilters(status)
		return isLeftBehind || status.HostUnreachable && r.IsPending(status)
	})
	if len(skipped) > 0 {
		return fmt.Errorf("skipped %s, which no host that answers controls: %s%s",
			inventory.FormatNodeCount(len(skipped)), inventory.FormatNames(inventory.ListNames(skipped)), inventory.DescribeOutliers(skipped))
	}
	if r.Force {
		return r.waitForLastCatchUp(ctx)
	} else if len(r.IsDone) > 0 {
		return nil
	}
	return r.waitUntilVoting(ctx, inventory.ListNames(current.Filter(func(status inventory.NodeStatus) bool {
		return r.IsSelected[status.Name] && status.State == inventory.Active
	})), 0)
}

// waitForLastCatchUp gives the nodes of a forced restart up to forcedCatchUpTimeout to catch up, so that
// the next command usually finds them serving. A node that needs longer is no error.
func (r *rollout) waitForLastCatchUp(ctx context.Context) error {
	startedAt := time.Now()
	return r.network.WaitUntil(ctx, "catch up", slices.Collect(maps.Keys(r.IsDone)), func(statuses []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		return collections.Filter(statuses, func(status inventory.NodeStatus) bool {
			return r.IsDone[status.Name] && status.Health == client.HealthCatchingUp && time.Since(startedAt) < forcedCatchUpTimeout
		}), nil
	})
}
