package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

func TestCheckLimits(t *testing.T) {
	phase := report.Phase{EndSeconds: 10, AcceptedPerSecond: 90, LatencyMs: replay.Latency{Count: 900, P50: new(100.0), P99: new(400.0)}}
	for limit, expected := range map[Limit]finding.Verdict{
		{"p50", 100}: finding.Pass, {"p99", 399}: finding.Fail, {"min_throughput", 90}: finding.Pass, {"min_throughput", 91}: finding.Fail,
		{"max", 1e9}:    finding.Fail, // The slowest transfer is pending.
		{"memory", 1e9}: finding.Unchecked,
	} {
		if verdict := report.CombineVerdicts(new(rehearsal).checkLimits([]Limit{limit}, phase, false, &report.Run{})); verdict != expected {
			t.Errorf("limit %v: verdict %s, expected %s", limit, verdict, expected)
		}
	}
}

func TestPhasesCoverEverySecond(t *testing.T) {
	newResult := func(beginMs, endMs int64) stepResult {
		return stepResult{hasStarted: true, window: replay.Window{Begin: time.Duration(beginMs) * time.Millisecond, End: time.Duration(endMs) * time.Millisecond}}
	}
	steps := []Step{{Name: "late"}, {Name: "long"}, {Name: "nested"}, {Name: "skipped"}, {Name: "next"}}
	stepResults := []stepResult{newResult(21_000, 30_000), newResult(5000, 20_000), newResult(8000, 10_000), {}, newResult(30_400, 39_600)}
	var phases []string
	for _, phase := range listPhaseWindows(steps, stepResults, 40*time.Second) {
		phases = append(phases, fmt.Sprint(phase.name, " ", phase.Begin, "-", phase.End))
	}
	require.Equal(t, []string{"start 0s-5s", "long 5s-20s", "nested 8s-10s", "after long 20s-21s", "late 21s-30s", "next 30s-40s"}, phases)
}

// newPassingRehearsal returns the record of a rehearsal of one step and two nodes, in which nothing went wrong.
func newPassingRehearsal(t *testing.T) *rehearsal {
	timeZero := time.UnixMilli(1_000_000)
	r := &rehearsal{outputDirectory: t.TempDir(), timeZero: timeZero, endedAt: timeZero.Add(time.Minute), summary: &replay.Summary{DurationMs: 10_000}}
	var header bytes.Buffer
	require.NoError(t, results.NewWriter(&header).Flush())
	require.NoError(t, os.WriteFile(r.getResultsPath(), header.Bytes(), 0o600))
	r.parameters = &chain.Parameters{EvictionTimeoutMs: 3000}
	r.Timeline = []Step{{Name: "step", Key: "drain", Action: &DrainAction{}}}
	r.stepResults = []stepResult{{hasStarted: true, window: replay.Window{Begin: 8 * time.Second, End: 10 * time.Second}}}
	r.auditReport = &audit.Report{Verdict: finding.Pass, Promises: []audit.Promise{{ID: "P1", Verdict: finding.Pass}, {ID: "P4"}}}
	r.monitor, r.conformance, r.logs = newMonitor(timeZero), &conformanceRunner{stopTimeline: func(error) {}}, map[string][]logRecord{"n0": {{line: "a line"}}}
	recordSample(r, func(*inventory.NodeStatus) {})
	recordConformance(r, "v1", finding.Pass)
	return r
}

// recordSample records a sample in which change applies to n0, a second after the previous sample.
func recordSample(r *rehearsal, change func(*inventory.NodeStatus)) {
	status := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active}, PID: 1, Release: "v1"}
	status.SetDetail(&client.Status{Health: client.HealthServing, Member: true, Voting: true, ValidatorID: "key", RosterSize: 2, CPUSeconds: 0.1 * float64(len(r.monitor.samples))})
	change(&status)
	now := r.timeZero.Add(time.Duration(len(r.monitor.samples)) * time.Second)
	other := inventory.NodeStatus{Node: inventory.Node{Name: "n1", State: inventory.Active}}
	other.SetDetail(&client.Status{Health: client.HealthServing})
	r.monitor.recordStatuses(&observe.Report{RosterSize: status.Detail.RosterSize, Nodes: []inventory.NodeStatus{status, other}}, now, now)
}

