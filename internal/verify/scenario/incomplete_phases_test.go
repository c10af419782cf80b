package scenario

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// newInterruptedRehearsal is newOutageRehearsal with an interrupt at 9 s, during its only step. The load has planned rows until 10 s.
func newInterruptedRehearsal(t *testing.T, limits ...Limit) *rehearsal {
	const interruptedAt = 9 * time.Second
	r := newOutageRehearsal(t, false)
	r.interruptErr, r.interruptedAt, r.summary.Interruption = context.Canceled, r.timeZero.Add(interruptedAt), context.Canceled.Error()
	r.Limits, r.Timeline = limits, []Step{{Name: "wait", Action: &WaitAction{}, Limits: limits}}
	r.stepResults = []stepResult{{hasStarted: true, isCanceled: true, err: context.Canceled, window: replay.Window{End: interruptedAt}}}
	return r
}

func TestInterruptedPhaseIsJudgedOnlyByAnExceededPeak(t *testing.T) {
	for limit, expected := range map[Limit]finding.Verdict{
		{"min_throughput", 1000}: finding.Unchecked, {"p99", 1000}: finding.Unchecked, {"p99", 5000}: finding.Unchecked,
		{"max", 5000}: finding.Unchecked, {"max", 1000}: finding.Fail,
	} {
		run := newInterruptedRehearsal(t, limit).buildRun()
		checks := slices.DeleteFunc(slices.Clone(run.Checks), func(check report.Check) bool { return check.Group != report.LimitGroup })
		require.Len(t, checks, 2)
		for _, check := range checks {
			require.Equal(t, expected, check.Verdict, check.Name)
		}
		require.Equal(t, expected != finding.Fail, run.IsOnlyInterrupted(), "limit %v", limit)
	}
}

func TestInterruptedRunHasNoPhaseAfterTheInterrupt(t *testing.T) {
	run := newInterruptedRehearsal(t).buildRun()
	require.Len(t, run.Phases, 1)
	require.Equal(t, 9.0, run.Total.EndSeconds)
}

// A phase takes a row's scheduled time from its answer's timestamp, so it can hold a row that the series counts in the next second.
func TestLimitThatNoSecondExceedsHasTheTimeOfItsSlowestTransfer(t *testing.T) {
	r := newOutageRehearsal(t, false)
	r.summary.Series[2].LatencyMs = r.summary.Series[1].LatencyMs
	r.Timeline[0].Limits = []Limit{{"max", 1000}}
	require.Contains(t, r.buildRun().Format(), `The max of "baseline" is above 1,000 ms: at 3.0 s`)
}

func TestPhaseExcludesARowAtItsReportedEnd(t *testing.T) {
	const boundary = 2860*time.Millisecond + 400*time.Microsecond // The first slow row is scheduled at 2,860 ms.
	r := newOutageRehearsal(t, false)
	r.stepResults[0].window.End, r.stepResults[1].window.Begin = boundary, boundary
	baseline := r.buildRun().Phases[0]
	require.Equal(t, 2.86, baseline.EndSeconds)
	require.InDelta(t, 150, *baseline.LatencyMs.Max, 2)
}
