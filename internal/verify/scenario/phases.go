package scenario

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/verify/report"
)

const (
	wholeRunName = "whole run"
	// minGapDuration is the shortest time without a step that is a phase of its own. It exceeds the
	// second for which a stopped load continues.
	minGapDuration = 2 * time.Second
)

// phaseWindow is a phase before it is measured.
type phaseWindow struct {
	replay.Window
	name   string
	action Action
	detail string
	limits []Limit
}

// listPhaseWindows returns, in order of time, the steps that started and the gaps between them
// within the first loadDuration.
func listPhaseWindows(steps []Step, results []stepResult, loadDuration time.Duration) []phaseWindow {
	var started, phases []phaseWindow
	for index, result := range results {
		if step := steps[index]; result.hasStarted {
			started = append(started, phaseWindow{result.window, step.Name, step.Action, result.detail, step.Limits})
		}
	}
	slices.SortStableFunc(started, func(a, b phaseWindow) int { return cmp.Compare(a.Begin, b.Begin) })
	gap := phaseWindow{name: "start", action: Wait}
	appendGap := func(end time.Duration) {
		if gap.End = end; gap.End-gap.Begin >= minGapDuration {
			phases = append(phases, gap)
		}
	}
	for _, phase := range started {
		appendGap(phase.Begin)
		phases = append(phases, phase)
		if phase.End >= gap.Begin {
			gap.Begin, gap.name = phase.End, "after "+phase.name
		}
	}
	if len(started) > 0 {
		appendGap(loadDuration)
	}
	return phases
}

// measurePhases fills in run's whole-run figures and phases, and returns the checks of the limits.
func (r *rehearsal) measurePhases(run *report.Run) ([]report.Check, error) {
	var loadDuration time.Duration
	if series := r.summary.Series; len(series) > 0 {
		loadDuration = time.Duration(series[len(series)-1].Second) * time.Second
	}
	phases := listPhaseWindows(r.Timeline, r.stepResults, loadDuration)
	var windows []replay.Window
	end := time.Duration(r.summary.DurationMs) * time.Millisecond
	for _, phase := range phases {
		windows, end = append(windows, phase.Window), max(end, phase.End)
	}
	summaries, acceptedBySecond, err := replay.SummarizeWindows(r.getResultsPath(), r.timeZero, windows)
	if err != nil {
		return nil, err
	}
	run.AcceptedBySecond = acceptedBySecond
	run.Total = report.Phase{
		Name: wholeRunName, EndSeconds: report.RoundSeconds(end), AcceptedPerSecond: r.summary.AcceptedPerSecond,
		LatencyMs: r.summary.LatencyMs, ConflictLatencyMs: r.summary.ConflictLatencyMs,
	}
	run.Total.SummarizeResources(run.Samples)
	checks := checkLimits(r.Limits, run.Total)
	for index, phase := range phases {
		measured := report.Phase{
			Name: phase.name, Detail: phase.detail, LatencyMs: summaries[index].LatencyMs,
			BeginSeconds: report.RoundSeconds(phase.Begin), EndSeconds: report.RoundSeconds(phase.End),
			AcceptedPerSecond: float64(summaries[index].AcceptedCount) / max(phase.End-phase.Begin, time.Millisecond).Seconds(),
		}
		if phase.action != Wait {
			measured.Action = string(phase.action)
		}
		measured.SummarizeResources(run.Samples)
		run.Phases, checks = append(run.Phases, measured), append(checks, checkLimits(phase.limits, measured)...)
	}
	return checks, nil
}
