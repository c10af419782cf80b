package cluster

import (
	"cmp"
	"context"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// Each batch costs two inventories, so one that overlaps waits for room for two thirds of the limit, and
// from smallBatchDelay on for a third. At roomTimeout it is given up, well before its announcement expires.
const smallBatchDelay, roomTimeout = 4 * time.Second, 20 * time.Second

// After slowNodeDelay, a rollout ends although one node, or one in slowNodeDivisor, still catches up. A large network
// usually has a machine that cannot keep up with a high load, with or without a restart.
const slowNodeDelay, slowNodeDivisor = 10 * time.Second, 100

func isStarting(status inventory.NodeStatus) bool {
	return status.IsPresent() && !status.IsVotingAndServing() && !plan.HasFailed(status) && !status.HostUnreachable
}

// waitForRoom returns the part of batch that may stop beside the stragglers. With a release, the chain must also have
// advanced since the batch was checked. It returns none if a straggler has failed or lost its host, which finishBatch reports.
func (r *rollout) waitForRoom(ctx context.Context, batch []string) (admitted []string, err error) {
	if len(r.Stragglers) == 0 {
		return batch, nil
	}
	var starting, ready []inventory.NodeStatus
	checkedHeight, _ := r.lastView.GetHead()
	isStraggler, startedAt := collections.BuildSet(r.Stragglers), time.Now()
	err = r.network.WaitUntilViewed(ctx, "vote and serve", r.Stragglers, &r.lastView, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		if err := cmp.Or(r.CheckAgreement(observed.Inventory), r.CheckStop(observed.Inventory, batch)); err != nil {
			return nil, err
		}
		stragglers := observed.Filter(func(status inventory.NodeStatus) bool { return isStraggler[status.Name] && status.IsPresent() })
		starting, ready = collections.Filter(stragglers, isStarting), collections.Filter(stragglers, inventory.NodeStatus.IsVotingAndServing)
		minCount := r.downLimit * 2 / 3
		if time.Since(startedAt) >= smallBatchDelay {
			minCount = r.downLimit / 3
		}
		height, _ := observed.GetHead()
		candidates := plan.AdmitNodes(observed.Inventory, batch, starting, r.downLimit)
		switch {
		case len(starting)+len(ready) < len(stragglers) || time.Since(startedAt) >= roomTimeout:
		case len(candidates) < min(minCount, max(1, len(batch)/2)):
			return starting, nil
		case r.Release != "" && height <= checkedHeight:
			return stragglers, nil
		default:
			admitted = candidates
		}
		return nil, nil
	})
	if err != nil || len(admitted) == 0 {
		return nil, err
	}
	r.Stragglers = inventory.ListNames(starting)
	return admitted, r.network.RecordEvent(events.Event{Action: events.Ready, Nodes: inventory.ListNames(ready)})
}

// waitForLastNodes waits until each straggler has voted, or is one of a few slow ones, which it names. Those must have accepted
// blocks since their start. If one has failed or lost its host, or a release has no new block, it leaves the stragglers to finishBatch.
func (r *rollout) waitForLastNodes(ctx context.Context) error {
	if len(r.Stragglers) == 0 {
		return nil
	}
	var remaining []inventory.NodeStatus
	var ready []string
	var firstHeight, height uint64
	isAwaited, firstHeights, startedAt, hasEnded := collections.BuildSet(r.Stragglers), map[string]uint64{}, time.Now(), false
	err := r.network.WaitUntilViewed(ctx, "vote and serve", r.Stragglers, &r.lastView, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		if err := r.CheckAgreement(observed.Inventory); err != nil {
			return nil, err
		}
		height, _ = observed.GetHead()
		firstHeight, remaining = cmp.Or(firstHeight, height), nil
		areAllSlow := time.Since(startedAt) >= min(slowNodeDelay, r.network.ProgressTimeout/2)
		for _, status := range observed.Filter(func(status inventory.NodeStatus) bool { return isAwaited[status.Name] && status.IsPresent() }) {
			if status.IsVotingAndServing() {
				isAwaited[status.Name], ready = false, append(ready, status.Name)
			} else if !isStarting(status) {
				return nil, nil
			} else {
				firstHeights[status.Name] = cmp.Or(firstHeights[status.Name], status.AcceptedHeight)
				areAllSlow, remaining = areAllSlow && status.AcceptedHeight > firstHeights[status.Name], append(remaining, status)
			}
		}
		if len(remaining) > 0 && (!areAllSlow || len(remaining) > max(1, len(observed.Filter(inventory.NodeStatus.IsPresent))/slowNodeDivisor)) {
			return remaining, nil
		}
		hasEnded = r.Release == "" || height > firstHeight
		return nil, nil
	})
	if err != nil || !hasEnded {
		return err
	}
	if r.Stragglers = nil; len(remaining) > 0 {
		r.network.ReportProgress("warning: not waiting any longer for %s to catch up%s", inventory.FormatNodeCount(len(remaining)), inventory.DescribeOutliers(remaining))
	}
	return r.network.RecordEvent(events.Event{Action: events.Ready, Nodes: ready})
}
