package scenario

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/report"
)

const (
	wholeRunName = "whole run"
	// minGapDuration is the shortest time without a step that is a phase of its own. A shorter one
	// belongs to a neighboring phase.
	minGapDuration = 500 * time.Millisecond
)

// phaseWindow is a phase before it is measured.
type phaseWindow struct {
	replay.Window
	name string
	// actionKey is empty for a phase that does not change the network.
	actionKey string
	detail    string
	limits    []Limit
	// isInUnloadedFault is set by markUnloadedFaults.
	isInUnloadedFault bool
}

// listPhaseWindows returns, in order of time, the steps that started and the gaps between them
// up to end. Together they cover all that time.
func listPhaseWindows(steps []Step, results []stepResult, end time.Duration) []phaseWindow {
	var started, phases []phaseWindow
	for index, result := range results {
		if step := steps[index]; result.hasStarted {
			phase := phaseWindow{Window: result.window, name: step.Name, detail: result.detail, limits: step.Limits}
			if changesNetwork(step.Action) {
				phase.actionKey = step.Key
			}
			started = append(started, phase)
		}
	}
	slices.SortStableFunc(started, func(a, b phaseWindow) int { return cmp.Compare(a.Begin, b.Begin) })
	// The phases so far cover the time up to coveredEnd, at which phases[lastIndex] ends.
	coveredEnd, lastIndex, gapName := time.Duration(0), 0, "start"
	for _, phase := range started {
		if phase.Begin-coveredEnd >= minGapDuration {
			phases = append(phases, phaseWindow{Window: replay.Window{Begin: coveredEnd, End: phase.Begin}, name: gapName})
		} else {
			phase.Begin = min(phase.Begin, coveredEnd)
		}
		if phases = append(phases, phase); phase.End >= coveredEnd {
			coveredEnd, lastIndex, gapName = phase.End, len(phases)-1, "after "+phase.name
		}
	}
	if len(started) > 0 && end-coveredEnd >= minGapDuration {
		phases = append(phases, phaseWindow{Window: replay.Window{Begin: coveredEnd, End: end}, name: gapName})
	} else if len(started) > 0 {
		phases[lastIndex].End = max(coveredEnd, end)
	}
	return phases
}

// measurePhases fills in run's whole-run figures and phases, and returns the checks of the limits.
func (r *rehearsal) measurePhases(run *report.Run) ([]report.Check, error) {
	end := time.Duration(r.summary.DurationMs) * time.Millisecond
	phases := listPhaseWindows(r.Timeline, r.stepResults, end)
	var windows []replay.Window
	for _, phase := range phases {
		windows, end = append(windows, phase.Window), max(end, phase.End)
	}
	summaries, acceptedBySecond, err := replay.SummarizeWindows(r.getResultsPath(), r.timeZero, windows)
	if err != nil {
		return nil, err
	}
	r.markUnloadedFaults(phases, summaries)
	run.AcceptedBySecond = acceptedBySecond
	run.Total = report.Phase{
		Name: wholeRunName, EndSeconds: report.RoundSeconds(end), AcceptedPerSecond: r.summary.AcceptedPerSecond,
		LatencyMs: r.summary.LatencyMs, ConflictLatencyMs: r.summary.ConflictLatencyMs,
	}
	run.Total.SummarizeResources(run.Samples)
	checks := checkLimits(r.Limits, run.Total, run, r.listUnloadedSteps(phases, summaries)...)
	for index, phase := range phases {
		measured := report.Phase{
			Name: phase.name, Action: phase.actionKey, Detail: phase.detail, LatencyMs: summaries[index].LatencyMs,
			BeginSeconds: report.RoundSeconds(phase.Begin), EndSeconds: report.RoundSeconds(phase.End),
			AcceptedPerSecond: float64(summaries[index].AcceptedCount) / max(phase.End-phase.Begin, time.Millisecond).Seconds(),
		}
		measured.SummarizeResources(run.Samples)
		unloadedSteps := r.listUnloadedSteps(phases[index:index+1], summaries[index:index+1])
		run.Phases, checks = append(run.Phases, measured), append(checks, checkLimits(phase.limits, measured, run, unloadedSteps...)...)
	}
	return checks, nil
}

// markUnloadedFaults marks each sequence of waits and gaps that gets no row while the fault of an earlier step lasts.
func (r *rehearsal) markUnloadedFaults(phases []phaseWindow, summaries []replay.WindowSummary) {
	for stepIndex, step := range phases {
		if step.actionKey == "" {
			continue
		}
		endIndex, hasRows, end := stepIndex+1, false, step.End
		for ; endIndex < len(phases) && phases[endIndex].actionKey == ""; endIndex++ {
			hasRows, end = hasRows || summaries[endIndex].LatencyMs.Count > 0, max(end, phases[endIndex].End)
		}
		if !hasRows && end-step.End >= minGapDuration && hasFaultAt(r.events, r.timeZero.Add((step.End+end)/2).UnixMilli()) {
			for index := stepIndex + 1; index < endIndex; index++ {
				phases[index].isInUnloadedFault = true
			}
		}
	}
}

// hasFaultAt reports whether a command has a member stopped, paused, cut off or slowed down at unixMs.
func hasFaultAt(timeline events.Timeline, unixMs int64) (hasFault bool) {
	timeline.ScanPhases(events.ShortestFaults, func(current events.Phase) {
		if unixMs < current.BeginUnixMs || unixMs >= current.EndUnixMs {
			return
		}
		for _, node := range current.Nodes {
			hasFault = hasFault || node.Member && !node.Left && (!node.Running || node.Paused || len(node.Cuts)+len(node.LinkFaults) > 0)
		}
	})
	return hasFault
}

// listUnloadedSteps returns the names of the phases that change the network, and that outlast the trace or fall between two
// of its rows, and of those in an unloaded fault. summaries has one element for each phase. A generated load covers every step.
func (r *rehearsal) listUnloadedSteps(phases []phaseWindow, summaries []replay.WindowSummary) (names []string) {
	for index, phase := range phases {
		isBetweenRows := summaries[index].LatencyMs.Count == 0 && phase.End-phase.Begin >= minGapDuration
		if r.Load.TracePath != "" && (phase.isInUnloadedFault || phase.actionKey != "" && (isBetweenRows || phase.End.Milliseconds() > r.summary.DurationMs)) {
			names = append(names, phase.name)
		}
	}
	return names
}
