package audit

import (
	"cmp"
	"math"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/cluster"
)

// startTimeMs is how long a started node counts as down if nobody saw it serving.
const startTimeMs = 30_000

// observedProcess is one process of a node that answered a request sent at aliveUnixMs. If no
// command started it, it counts as up from readyUnixMs.
type observedProcess struct{ startedUnixMs, readyUnixMs, aliveUnixMs int64 }

// recordProcess returns a copy of processes that ends with the one that gave status. A process is
// ready when it first serves, and at most startTimeMs after it began.
func recordProcess(processes []observedProcess, status client.Status, sentUnixMs int64) []observedProcess {
	if last := len(processes) - 1; last >= 0 && processes[last].startedUnixMs == status.StartedAtUnixMs {
		processes = processes[:last]
	}
	readyUnixMs := min(cmp.Or(status.FirstServedAtUnixMs, math.MaxInt64), status.StartedAtUnixMs+startTimeMs)
	return append(slices.Clip(processes), observedProcess{status.StartedAtUnixMs, readyUnixMs, sentUnixMs})
}

// listUnrecordedRestarts returns an outage for each process that began after the last recorded
// start of the node. It begins when the previous process was last known to be alive.
func listUnrecordedRestarts(name string, processes []observedProcess, recordedStartUnixMs int64) (outages []outage) {
	aliveUnixMs := recordedStartUnixMs
	for index, process := range processes {
		if process.startedUnixMs > recordedStartUnixMs+recoveryTimeMs {
			endUnixMs := process.readyUnixMs
			if index+1 < len(processes) {
				endUnixMs = min(endUnixMs, process.aliveUnixMs) // The next outage continues this one.
			}
			outages = append(outages, outage{name, aliveUnixMs, max(aliveUnixMs, endUnixMs)})
		}
		aliveUnixMs = max(aliveUnixMs, process.aliveUnixMs)
	}
	return outages
}

// processStart is one start of one node, which was serving by readyUnixMs.
type processStart struct {
	interval
	readyUnixMs int64
	// hasKey is false for a new or wiped node, which serves before it is in the roster.
	hasKey bool
}

// listImpliedReadyEvents returns an event for each start of a node, at its first read or answer
// after that start, or else after startTimeMs. Not every command waits for a node to serve.
// A node that started without a key must be seen voting instead.
func (a *auditor) listImpliedReadyEvents(events []cluster.Event, log *answerLog) (implied []cluster.Event, err error) {
	starts := map[string][]*processStart{}
	hasKey := map[string]bool{}
	for _, event := range events {
		for _, name := range event.Nodes {
			if event.Action == cluster.EventStart {
				starts[name] = append(starts[name], &processStart{interval{event.BeginUnixMs, event.EndUnixMs}, event.EndUnixMs + startTimeMs, hasKey[name]})
			}
			hasKey[name] = event.Action != cluster.EventWipe && (hasKey[name] || event.Action == cluster.EventStart || event.Action == cluster.EventCreate)
		}
	}
	recordAnswer := func(node string, sentUnixMs, answeredUnixMs int64, isVoting bool) {
		for _, start := range slices.Backward(starts[node]) {
			if start.endUnixMs < sentUnixMs {
				if start.hasKey || isVoting {
					start.readyUnixMs = min(start.readyUnixMs, answeredUnixMs)
				}
				return
			}
		}
	}
	err = a.observations.scanValues(func(observed observation) {
		if observed.IsRead || observed.IsVoting {
			recordAnswer(observed.Node, observed.SentUnixMs, observed.AnsweredUnixMs, observed.IsVoting)
		}
	})
	if err == nil {
		err = log.scanAnswers(func(answer answer) {
			if answer.isFinal() && answer.AnsweredUnixMilli != 0 {
				recordAnswer(answer.Node, answer.SentUnixMilli, answer.AnsweredUnixMilli, false)
			}
		})
	}
	for name, nodeStarts := range starts {
		for index, start := range nodeStarts {
			if index+1 == len(nodeStarts) || start.readyUnixMs < nodeStarts[index+1].beginUnixMs {
				implied = append(implied, cluster.Event{Action: eventImpliedReady, Nodes: []string{name}, BeginUnixMs: start.readyUnixMs})
			}
		}
	}
	return implied, err
}
