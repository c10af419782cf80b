package scenario

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/verify/audit"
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
		if verdict := report.CombineVerdicts(checkLimits([]Limit{limit}, phase)); verdict != expected {
			t.Errorf("limit %v: verdict %s, expected %s", limit, verdict, expected)
		}
	}
}

func TestGapsBetweenStepsArePhases(t *testing.T) {
	newResult := func(begin, end time.Duration) stepResult {
		return stepResult{hasStarted: true, window: replay.Window{Begin: begin, End: end}}
	}
	steps := []Step{{Name: "late"}, {Name: "long"}, {Name: "nested"}, {Name: "skipped"}}
	var names []string
	for _, phase := range listPhaseWindows(steps, []stepResult{newResult(30*time.Second, 39*time.Second), newResult(5*time.Second, 20*time.Second), newResult(8*time.Second, 10*time.Second), {}}, 40*time.Second) {
		names = append(names, phase.name+" "+phase.Begin.String())
	}
	if expected := []string{"start 0s", "long 5s", "nested 8s", "after long 20s", "late 30s"}; !slices.Equal(names, expected) {
		t.Errorf("phases %q, expected %q", names, expected)
	}
}

func TestMonitorDistinguishesCrashesFromFaults(t *testing.T) {
	timeZero := time.UnixMilli(1_000_000)
	observer := newMonitor(timeZero)
	names := []string{"steady", "killed", "crashed", "respawned", "diverged"}
	for index, pids := range [][]int{{1, 2, 3, 4, 5}, {1, 0, 0, 14, 5}, {1, 12, 0, 14, 5}} {
		var statuses cluster.Report
		for nodeIndex, name := range names {
			status := cluster.NodeStatus{Node: cluster.Node{Name: name, State: cluster.Active}, PID: pids[nodeIndex], Health: cluster.HealthStopped}
			if status.PID != 0 {
				status.Health, status.Detail = client.HealthServing, &client.Status{CPUSeconds: float64(index)}
			}
			if name == "diverged" && index == 1 {
				status.Health = client.HealthDiverged
			}
			statuses.Nodes = append(statuses.Nodes, status)
		}
		now := timeZero.Add(time.Duration(index) * 10 * time.Second)
		observer.recordStatuses(&statuses, now, now)
	}
	events := []cluster.Event{
		{Action: cluster.EventKill, Nodes: []string{"killed"}, BeginUnixMs: 1_005_000, EndUnixMs: 1_005_010},
		{Action: cluster.EventKill, Nodes: []string{"crashed"}, BeginUnixMs: 1_015_000, EndUnixMs: 1_015_010},
	}
	if crashed := slices.Sorted(maps.Keys(observer.findCrashes(events))); !slices.Equal(crashed, []string{"crashed", "respawned"}) {
		t.Errorf("crashed nodes %q, expected those whose exit no event explains", crashed)
	}
	if len(observer.divergences) != 1 || observer.divergences["diverged"] == "" {
		t.Errorf("divergences %v, expected the node that diverged in one sample", observer.divergences)
	}
	if cpu := observer.samples[1].CPUCores; *cpu != (report.Spread{Min: 0.1, Median: 0.1, Max: 0.1}) {
		t.Errorf("CPU %+v, expected 1 s in 10 s for each process that both samples saw", *cpu)
	}
}

// newPassingRehearsal returns the record of a rehearsal of one step in which nothing went wrong.
func newPassingRehearsal(t *testing.T) *rehearsal {
	r := &rehearsal{outputDirectory: t.TempDir(), timeZero: time.Now(), summary: &replay.Summary{DurationMs: 10_000}}
	writer := bytes.Buffer{}
	require.NoError(t, results.NewWriter(&writer).Flush())
	require.NoError(t, os.WriteFile(r.getResultsPath(), writer.Bytes(), 0o600))
	r.Timeline, r.stepResults = []Step{{Name: "step", Action: Drain}}, []stepResult{{hasStarted: true}}
	r.auditReport = &audit.Report{Verdict: finding.Pass, Promises: []audit.Promise{{ID: "P1", Verdict: finding.Pass}, {ID: "P4"}}}
	r.monitor = newMonitor(r.timeZero)
	r.monitor.latest = &cluster.Report{}
	return r
}

