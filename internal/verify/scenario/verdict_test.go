package scenario

import (
	"maps"
	"slices"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/cluster"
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
