package scenario

import (
	"cmp"
	"maps"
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
	// isCanceled is set for a step that did not run to its end.
	isCanceled bool
}

// listPhaseWindows returns, in order of time, the steps that started and the gaps between them
// up to end. Together they cover all that time.
func listPhaseWindows(steps []Step, results []stepResult, end time.Duration) []phaseWindow {
	var started, phases []phaseWindow
	for index, result := range results {
		if step := steps[index]; result.hasStarted {
			phase := phaseWindow{Window: result.window, name: step.Name, detail: result.detail, limits: step.Limits, isCanceled: result.isCanceled}
			// The report states whole milliseconds, and must state the bounds that were measured.
			phase.Begin, phase.End = phase.Begin.Truncate(time.Millisecond), phase.End.Truncate(time.Millisecond)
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
	isLoadInterrupted := r.interruptErr != nil && r.summary.Interruption != ""
	if isLoadInterrupted { // The load's duration includes the rows that it had planned ahead.
		end = min(end, max(0, r.interruptedAt.Sub(r.timeZero)).Truncate(time.Millisecond))
	}
	phases := listPhaseWindows(r.Timeline, r.stepResults, end)
	var windows []replay.Window
	for _, phase := range phases {
		windows, end = append(windows, phase.Window), max(end, phase.End)
	}
	summaries, acceptedBySecond, err := replay.SummarizeWindows(r.getResultsPath(), r.timeZero, windows)
	if err != nil {
		return nil, err
	}
	if err := r.markUnloadedFaults(phases, end); err != nil {
		return nil, err
	}
	run.AcceptedBySecond = acceptedBySecond
	run.Total = report.Phase{
		Name: wholeRunName, EndSeconds: report.RoundSeconds(end), AcceptedPerSecond: r.summary.AcceptedPerSecond,
		LatencyMs: r.summary.LatencyMs, ConflictLatencyMs: r.summary.ConflictLatencyMs,
	}
	run.Total.SummarizeResources(run.Samples)
	for index, phase := range phases {
		measured := report.Phase{
			Name: phase.name, Action: phase.actionKey, Detail: phase.detail, LatencyMs: summaries[index].LatencyMs,
			BeginSeconds: report.RoundSeconds(phase.Begin), EndSeconds: report.RoundSeconds(phase.End),
			AcceptedPerSecond: float64(summaries[index].AcceptedCount) / max(phase.End-phase.Begin, time.Millisecond).Seconds(),
		}
		measured.SummarizeResources(run.Samples)
		run.Phases = append(run.Phases, measured)
	}
	if len(phases) > 1 && run.Total.LatencyMs.Count > 0 {
		run.WorstPhase = run.FindPhase(min(r.findDelayBegin(0, run.Total.EndSeconds), run.Total.EndSeconds-0.001))
	}
	checks := r.checkLimits(r.Limits, run.Total, isLoadInterrupted, run, r.listUnloadedSteps(phases, summaries)...)
	for index, phase := range phases {
		checks = append(checks, r.checkLimits(phase.limits, run.Phases[index], phase.isCanceled, run, r.listUnloadedSteps(phases[index:index+1], summaries[index:index+1])...)...)
	}
	return checks, nil
}

// findDelayBegin returns when the slowest of the transfers that were scheduled from beginSeconds to endSeconds was
// due. A fault delays the transfers in flight, so their scheduled times precede it, whereas this time follows it.
func (r *rehearsal) findDelayBegin(beginSeconds, endSeconds float64) float64 {
	window := replay.Window{Begin: time.Duration(beginSeconds * float64(time.Second)), End: time.Duration(endSeconds * float64(time.Second))}
	scheduledAt, latency, err := replay.FindSlowestTransfer(r.getResultsPath(), r.timeZero, window)
	if err != nil { // The check of the load reports it.
		return beginSeconds
	}
	return (scheduledAt + min(latency, r.getUsualLatency(scheduledAt))).Seconds()
}

// getUsualLatency returns the highest latency of the last second before scheduledAt in which all were under 1 s.
func (r *rehearsal) getUsualLatency(scheduledAt time.Duration) time.Duration {
	for _, second := range slices.Backward(cmp.Or(r.summary, &replay.Summary{}).Series) {
		if second.Second < int64(scheduledAt.Seconds()) && second.LatencyMs.Max != nil && *second.LatencyMs.Max < 1000 {
			return time.Duration(*second.LatencyMs.Max * float64(time.Millisecond))
		}
	}
	return 0
}

// listFaultWindows returns, in order, the spans between time zero and end in which a command has a
// member stopped, paused, cut off or slowed down. Each change of those faults begins a new span.
func (r *rehearsal) listFaultWindows(end time.Duration) (windows []replay.Window) {
	type faultState struct {
		isStopped, isPaused      bool
		cutCount, linkFaultCount int
	}
	var previous map[string]faultState
	getOffset := func(unixMs int64) time.Duration {
		return time.Duration(min(max(0, unixMs-r.timeZero.UnixMilli()), end.Milliseconds())) * time.Millisecond
	}
	r.events.ScanPhases(events.ShortestFaults, func(current events.Phase) {
		window := replay.Window{Begin: getOffset(current.BeginUnixMs), End: getOffset(current.EndUnixMs)}
		if window.Begin == window.End {
			return
		}
		faults := map[string]faultState{}
		for name, node := range current.Nodes {
			if state := (faultState{!node.Running, node.Paused, len(node.Cuts), len(node.LinkFaults)}); node.Member && !node.Left && state != (faultState{}) {
				faults[name] = state
			}
		}
		if len(faults) > 0 && maps.Equal(faults, previous) {
			windows[len(windows)-1].End = window.End
		} else if len(faults) > 0 {
			windows = append(windows, window)
		}
		previous = faults
	})
	return windows
}

// mayLoadPause reports whether a step can lack load. Any other generated load covers every step.
func (r *rehearsal) mayLoadPause() bool {
	return r.Load.TracePath != "" || r.Load.Schedule.ReachesZero()
}

// markUnloadedFaults marks the phases that overlap a sequence of adjacent faults which lasts for
// minGapDuration and gets no row of a trace. It considers the faults until end.
func (r *rehearsal) markUnloadedFaults(phases []phaseWindow, end time.Duration) error {
	if !r.mayLoadPause() {
		return nil
	}
	faults := r.listFaultWindows(end)
	isLoaded, err := replay.FindLoadedWindows(r.getResultsPath(), r.timeZero, faults)
	if err != nil {
		return err
	}
	var unloaded []replay.Window
	for index, fault := range faults {
		switch last := len(unloaded) - 1; {
		case isLoaded[index]:
		case last >= 0 && unloaded[last].End == fault.Begin:
			unloaded[last].End = fault.End
		default:
			unloaded = append(unloaded, fault)
		}
	}
	for index, phase := range phases {
		phases[index].isInUnloadedFault = slices.ContainsFunc(unloaded, func(fault replay.Window) bool {
			// A phase next to the fault may overlap it briefly. One of the phases that cover it has a longer overlap, or lies within it.
			overlap := min(phase.End, fault.End) - max(phase.Begin, fault.Begin)
			return fault.End-fault.Begin >= minGapDuration && overlap >= min(minGapDuration/2, phase.End-phase.Begin)
		})
	}
	return nil
}

// listUnloadedSteps returns the names of the phases that change the network, and that outlast the trace or fall between two
// of its rows, and of those in an unloaded fault. summaries has one element for each phase.
func (r *rehearsal) listUnloadedSteps(phases []phaseWindow, summaries []replay.WindowSummary) (names []string) {
	for index, phase := range phases {
		isBetweenRows := summaries[index].LatencyMs.Count == 0 && phase.End-phase.Begin >= minGapDuration
		if r.mayLoadPause() && (phase.isInUnloadedFault || phase.actionKey != "" && (isBetweenRows || phase.End.Milliseconds() > r.summary.DurationMs)) {
			names = append(names, phase.name)
		}
	}
	return names
}
