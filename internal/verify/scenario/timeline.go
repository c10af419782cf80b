package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// errEarlierFailure cancels the steps that are running or due when another one fails.
var errEarlierFailure = errors.New("another step failed")

// stepResult is what became of one Step.
type stepResult struct {
	hasStarted bool
	window     replay.Window
	// detail names the nodes that the step acted on, or counts its actions.
	detail string
	err    error
	// isCanceled is set if err is the consequence of an interrupt or of another step's failure.
	isCanceled bool
}

// runTimeline runs every step at its time, and returns when all have ended. The first failure
// cancels the others, which undoes their timed faults.
func (r *rehearsal) runTimeline(ctx context.Context) []stepResult {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make([]stepResult, len(r.Timeline))
	var steps sync.WaitGroup
	var previousEnd chan struct{}
	for index, step := range r.Timeline {
		predecessor, end := previousEnd, make(chan struct{})
		previousEnd = end
		steps.Go(func() {
			defer close(end)
			if step.At != nil || predecessor == nil {
				clock.Sleep(ctx, time.Until(r.timeZero.Add(*cmp.Or(step.At, new(time.Duration)))))
			} else {
				<-predecessor
			}
			if ctx.Err() != nil {
				return
			}
			if results[index] = r.runStep(ctx, step, r.Seed+uint64(index)); results[index].err != nil {
				cancel(errEarlierFailure)
			}
		})
	}
	steps.Wait()
	return results
}

func (r *rehearsal) runStep(ctx context.Context, step Step, seed uint64) stepResult {
	result := stepResult{hasStarted: true, window: replay.Window{Begin: time.Since(r.timeZero)}}
	r.network.ReportProgress("%.0f s: step %q begins", result.window.Begin.Seconds(), step.Name)
	stepCtx, cancel := context.WithTimeoutCause(ctx, step.Duration+step.Timeout, fmt.Errorf("the step's timeout of %s expired", step.Timeout))
	defer cancel()
	result.detail, result.err = applyStep(stepCtx, r.network, step, seed)
	result.window.End = time.Since(r.timeZero)
	if ctx.Err() != nil {
		result.err, result.isCanceled = context.Cause(ctx), true
	} else if result.err != nil {
		r.network.ReportProgress("%.0f s: step %q failed: %v", result.window.End.Seconds(), step.Name, result.err)
	}
	return result
}

func applyStep(ctx context.Context, network *cluster.Network, step Step, seed uint64) (detail string, err error) {
	step.Selector.Seed = seed
	var names []string
	switch step.Action {
	case Wait:
		clock.Sleep(ctx, step.Duration)
		return "", context.Cause(ctx)
	case Churn:
		step.Churn.Duration, step.Churn.Seed = step.Duration, seed
		return applyChurn(ctx, network, step.Churn)
	case Add:
		names, err = network.Add(ctx, step.Add)
	case Drain:
		names, err = network.Drain(ctx, step.Selector)
	case Restart:
		step.Restart.Selector = step.Selector
		names, err = network.Restart(ctx, step.Restart)
	default:
		names, err = network.Fault(ctx, cluster.FaultOptions{Action: host.Action(step.Action), Selector: step.Selector, Duration: step.Duration})
	}
	if len(names) == 0 {
		return "no node", err
	}
	return fmt.Sprintf("%s: %s", cluster.FormatNodeCount(len(names)), cluster.FormatNames(names)), err
}

func applyChurn(ctx context.Context, network *cluster.Network, options cluster.ChurnOptions) (detail string, err error) {
	churned, err := network.Churn(ctx, options)
	if churned == nil {
		return "", err
	}
	return churned.FormatCompleted(), cmp.Or(err, context.Cause(ctx))
}
