package scenario

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/verify/report"
)

// newOutageRehearsal has a transfer every 20 ms, which takes 150 ms unless the nodes are down from 3 s to 5 s.
func newOutageRehearsal(t *testing.T, isLastOutage bool) *rehearsal {
	const usualLatency, killedAt, startedAt = 150 * time.Millisecond, 3 * time.Second, 5 * time.Second
	r := newPassingRehearsal(t)
	r.Timeline = []Step{{Name: "baseline", Action: &WaitAction{}}, {Name: "kill", Index: 1, Action: &WaitAction{}}}
	r.stepResults = []stepResult{{hasStarted: true, window: replay.Window{End: killedAt}}, {hasStarted: true, window: replay.Window{Begin: killedAt, End: startedAt}}}
	file, err := os.Create(r.getResultsPath())
	require.NoError(t, err)
	writer := results.NewWriter(file)
	r.summary.Series = make([]replay.Second, 10)
	r.summary.LatencyMs = replay.Latency{Count: 500, P99: new(2100.0), Max: new(2290.0)}
	for at := time.Duration(0); at < 10*time.Second; at += 20 * time.Millisecond {
		row := results.Row{Status: results.Accepted, Kind: results.KindFree, Latency: usualLatency, SentUnixMilli: r.timeZero.Add(at).UnixMilli()}
		second := &r.summary.Series[at/time.Second]
		if at+usualLatency > killedAt && isLastOutage {
			row.Status, second.Pending, r.summary.Pending = results.Pending, second.Pending+1, r.summary.Pending+1
		} else if at+usualLatency > killedAt && at < startedAt {
			row.Latency += startedAt - at
		}
		row.AnsweredUnixMilli = r.timeZero.Add(at + row.Latency).UnixMilli()
		require.NoError(t, writer.Write(row))
		if milliseconds := float64(row.Latency.Milliseconds()); second.LatencyMs.Count == 0 || milliseconds > *second.LatencyMs.Max {
			second.Second, second.LatencyMs = int64(at/time.Second), replay.Latency{Count: 1, P99: &milliseconds, Max: &milliseconds}
		}
	}
	require.NoError(t, writer.Flush())
	require.NoError(t, file.Close())
	return r
}

func TestDelayIsPlacedAfterItsFault(t *testing.T) {
	r := newOutageRehearsal(t, false)
	r.Limits, r.Timeline[1].Limits = []Limit{{"p99", 1000}}, []Limit{{"p50", 100}, {"min_throughput", 1}}
	text := r.buildRun().Format()
	require.Contains(t, text, `The p99 of "whole run" is above 1,000 ms: at 3.0 s, in "kill": measured 2,100 ms; the worst phase is "kill"`)
	require.Contains(t, text, `The p50 of "kill" is above 100 ms: at 3.0 s, in "kill": measured`)
	require.Contains(t, text, `The throughput of "kill" is below 1/s: at 3.0 s, in "kill": measured 0/s`)
	require.Contains(t, text, `The worst phase is "kill": the slowest transfer (2,290 ms) was due in it.`)

	require.Contains(t, newOutageRehearsal(t, true).buildRun().Format(), `A transfer got a wrong answer, or none: at 3.0 s, in "kill"`)
}

func TestPanicHasTheTimeOfItsStackDump(t *testing.T) {
	r := newPassingRehearsal(t)
	r.startedAt = r.timeZero
	crashedAt := r.timeZero.Add(8900 * time.Millisecond)
	r.logs["n0"] = []logRecord{{Time: r.timeZero.Add(time.Second), Release: "v1"}, {line: "panic: test", writtenAt: crashedAt}, {line: "goroutine 7 [running]:", writtenAt: crashedAt}}
	require.Contains(t, r.buildRun().Format(), `A node crashed: at 8.9 s, in "step": n0 (release v1) exited by itself`)
}

func TestInterruptAloneHasNoFailBadge(t *testing.T) {
	renderPage := func(r *rehearsal) string {
		require.NoError(t, r.buildRun().WriteFiles(r.outputDirectory))
		page, err := os.ReadFile(filepath.Join(r.outputDirectory, report.HTMLFileName))
		require.NoError(t, err)
		return string(page)
	}
	const failBadge = `</h1><span class="badge bad">fail`
	r := newPassingRehearsal(t)
	r.interruptErr, r.summary.Pending = context.Canceled, 5
	require.NotContains(t, renderPage(r), `class="badge bad"`)
	require.Contains(t, r.buildRun().Format(), "INTERRUPTED:")
	recordSample(r, changeProcess)
	require.Contains(t, renderPage(r), failBadge)
}