func recordConformance(r *rehearsal, release string, verdict finding.Verdict) {
	result := conformance.Result{Finding: finding.New("exact_balance", verdict, finding.Location{Time: r.timeZero, Node: "n0"}, "the message")}
	r.conformance.recordReport(conformance.NodeReport{Node: "n0", Release: release, Verdict: verdict, Results: []conformance.Result{result}}, func(string, ...any) {})
}

func recordEvent(r *rehearsal, offset time.Duration, action events.Action) {
	unixMs := r.timeZero.Add(offset).UnixMilli()
	r.events = append(r.events, events.Event{Action: action, Nodes: []string{"n0"}, BeginUnixMs: unixMs, EndUnixMs: unixMs})
}

func changeProcess(status *inventory.NodeStatus) { status.PID++ }
func changeKey(status *inventory.NodeStatus)     { status.Detail.ValidatorID = "another key" }
func evictNode(status *inventory.NodeStatus)     { status.Detail.RosterSize = 1 }

func TestEveryProblemDecidesTheVerdict(t *testing.T) {
	require.Equal(t, finding.Pass, newPassingRehearsal(t).buildRun().Verdict)
	failure := errors.New("the cause")
	setHealth := func(health string) func(*rehearsal) {
		return func(r *rehearsal) { recordSample(r, func(status *inventory.NodeStatus) { status.Health = health }) }
	}
	for name, test := range map[string]struct {
		change        func(*rehearsal)
		expected      finding.Verdict
		expectedCheck string
	}{
		"audit fails": {func(r *rehearsal) {
			r.auditReport.Promises[0] = audit.Promise{ID: "P1", Verdict: finding.Fail, Findings: []finding.Finding{finding.New("history", finding.Fail, finding.Location{}, "lost")}}
		}, finding.Fail, "P1"},
		"audit lacks evidence":  {func(r *rehearsal) { r.auditReport.Promises[1].MissingEvidence = []string{"heights"} }, finding.Unchecked, "P4"},
		"audit does not finish": {func(r *rehearsal) { r.auditErr = failure }, finding.Unchecked, "The audit finishes"},
		"no audit":              {func(r *rehearsal) { r.auditReport = nil }, finding.Unchecked, "The audit finishes"},
		"wrong answer":          {func(r *rehearsal) { r.summary.ViolationCount, r.summary.Violations = 1, []string{"row 3"} }, finding.Fail, "Every transfer"},
		"pending transfer":      {func(r *rehearsal) { r.summary.Pending = 1 }, finding.Fail, "Every transfer"},
		"load fails":            {func(r *rehearsal) { r.loadErr = failure }, finding.Fail, "Every transfer"},
		"no load":               {func(r *rehearsal) { r.summary = nil }, finding.Fail, "Every transfer"},
		"no results":            {func(r *rehearsal) { r.outputDirectory = t.TempDir() }, finding.Fail, "Every transfer"},
		"start fails":           {func(r *rehearsal) { r.startErr = failure }, finding.Fail, "The network starts"},
		"interrupt":             {func(r *rehearsal) { r.interruptErr = failure }, finding.Fail, "The rehearsal runs to its end"},
		"cleanup fails":         {func(r *rehearsal) { r.cleanupErr = failure }, finding.Fail, "The network is deleted"},
		"step fails":            {func(r *rehearsal) { r.stepResults[0].err = failure }, finding.Fail, "step"},
		"limit exceeded":        {func(r *rehearsal) { r.Limits = []Limit{{"min_throughput", 1}} }, finding.Fail, "whole run: throughput"},
		"limit lacks samples":   {func(r *rehearsal) { r.Timeline[0].Limits = []Limit{{"memory", 1}} }, finding.Unchecked, "step: memory"},
		"divergence":            {setHealth(client.HealthDiverged), finding.Fail, "No node diverges"},
		"no recovery":           {setHealth(client.HealthCatchingUp), finding.Fail, "The other nodes serve"},
		"crash":                 {func(r *rehearsal) { recordSample(r, changeProcess) }, finding.Fail, "No node crashes"},
		"crash before a kill":   {func(r *rehearsal) { recordSample(r, changeProcess); recordEvent(r, 2*time.Second, events.Kill) }, finding.Fail, "No node crashes"},
		"new key after a kill":  {func(r *rehearsal) { recordSample(r, changeKey); recordEvent(r, time.Second, events.Kill) }, finding.Fail, "No intact node"},
		"eviction":              {func(r *rehearsal) { recordSample(r, evictNode); recordEvent(r, 0, events.Kill) }, finding.Fail, "No intact node"},
		"archive prunes": {func(r *rehearsal) {
			for first := range uint64(2) {
				recordSample(r, func(status *inventory.NodeStatus) {
					status.Detail.Archive, status.Detail.HistoryRanges = true, []client.HeightRange{{First: 1 + first, Last: 9}}
				})
			}
		}, finding.Fail, "Every disk"},
		"snapshots pile up": {func(r *rehearsal) {
			files := fstest.MapFS{}
			for height := range maxSnapshotCount + 1 {
				files[fmt.Sprintf("snapshots/%d.snapshot", height)] = &fstest.MapFile{}
			}
			require.NoError(t, os.CopyFS(r.outputDirectory, files))
			recordSample(r, func(status *inventory.NodeStatus) {
				status.Host, status.DataDirectory = inventory.LocalHost, r.outputDirectory
			})
		}, finding.Fail, "Every disk"},
		"height lost in a crash": {func(r *rehearsal) {
			recordSample(r, func(status *inventory.NodeStatus) { status.AcceptedHeight = 9 })
			recordEvent(r, 1500*time.Millisecond, events.Kill)
			recordSample(r, changeProcess)
			restartedAt := r.timeZero.Add(2 * time.Second)
			r.logs["n0"] = []logRecord{{Time: restartedAt, Message: logStarted, Release: "v1"}, {Time: restartedAt, Message: logRestored, Height: 8}}
		}, finding.Fail, "Every disk"},
		"logged error": {func(r *rehearsal) { r.logs["n0"][0].Level, r.logs["n0"][0].Time = "ERROR", r.timeZero }, finding.Fail, "No node logs"},
		"error before the end of a log": {func(r *rehearsal) {
			r.logSearch.matches = map[string][]logRecord{"n70": {{Level: "ERROR", Time: r.timeZero}}}
		}, finding.Fail, "No node logs"},
		"unsearched log": {func(r *rehearsal) { r.logSearch.err = os.ErrDeadlineExceeded }, finding.Unchecked, "No node logs"},
		"no logs":        {func(r *rehearsal) { r.logs = nil }, finding.Unchecked, "No node logs"},
		"conformance fails once": {func(r *rehearsal) {
			recordConformance(r, "v1", finding.Fail)
			recordConformance(r, "v1", finding.Pass)
		}, finding.Fail, "Release v1 conforms"},
		"release never checked": {func(r *rehearsal) { recordSample(r, func(status *inventory.NodeStatus) { status.Release = "v2" }) }, finding.Unchecked, "Release v2 conforms"},
		"release checked in part": {func(r *rehearsal) {
			recordSample(r, func(status *inventory.NodeStatus) { status.Release = "v2" })
			recordConformance(r, "v2", finding.Unchecked)
		}, finding.Unchecked, "Release v2 conforms"},
		"missing exercise": {func(r *rehearsal) { r.Requirements = map[string][]exercise{"v1": {useStateSync}} }, finding.Fail, "Release v1 does what"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPassingRehearsal(t)
			test.change(r)
			run := r.buildRun()
			problems := run.SummarizeProblems()
			require.Equal(t, test.expected, run.Verdict, run.Format())
			require.Len(t, problems, 1, run.Format())
			require.Contains(t, problems[0].Name, test.expectedCheck)
			if first := problems[0].First; test.expected == finding.Fail && (first.Time.IsZero() || first.Check == "" || first.Message == "") {
				t.Errorf("the finding %+v lacks its time, its check or its message", first)
			}
		})
	}
}

