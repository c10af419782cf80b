package cluster

import (
	"context"
	"fmt"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// The poll interval grows with the node count, so that polling costs each node little.
	minPollInterval     = 100 * time.Millisecond
	pollIntervalPerNode = 500 * time.Microsecond
	progressInterval    = 2 * time.Second
)

// waitUntil polls the named nodes, or all if names is empty, until check returns no nodes or an
// error. check returns the nodes that are still awaited. goal completes "waiting for N nodes to".
func (n *Network) waitUntil(ctx context.Context, goal string, names []string, check func([]NodeStatus) ([]NodeStatus, error)) error {
	var awaited []NodeStatus
	for reportedAt := time.Now(); ; {
		statuses, err := n.collectStatuses(ctx, names, decisionLimits)
		if ctx.Err() != nil && len(awaited) == 0 {
			return fmt.Errorf("%w while waiting for nodes to %s", context.Cause(ctx), goal)
		} else if ctx.Err() != nil {
			return fmt.Errorf("%w while waiting for %s to %s%s", context.Cause(ctx), FormatNodeCount(len(awaited)), goal, describeOutliers(awaited))
		} else if err != nil {
			return err
		}
		if awaited, err = check(statuses); err != nil || len(awaited) == 0 {
			return err
		}
		if time.Since(reportedAt) >= progressInterval {
			n.ReportProgress("waiting for %s to %s%s", FormatNodeCount(len(awaited)), goal, describeOutliers(awaited))
			reportedAt = time.Now()
		}
		clock.Sleep(ctx, minPollInterval+time.Duration(len(statuses))*pollIntervalPerNode)
	}
}

// waitForEach waits until isDone holds for each named node. It fails if one stops or diverges first.
func (n *Network) waitForEach(ctx context.Context, goal string, names []string, isDone func(NodeStatus) bool) error {
	if len(names) == 0 {
		return nil
	}
	return n.waitUntil(ctx, goal, names, func(statuses []NodeStatus) ([]NodeStatus, error) {
		awaited := filterSlice(statuses, func(status NodeStatus) bool { return !isDone(status) })
		if failed := filterSlice(awaited, hasFailed); len(failed) > 0 {
			return nil, newNodeFailure(goal, failed)
		}
		return awaited, nil
	})
}

// waitUntilVoting waits until each named node votes and serves, and records that.
func (n *Network) waitUntilVoting(ctx context.Context, names []string) error {
	if err := n.waitForEach(ctx, "vote and serve", names, NodeStatus.IsVotingAndServing); err != nil {
		return err
	}
	return n.RecordEvent(Event{Action: EventReady, Nodes: names})
}

func hasFailed(status NodeStatus) bool {
	return status.Health == HealthStopped || status.Health == client.HealthDiverged
}

func newNodeFailure(goal string, failed []NodeStatus) error {
	return fmt.Errorf("%s cannot %s; see 'snownet logs %s'%s", FormatNodeCount(len(failed)), goal, failed[0].Name, describeOutliers(failed))
}
