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

const (
	// The counters in which a node reports the last time that its process was suspended.
	suspensionBeginCounter = "last_suspension_begin_unix_ms"
	suspensionEndCounter   = "last_suspension_end_unix_ms"

	// startMarginMs is how long after its EventStart a process may say that it began.
	startMarginMs = 3000
)

// observedProcess is one process of a node that answered a request sent at aliveUnixMs. It counts
// as up from readyUnixMs.
type observedProcess struct{ startedUnixMs, readyUnixMs, aliveUnixMs int64 }

// recordProcess returns a copy of processes that ends with the one that gave status. A process is
// ready when it first serves, and at most maxStartTimeMs after it began.
func recordProcess(processes []observedProcess, status client.Status, sentUnixMs int64) []observedProcess {
	if last := len(processes) - 1; last >= 0 && processes[last].startedUnixMs == status.StartedAtUnixMs {
		processes = processes[:last]
	}
	readyUnixMs := min(cmp.Or(status.FirstServedAtUnixMs, math.MaxInt64), status.StartedAtUnixMs+maxStartTimeMs)
	return append(slices.Clip(processes), observedProcess{status.StartedAtUnixMs, readyUnixMs, sentUnixMs})
}

// listOutages returns the outages that the audit observed or that nodes reported, and infers those
// of nodes that died without an event.
func (a *auditor) listOutages(timeline events.Timeline) ([]outage, error) {
	views := a.getViews()
	var outages []outage
	startUnixMs := map[string]int64{} // holds the nodes that run according to the events
	inspectRun := func(name string, end events.Event) {
		if since, isRunning := startUnixMs[name]; isRunning {
			outages = append(outages, listUnrecordedOutages(name, views[name].processes, since, end)...)
		}
	}
	endRun := func(name string, end events.Event) {
		inspectRun(name, end)
		delete(startUnixMs, name)
	}
	for _, event := range timeline {
		for _, name := range event.Nodes {
			switch event.Action {
			case events.Start:
				endRun(name, event)
				startUnixMs[name] = event.EndUnixMs
			case events.Stop, events.Kill, events.Wipe, events.Leave:
				endRun(name, event)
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
// the audit saw none, it is assumed to begin at the start.
func listUnrecordedOutages(name string, processes []observedProcess, startUnixMs int64, end events.Event) (outages []outage) {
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
	}
	return outages
}
