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
