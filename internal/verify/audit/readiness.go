package audit

import (
	"slices"

	"rowena.example/snownet/internal/operator/events"
)

// A started node whose first read nobody saw counts as down for minStartTimeMs, and as up after maxStartTimeMs.
const (
	minStartTimeMs = 3000
	maxStartTimeMs = 30_000
)

// processStart is one recorded start of one node, which was serving by readyUnixMs.
type processStart struct {
	interval
	readyUnixMs int64
	// isTimed is true if the node is known not to have served much before readyUnixMs.
	isTimed bool
	// hasKey is false for a new or wiped node that has not voted yet. It serves before it is in the roster.
	hasKey bool
	// next is the node's next start, unless a wipe precedes it.
	next *processStart
}

// startHistory holds each node's starts, in order of time.
type startHistory map[string][]*processStart

func newStartHistory(timeline events.Timeline, followUnixMs int64) startHistory {
	starts, hasKey := startHistory{}, map[string]bool{}
	startSinceWipe, isRunning := map[string]*processStart{}, map[string]bool{}
	for _, event := range timeline {
		for _, name := range event.Nodes {
			previous := startSinceWipe[name]
			if isRunning[name] && event.BeginUnixMs >= previous.readyUnixMs {
				hasKey[name] = true
			}
			switch event.Action {
			case events.Start:
				start := &processStart{
					interval: interval{event.BeginUnixMs, event.EndUnixMs}, readyUnixMs: event.EndUnixMs + maxStartTimeMs,
					isTimed: followUnixMs != 0 && followUnixMs <= event.BeginUnixMs, hasKey: hasKey[name],
				}
				if previous != nil {
					previous.next = start
				}
				starts[name], startSinceWipe[name], isRunning[name] = append(starts[name], start), start, true
			case events.Stop, events.Kill:
				isRunning[name] = false
			case events.Create, events.Wipe:
				hasKey[name], startSinceWipe[name], isRunning[name] = event.Action == events.Create, nil, false
			case events.Ready:
				hasKey[name] = true
				if start := starts.findStart(name, event.EndUnixMs+1); start != nil {
					start.isTimed = true
				}
			}
		}
	}
	return starts
}

// findStart returns the node's last start that ended before unixMs, or nil.
func (h startHistory) findStart(node string, unixMs int64) *processStart {
	for _, start := range slices.Backward(h[node]) {
		if start.endUnixMs < unixMs {
			return start
		}
	}
	return nil
}

// recordAnswer records that node served a request. A node without a key must be seen voting instead.
func (h startHistory) recordAnswer(node string, sentUnixMs, answeredUnixMs int64, isVoting bool) {
	if start := h.findStart(node, sentUnixMs); start != nil && (start.hasKey || isVoting) {
		start.readyUnixMs = min(start.readyUnixMs, answeredUnixMs)
		for next := start.next; next != nil && !next.hasKey; next = next.next {
			next.hasKey = true
		}
	}
}

// recordProcess applies the time at which a process says that it first served.
func (h startHistory) recordProcess(node string, process observedProcess) {
	start := h.findStart(node, process.aliveUnixMs+1)
	if start != nil && start.hasKey && process.startedUnixMs >= start.beginUnixMs && process.startedUnixMs <= start.endUnixMs+startMarginMs {
		start.readyUnixMs, start.isTimed = min(start.readyUnixMs, max(process.readyUnixMs, start.endUnixMs+1)), true
	}
}

// listImpliedReadyEvents returns events for the earliest and the latest time at which each started
// node began to serve. Not every command waits for that.
func (a *auditor) listImpliedReadyEvents(timeline events.Timeline, log *answerLog) (earliest, latest events.Timeline, err error) {
	starts := newStartHistory(timeline, a.followUnixMs)
	err = a.observations.scanValues(func(observed observation) {
		if observed.IsRead || observed.IsVoting {
			starts.recordAnswer(observed.Node, observed.SentUnixMs, observed.AnsweredUnixMs, observed.IsVoting)
		}
	})
	for _, node := range a.listNodes() {
		for _, process := range node.getView().processes {
			starts.recordProcess(node.Name, process)
		}
	}
	if err == nil {
		err = log.scanAnswers(func(answer answer) {
			if answer.isFinal() && answer.AnsweredUnixMilli != 0 {
				starts.recordAnswer(answer.Node, answer.SentUnixMilli, answer.AnsweredUnixMilli, false)
			}
		})
	}
	for name, nodeStarts := range starts {
		for index, start := range nodeStarts {
			appendEvent := func(implied *events.Timeline, unixMs int64) {
				if index+1 == len(nodeStarts) || unixMs < nodeStarts[index+1].beginUnixMs {
					*implied = append(*implied, events.Event{Action: events.ImpliedReady, Nodes: []string{name}, BeginUnixMs: unixMs})
				}
			}
			if appendEvent(&latest, start.readyUnixMs); start.isTimed {
				appendEvent(&earliest, start.readyUnixMs)
			} else {
				appendEvent(&earliest, min(start.readyUnixMs, start.endUnixMs+minStartTimeMs))
			}
		}
	}
	return earliest, latest, err
}
