package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

// WatchForDown returns a context that ends once Down cancels the command of ctx, in this directory or on the hosts of names.
func (o *Observer) WatchForDown(ctx context.Context, names []string) (_ context.Context, endWatch func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for clock.Sleep(ctx, spec.CancellationPollInterval) {
			_, statusErr := o.CollectStatuses(ctx, names, ProcessLimits)
			if err := cmp.Or(o.CheckNotCanceled(ctx), statusErr); errors.Is(err, spec.ErrNetworkStopped) {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

const (
	// The poll interval grows with the node count, so that polling costs each node little.
	MinPollInterval     = 100 * time.Millisecond
	pollIntervalPerNode = 500 * time.Microsecond
	ProgressInterval    = 2 * time.Second

	// defaultProgressTimeout ends a wait without a deadline in which no node has advanced for that long.
	defaultProgressTimeout = 3 * time.Minute
	// HostLossTimeout outlasts the restart of an agent.
	HostLossTimeout = 20 * time.Second
)

var ErrHostLost = errors.New("the host has stopped answering")

// WaitUntil polls the named nodes, or all if names is empty, until check returns no nodes or an
// error. check returns the nodes that are still awaited. goal completes "waiting for N nodes to".
// Unless ctx has a deadline, the wait lasts for as long as those nodes make progress.
func (o *Observer) WaitUntil(ctx context.Context, goal string, names []string, check func([]inventory.NodeStatus) ([]inventory.NodeStatus, error)) error {
	return o.WaitUntilObserved(ctx, goal, names, o.ProgressTimeout, func(observed Observation) ([]inventory.NodeStatus, error) { return check(observed.Nodes) })
}

func (o *Observer) WaitUntilObserved(ctx context.Context, goal string, names []string, progressTimeout time.Duration, check func(Observation) ([]inventory.NodeStatus, error)) error {
	return o.pollUntil(ctx, goal, progressTimeout, check, func() (Observation, int, error) {
		observed, err := o.ObserveNodes(ctx, names, DecisionLimits)
		return observed, len(observed.Nodes), err
	})
}

// View is an observation of the whole network, in which some statuses may be newer than the rest.
type View struct {
	Observation
	observedAt time.Time
}

// NewView returns the View of an inventory that has just been collected.
func NewView(current inventory.Inventory) View {
	return View{Observation{Inventory: current}, time.Now()}
}

// WaitUntilViewed is WaitUntilObserved for all nodes. In a large network, it polls the named ones as often as their
// number allows, and takes the others from view, which it renews after four of its poll intervals. So check must reserve no node.
func (o *Observer) WaitUntilViewed(ctx context.Context, goal string, names []string, view *View, check func(Observation) ([]inventory.NodeStatus, error)) error {
	return o.pollUntil(ctx, goal, o.ProgressTimeout, check, func() (_ Observation, _ int, err error) {
		if lifetime := 4 * time.Duration(len(view.Nodes)) * pollIntervalPerNode; lifetime <= MinPollInterval || time.Since(view.observedAt) >= lifetime {
			view.Observation, err = o.ObserveNodes(ctx, nil, DecisionLimits)
			view.observedAt = time.Now()
			return view.Observation, len(names), err
		}
		statuses, err := o.CollectStatuses(ctx, names, DecisionLimits)
		for _, status := range statuses {
			if index := slices.IndexFunc(view.Nodes, func(other inventory.NodeStatus) bool { return other.Name == status.Name }); index >= 0 {
				view.Nodes[index] = status
			}
		}
		return view.Observation, len(names), err
	})
}

// pollUntil takes the number of nodes that sets the poll interval from observe.
func (o *Observer) pollUntil(ctx context.Context, goal string, progressTimeout time.Duration, check func(Observation) ([]inventory.NodeStatus, error), observe func() (Observation, int, error)) error {
	var awaited []inventory.NodeStatus
	describeWait := func() string {
		if len(awaited) == 0 {
			return "waiting for nodes to " + goal
		}
		return fmt.Sprintf("waiting for %s to %s%s", inventory.FormatNodeCount(len(awaited)), goal, inventory.DescribeOutliers(awaited))
	}
	_, hasDeadline := ctx.Deadline()
	progress := progressTracker{math.MaxInt, map[progressStage]uint64{}}
	for reportedAt, advancedAt := time.Now(), time.Now(); ; {
		observed, polledCount, err := observe()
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
		if time.Since(reportedAt) >= ProgressInterval {
			o.ReportProgress("%s", describeWait())
			reportedAt = time.Now()
		}
		clock.Sleep(ctx, MinPollInterval+time.Duration(polledCount)*pollIntervalPerNode)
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
func (p *progressTracker) recordStatuses(awaited []inventory.NodeStatus) (hasAdvanced bool) {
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

// WaitForEach waits until IsDone holds for each named node. It fails if one stops or diverges first,
// or with ErrHostLost if its host stops answering.
func (o *Observer) WaitForEach(ctx context.Context, goal string, names []string, isDone func(inventory.NodeStatus) bool) error {
	if len(names) == 0 {
		return nil
	}
	hostsAnsweredAt := time.Now()
	return o.WaitUntil(ctx, goal, names, func(statuses []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		awaited := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return !isDone(status) })
		if slices.ContainsFunc(awaited, func(status inventory.NodeStatus) bool { return !status.HostUnreachable }) {
			hostsAnsweredAt = time.Now()
		} else if len(awaited) > 0 && time.Since(hostsAnsweredAt) >= min(HostLossTimeout, o.ProgressTimeout) {
			return nil, NewHostLossError(goal, awaited)
		}
		if failed := collections.Filter(awaited, plan.HasFailed); len(failed) > 0 {
			return nil, NewNodeFailure(goal, failed)
		}
		return awaited, nil
	})
}

// WaitUntilVoting waits until each named node votes and serves, or has left, and records that.
func (o *Observer) WaitUntilVoting(ctx context.Context, names []string) error {
	hasLeft := map[string]bool{}
	err := o.WaitForEach(ctx, "vote and serve", names, func(status inventory.NodeStatus) bool {
		hasLeft[status.Name] = status.State == inventory.Drained
		return status.IsVotingAndServing() || hasLeft[status.Name]
	})
	if err != nil {
		return err
	}
	return o.RecordEvent(events.Event{Action: events.Ready, Nodes: collections.Filter(names, func(name string) bool { return !hasLeft[name] })})
}

func NewNodeFailure(goal string, failed []inventory.NodeStatus) error {
	return fmt.Errorf("%s cannot %s; see 'snownet logs %s'%s", inventory.FormatNodeCount(len(failed)), goal, failed[0].Name, inventory.DescribeOutliers(failed))
}

func NewHostLossError(goal string, silent []inventory.NodeStatus) error {
	return fmt.Errorf("%s cannot %s: %w%s", inventory.FormatNodeCount(len(silent)), goal, ErrHostLost, inventory.DescribeOutliers(silent))
}