func TestEveryProblemDecidesTheVerdict(t *testing.T) {
	require.Equal(t, finding.Pass, newPassingRehearsal(t).buildRun(time.Now()).Verdict)
	failure := errors.New("the cause")
	for name, test := range map[string]struct {
		change        func(*rehearsal)
		expected      finding.Verdict
		expectedCheck string
	}{
		"audit fails": {func(r *rehearsal) {
			r.auditReport.Promises[0].Verdict, r.auditReport.Promises[0].ViolationCount = finding.Fail, 1
		}, finding.Fail, "P1"},
		"audit lacks evidence":       {func(r *rehearsal) { r.auditReport.Promises[1].MissingEvidence = []string{"heights"} }, finding.Unchecked, "P4"},
		"audit does not finish":      {func(r *rehearsal) { r.auditErr = failure }, finding.Unchecked, "The audit finishes"},
		"no audit":                   {func(r *rehearsal) { r.auditReport = nil }, finding.Unchecked, "The audit finishes"},
		"wrong answer":               {func(r *rehearsal) { r.summary.ViolationCount, r.summary.Violations = 1, []string{"row 3"} }, finding.Fail, "Every transfer"},
		"pending transfer":           {func(r *rehearsal) { r.summary.Pending = 1 }, finding.Fail, "Every transfer"},
		"load fails":                 {func(r *rehearsal) { r.loadErr = failure }, finding.Fail, "Every transfer"},
		"no load":                    {func(r *rehearsal) { r.summary, r.loadErr = nil, failure }, finding.Fail, "Every transfer"},
		"no results":                 {func(r *rehearsal) { r.outputDirectory = t.TempDir() }, finding.Fail, "Every transfer"},
		"start fails":                {func(r *rehearsal) { r.startErr = failure }, finding.Fail, "The network starts"},
		"interrupt":                  {func(r *rehearsal) { r.interruptErr = failure }, finding.Fail, "The rehearsal runs to its end"},
		"cleanup fails":              {func(r *rehearsal) { r.cleanupErr = failure }, finding.Fail, "The network is deleted"},
		"step fails":                 {func(r *rehearsal) { r.stepResults[0].err = failure }, finding.Fail, "step"},
		"limit exceeded":             {func(r *rehearsal) { r.Limits = []Limit{{"min_throughput", 1}} }, finding.Fail, "whole run: throughput"},
		"step's limit lacks samples": {func(r *rehearsal) { r.Timeline[0].Limits = []Limit{{"memory", 1}} }, finding.Unchecked, "step: memory"},
		"divergence":                 {func(r *rehearsal) { recordNode(r, 1, client.HealthDiverged) }, finding.Fail, "No node diverges"},
		"crash": {func(r *rehearsal) {
			recordNode(r, 1, client.HealthServing)
			recordNode(r, 2, client.HealthServing)
		}, finding.Fail, "No node crashes"},
		"no recovery": {func(r *rehearsal) { recordNode(r, 1, client.HealthCatchingUp) }, finding.Fail, "The other nodes serve"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPassingRehearsal(t)
			test.change(r)
			run := r.buildRun(time.Now())
			require.Equal(t, test.expected, run.Verdict, run.Format())
			require.Len(t, run.ListProblems(), 1, run.Format())
			require.Contains(t, run.ListProblems()[0].Name, test.expectedCheck)
		})
	}
}

// recordNode records a sample of a network with one node.
func recordNode(r *rehearsal, pid int, health string) {
	status := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active}, PID: pid, Health: health}
	r.monitor.recordStatuses(&cluster.Report{Nodes: []inventory.NodeStatus{status}}, time.Now(), time.Now())
}
