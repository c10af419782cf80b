package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// The poll interval grows with the node count, so that polling costs each node little.
	minPollInterval     = 100 * time.Millisecond
	pollIntervalPerNode = 500 * time.Microsecond
	progressInterval    = 2 * time.Second

	// defaultProgressTimeout ends a wait without a deadline in which no node has advanced for that long.
	defaultProgressTimeout = 3 * time.Minute
	// hostLossTimeout outlasts the restart of an agent.
	hostLossTimeout = 20 * time.Second
)

var errHostLost = errors.New("the host has stopped answering")

// waitUntil polls the named nodes, or all if names is empty, until check returns no nodes or an
// error. check returns the nodes that are still awaited. goal completes "waiting for N nodes to".
// Unless ctx has a deadline, the wait lasts for as long as those nodes make progress.
func (n *Network) waitUntil(ctx context.Context, goal string, names []string, check func([]NodeStatus) ([]NodeStatus, error)) error {
	return n.waitUntilObserved(ctx, goal, names, n.progressTimeout, func(observed observation) ([]NodeStatus, error) { return check(observed.Nodes) })
}

func (n *Network) waitUntilObserved(ctx context.Context, goal string, names []string, progressTimeout time.Duration, check func(observation) ([]NodeStatus, error)) error {
	var awaited []NodeStatus
	describeWait := func() string {
		if len(awaited) == 0 {
			return "waiting for nodes to " + goal
		}
		return fmt.Sprintf("waiting for %s to %s%s", FormatNodeCount(len(awaited)), goal, describeOutliers(awaited))
	}
	_, hasDeadline := ctx.Deadline()
	progress := progressTracker{math.MaxInt, map[progressStage]uint64{}}
	for reportedAt, advancedAt := time.Now(), time.Now(); ; {
		observed, err := n.observeNodes(ctx, names, decisionLimits)
		if ctx.Err() != nil {
			return fmt.Errorf("%w while %s", context.Cause(ctx), describeWait())
		} else if err != nil {
			return err
		}
		if awaited, err = check(observed); err != nil || len(awaited) == 0 {
			return err
		}
		if progress.recordStatuses(awaited) {
			advancedAt = time.Now()
		} else if !hasDeadline && time.Since(advancedAt) >= progressTimeout {
			return fmt.Errorf("no progress for %s while %s", progressTimeout, describeWait())
		}
		if time.Since(reportedAt) >= progressInterval {
			n.ReportProgress("%s", describeWait())
			reportedAt = time.Now()
		}
		clock.Sleep(ctx, minPollInterval+time.Duration(len(observed.Nodes))*pollIntervalPerNode)
	}
}

// progressStage is one stage of one node's way to a goal.
type progressStage struct{ name, health, phase string }

// progressTracker holds the least work that has remained in a wait.
type progressTracker struct {
	leastNodeCount int
	leastLagBlocks map[progressStage]uint64
}

// recordStatuses reports whether fewer nodes are awaited than ever, or one has entered a new stage or
// has less work left in it than ever. A node that flaps or loses ground makes no progress. One that
// another command has reserved does, because that command has its own timeout.
func (p *progressTracker) recordStatuses(awaited []NodeStatus) (hasAdvanced bool) {
	if len(awaited) < p.leastNodeCount {
		p.leastNodeCount, hasAdvanced = len(awaited), true
	}
	for _, status := range awaited {
		var remaining client.SyncStatus
		if status.Detail != nil {
			remaining = status.Detail.Sync
		}
		stage := progressStage{status.Name, status.Health, remaining.Phase}
		if least, isKnown := p.leastLagBlocks[stage]; !isKnown || remaining.LagBlocks < least {
			p.leastLagBlocks[stage], hasAdvanced = remaining.LagBlocks, true
		}
		hasAdvanced = hasAdvanced || status.Reserved != ""
	}
	return hasAdvanced
}

// waitForEach waits until isDone holds for each named node. It fails if one stops or diverges first,
// or with errHostLost if its host stops answering.
func (n *Network) waitForEach(ctx context.Context, goal string, names []string, isDone func(NodeStatus) bool) error {
	if len(names) == 0 {
		return nil
	}
	hostsAnsweredAt := time.Now()
	return n.waitUntil(ctx, goal, names, func(statuses []NodeStatus) ([]NodeStatus, error) {
		awaited := filterSlice(statuses, func(status NodeStatus) bool { return !isDone(status) })
		if slices.ContainsFunc(awaited, func(status NodeStatus) bool { return !status.HostUnreachable }) {
			hostsAnsweredAt = time.Now()
		} else if len(awaited) > 0 && time.Since(hostsAnsweredAt) >= min(hostLossTimeout, n.progressTimeout) {
			return nil, newHostLossError(goal, awaited)
		}
		if failed := filterSlice(awaited, hasFailed); len(failed) > 0 {
			return nil, newNodeFailure(goal, failed)
		}
		return awaited, nil
	})
}

// waitUntilVoting waits until each named node votes and serves, or has left, and records that.
func (n *Network) waitUntilVoting(ctx context.Context, names []string) error {
	hasLeft := map[string]bool{}
	err := n.waitForEach(ctx, "vote and serve", names, func(status NodeStatus) bool {
		hasLeft[status.Name] = status.State == inventory.Drained
		return status.IsVotingAndServing() || hasLeft[status.Name]
	})
	if err != nil {
		return err
	}
	return n.RecordEvent(events.Event{Action: events.Ready, Nodes: filterSlice(names, func(name string) bool { return !hasLeft[name] })})
}

// hasFailed is false for a node that another command has stopped and will start again.
func hasFailed(status NodeStatus) bool {
	return status.Health == inventory.HealthStopped && status.Reserved == "" || status.Health == client.HealthDiverged
}

func newNodeFailure(goal string, failed []NodeStatus) error {
	return fmt.Errorf("%s cannot %s; see 'snownet logs %s'%s", FormatNodeCount(len(failed)), goal, failed[0].Name, describeOutliers(failed))
}

func newHostLossError(goal string, silent []NodeStatus) error {
	return fmt.Errorf("%s cannot %s: %w%s", FormatNodeCount(len(silent)), goal, errHostLost, describeOutliers(silent))
}