func TestFailedConformanceCheckStopsTheTimeline(t *testing.T) {
	r := newPassingRehearsal(t)
	var cause error
	r.conformance.stopTimeline = func(err error) { cause = err }
	recordConformance(r, "v1", finding.Unchecked)
	require.NoError(t, cause)
	recordConformance(r, "v1", finding.Fail)
	require.ErrorContains(t, cause, "exact_balance")
}

func TestEventsExplainChanges(t *testing.T) {
	for action, change := range map[events.Action]func(*inventory.NodeStatus){events.Kill: changeProcess, events.Wipe: changeKey, events.Drain: evictNode} {
		r := newPassingRehearsal(t)
		recordEvent(r, 500*time.Millisecond, action)
		recordSample(r, change)
		recordConformance(r, "v1", finding.Unchecked)
		run := r.buildRun()
		require.Equal(t, finding.Pass, run.Verdict, run.Format())
	}
}

func TestEvictionAfterTheTimeoutPasses(t *testing.T) {
	r := newPassingRehearsal(t)
	for range 2 {
		recordSample(r, func(status *inventory.NodeStatus) { status.Cuts = []uint64{1} })
	}
	recordSample(r, evictNode)
	require.Len(t, r.monitor.rosterDecreases, 1)
	require.Equal(t, finding.Pass, r.buildRun().Verdict)
}

