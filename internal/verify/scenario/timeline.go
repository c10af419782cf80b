package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/load/replay"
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
	result.detail, result.err = step.Action.applyAction(stepCtx, r, step, seed)
	result.window.End = time.Since(r.timeZero)
	if ctx.Err() != nil {
		result.err, result.isCanceled = context.Cause(ctx), true
	} else if result.err != nil {
		r.network.ReportProgress("%.0f s: step %q failed: %v", result.window.End.Seconds(), step.Name, result.err)
	}
	return result
}

// getStepResult returns the zero result for a step of a timeline that never began.
func (r *rehearsal) getStepResult(step Step) (result stepResult) {
	if step.Index < len(r.stepResults) {
		result = r.stepResults[step.Index]
	}
	return result
}

func (r *rehearsal) hasFinishedTimeline() bool {
	return r.monitor != nil && !slices.ContainsFunc(r.Timeline, func(step Step) bool {
		result := r.getStepResult(step)
		return !result.hasStarted || result.err != nil
	})
}
