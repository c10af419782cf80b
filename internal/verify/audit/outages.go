package audit

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
)

// startMarginMs is how long after its EventStart a process may say that it began.
const startMarginMs = 3000

// observedProcess is one process of a node that answered a request sent at aliveUnixMs. It counts
// as up from readyUnixMs.
type observedProcess struct{ startedUnixMs, readyUnixMs, aliveUnixMs int64 }

// recordProcess returns a copy of processes that ends with reported. A process is
// ready when it first serves, and at most maxStartTimeMs after it began.
func recordProcess(processes []observedProcess, reported events.Process, sentUnixMs int64) []observedProcess {
	if last := len(processes) - 1; last >= 0 && processes[last].startedUnixMs == reported.StartedUnixMs {
		processes = processes[:last]
	}
	readyUnixMs := min(cmp.Or(reported.FirstServedUnixMs, math.MaxInt64), reported.StartedUnixMs+maxStartTimeMs)
	return append(slices.Clip(processes), observedProcess{reported.StartedUnixMs, readyUnixMs, sentUnixMs})
}

// addLoggedProcess returns processes, followed by the one that end logged for the node unless the audit saw it too.
func addLoggedProcess(processes []observedProcess, name string, end events.Event) []observedProcess {
	logged, isLogged := end.Processes[name]
	if !isLogged || slices.ContainsFunc(processes, func(process observedProcess) bool { return process.startedUnixMs == logged.StartedUnixMs }) {
		return processes
	}
	logged.FirstServedUnixMs = cmp.Or(logged.FirstServedUnixMs, end.BeginUnixMs) // Its outage must not extend into the next run.
	return recordProcess(processes, logged, end.BeginUnixMs)
}

// listSuspensions returns an outage for each suspension of process, without the earlier ones that began until knownUnixMs.
// It assumes one for the time whose suspensions the process may have forgotten.
func listSuspensions(name string, process events.Process, knownUnixMs int64) (outages []outage) {
	if earlier := process.EarlierSuspensions; len(earlier) >= client.MaxEarlierSuspensions && earlier[0][0] > knownUnixMs {
		outages = append(outages, outage{name, min(max(process.StartedUnixMs, knownUnixMs), earlier[0][0]), earlier[0][0], true})
	}
	for _, span := range process.EarlierSuspensions {
		if span[0] > knownUnixMs {
			outages = append(outages, outage{name, span[0], span[1], false})
		}
	}
	if process.SuspensionBeginUnixMs != 0 {
		outages = append(outages, outage{name, process.SuspensionBeginUnixMs, process.SuspensionEndUnixMs, false})
	}
	return outages
}

// listOutages returns the outages that the audit observed or that nodes reported, and infers those
// of nodes that died without an event.
func (a *auditor) listOutages(timeline events.Timeline) ([]outage, error) {
	views := a.getViews()
	var outages []outage
	startUnixMs := map[string]int64{}   // holds the nodes that run according to the events
	pauses := map[string]events.Event{} // holds the event that paused each paused node
	inspectRun := func(name string, end events.Event) {
		evidence := end
		_, hasAnswered := end.Processes[name]
		if pause, isPaused := pauses[name]; isPaused && !hasAnswered {
			evidence = pause
		}
		if since, isRunning := startUnixMs[name]; isRunning {
			isSilent := slices.Contains(evidence.SilentNodes, name)
			outages = append(outages, listUnrecordedOutages(name, addLoggedProcess(views[name].processes, name, evidence), since, end, isSilent)...)
		}
	}
	endRun := func(name string, end events.Event) {
		inspectRun(name, end)
		delete(startUnixMs, name)
		delete(pauses, name)
	}
	for _, event := range timeline {
		for _, name := range event.Nodes {
			outages = append(outages, listSuspensions(name, event.Processes[name], 0)...)
			switch event.Action {
			case events.Start:
				endRun(name, event)
				startUnixMs[name] = event.EndUnixMs
			case events.Stop, events.Kill, events.Wipe, events.Leave:
				endRun(name, event)
			case events.Pause:
				if _, isPaused := pauses[name]; !isPaused {
					pauses[name] = event
				}
			case events.Resume:
				delete(pauses, name)
			case events.Drain: // It starts a node that has died.
				inspectRun(name, event)
			}
		}
	}
	states := timeline.GetLastStates()
	for name, view := range views {
		if since, isRunning := startUnixMs[name]; isRunning && !view.isAnswering() && states[name].IsExpectedToAnswer() {
			// A process that refuses connections is dead. One that only misses a request may be running.
			isKnown := view.statusUnixMs >= since && errors.Is(view.statusError, syscall.ECONNREFUSED)
			outages = append(outages, outage{name, max(since, view.statusUnixMs), math.MaxInt64, !isKnown})
		}
		endRun(name, events.Event{BeginUnixMs: math.MaxInt64, EndUnixMs: math.MaxInt64})
	}
	err := a.outages.scanValues(func(observed outage) { outages = append(outages, observed) })
	return outages, err
}

// listUnrecordedOutages returns an outage for each process of the node that died without an event,
// between a recorded start and the event end. The outage begins at the process's last status. If
// the audit saw none, it is assumed to begin at the start. isSilent means that the last process did not
// answer before end, although no command had paused it.
func listUnrecordedOutages(name string, processes []observedProcess, startUnixMs int64, end events.Event, isSilent bool) (outages []outage) {
	aliveUnixMs, isSeenAlive := startUnixMs, false
	for index, process := range processes {
		if process.aliveUnixMs < startUnixMs || process.aliveUnixMs > end.EndUnixMs || process.startedUnixMs >= end.BeginUnixMs {
			continue
		}
		if process.startedUnixMs > startUnixMs+startMarginMs || isSeenAlive {
			readyUnixMs := process.readyUnixMs
			if index+1 < len(processes) {
				readyUnixMs = min(readyUnixMs, process.aliveUnixMs) // The next outage continues this one.
			}
			startedUnixMs := max(aliveUnixMs, process.startedUnixMs)
			outages = append(outages, outage{name, aliveUnixMs, startedUnixMs, !isSeenAlive}, outage{name, startedUnixMs, max(startedUnixMs, readyUnixMs), false})
		}
		aliveUnixMs, isSeenAlive = max(aliveUnixMs, process.aliveUnixMs), true
	}
	if end.Action == events.Start || slices.Contains(end.ExitedNodes, name) {
		outages = append(outages, outage{name, aliveUnixMs, max(aliveUnixMs, end.EndUnixMs), !isSeenAlive})
	} else if isSilent {
		outages = append(outages, outage{name, aliveUnixMs, max(aliveUnixMs, end.EndUnixMs), true})
	}
	return outages
}