func TestMonitorMeasuresCPUWithinOneProcess(t *testing.T) {
	r := newPassingRehearsal(t)
	recordSample(r, func(*inventory.NodeStatus) {})
	recordSample(r, changeProcess)
	require.Equal(t, 0.1, r.monitor.samples[1].CPUCores.Max)
	require.Zero(t, r.monitor.samples[2].CPUCores.Max)
}

func TestFailedReportSaysWhenWhyAndWhere(t *testing.T) {
	r := newPassingRehearsal(t)
	r.stepResults[0].err = errors.New("n0 is stalled; see `snownet status`, or raise --timeout\nRun 'snownet recover'")
	r.Timeline = append(r.Timeline, Step{Name: "later wait", Index: 1, Action: &WaitAction{}, Limits: []Limit{{"p99", 1}}})
	run := r.buildRun()
	require.NoError(t, errors.Join(r.saveLogs(run), run.WriteFiles(r.outputDirectory)))
	text := run.Format()
	require.Contains(t, text, `The step "step" failed: at 10.0 s, in "step": n0 is stalled (see logs/n0.log)`)
	require.NotContains(t, text, "snownet")
	for _, name := range []string{"later wait", "later wait: p99 at most 1 ms"} {
		require.True(t, slices.ContainsFunc(run.Checks, func(check report.Check) bool { return check.Name == name && check.Detail == "skipped" }), text)
	}
	page, err := os.ReadFile(filepath.Join(r.outputDirectory, report.HTMLFileName))
	require.NoError(t, err)
	require.Contains(t, string(page), `<a href="./logs/n0.log">`)
	require.FileExists(t, filepath.Join(r.outputDirectory, "logs", "n0.log"))
}

// TestSettingsIdentifyTheScenario changes one line of a scenario at a time.
func TestSettingsIdentifyTheScenario(t *testing.T) {
	listSettings := func(text string) map[string]string {
		scenario, err := decodeScenario([]byte(text), ".", Overrides{})
		require.NoError(t, err)
		return (&rehearsal{Scenario: *scenario, parameters: &scenario.Network.Parameters}).listSettings()
	}
	base := listSettings(completeScenario)
	require.Equal(t, base, listSettings(strings.Replace(completeScenario, "seed: 7", "seed: 8", 1)))
	for old, changed := range map[string]string{
		"nodes: 6": "nodes: 6\n  proposers: 3", "[n1, n7]": "[n1, n2]", "wait: 10s": "wait: 11s", "at: 4s": "at: 5s",
		"batch: 2": "batch: 3", "{max: 2s}": "{max: 1s}", "memory: 1KiB": "memory: 2KiB", "pause:": "kill:",
	} {
		require.NotEqual(t, base, listSettings(strings.Replace(completeScenario, old, changed, 1)), changed)
	}
}
