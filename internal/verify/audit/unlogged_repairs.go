package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// Another operator's commands are not in the event log, so the log may lack the end of a fault. Such a fault
// ended at an unknown time between its event and the first evidence of the repair.

// repairsByFault has the action that ends each fault during which a node cannot answer.
var repairsByFault = map[events.Action]events.Action{
	events.Stop: events.Start, events.Kill: events.Start, events.Wipe: events.Start, events.Leave: events.Start, events.Pause: events.Resume,
}

// loggedSilence is a span in which a node cannot answer, according to the event at eventIndex.
type loggedSilence struct {
	interval
	eventIndex int
	// firstAnswerUnixMs is that of the node's first answer within the span, or math.MaxInt64.
	firstAnswerUnixMs int64
}

// silenceTable has each node's silences, in order of time.
type silenceTable map[string][]loggedSilence

func newSilenceTable(timeline events.Timeline) silenceTable {
	table := silenceTable{}
	for index, event := range timeline {
		_, isFault := repairsByFault[event.Action]
		if !isFault && !slices.Contains([]events.Action{events.Start, events.Ready, events.Resume}, event.Action) {
			continue
		}
		for _, name := range event.Nodes {
			if spans := table[name]; len(spans) > 0 && (event.Action != events.Ready || !outlastsReady(timeline[spans[len(spans)-1].eventIndex].Action)) {
				spans[len(spans)-1].endUnixMs = min(spans[len(spans)-1].endUnixMs, event.BeginUnixMs-cutDelayMs)
			}
			if spans := table[name]; event.Action == events.Ready && len(spans) > 0 && timeline[spans[len(spans)-1].eventIndex].Action == events.Leave {
				table.recordAnswer(name, event.EndUnixMs, event.EndUnixMs)
			} else if isFault {
				table[name] = append(table[name], loggedSilence{interval{event.EndUnixMs + cutDelayMs, math.MaxInt64}, index, math.MaxInt64})
			}
		}
	}
	return table
}

// outlastsReady reports whether the effect of action remains in a timeline after events.Ready.
func outlastsReady(action events.Action) bool {
	return action == events.Pause || action == events.Leave
}

func (t silenceTable) recordAnswer(node string, sentUnixMs, answeredUnixMs int64) {
	spans := t[node]
	if index := sort.Search(len(spans), func(index int) bool { return spans[index].beginUnixMs > sentUnixMs }) - 1; index >= 0 && answeredUnixMs < spans[index].endUnixMs {
		spans[index].firstAnswerUnixMs = min(spans[index].firstAnswerUnixMs, answeredUnixMs)
	}
}

// addUnloggedRepairs returns timeline with a repair just after each fault that has ended without an event.
// It adds an assumed outage up to the evidence of that repair.
func (a *auditor) addUnloggedRepairs(timeline events.Timeline, log *answerLog) (completed events.Timeline, err error) {
	silences := newSilenceTable(timeline)
	err = a.observations.scanValues(func(observed observation) {
		silences.recordAnswer(observed.Node, observed.SentUnixMs, observed.AnsweredUnixMs)
	})
	if err == nil && len(silences) > 0 {
		err = log.scanAnswers(func(answer answer) {
			if answer.isFinal() && answer.AnsweredUnixMilli != 0 {
				silences.recordAnswer(answer.Node, answer.SentUnixMilli, answer.AnsweredUnixMilli)
			}
		})
	}
	repairedNodes := map[int][]string{} // by the index of the fault's event
	addRepair := func(eventIndex int, name string, evidenceUnixMs int64) {
		repairedNodes[eventIndex] = append(repairedNodes[eventIndex], name)
		a.outages.appendValue(outage{name, timeline[eventIndex].EndUnixMs, evidenceUnixMs, true})
	}
	for name, spans := range silences {
		for _, span := range spans {
			// A node that has left may still answer. One of a removed host may also have rejoined.
			hasLeft := timeline[span.eventIndex].Action == events.Leave && !a.reference.roster.members[name]
			if span.firstAnswerUnixMs != math.MaxInt64 && !hasLeft {
				addRepair(span.eventIndex, name, span.firstAnswerUnixMs)
			}
		}
	}
	a.findUnloggedHeals(timeline, addRepair)
	for index, event := range timeline {
		completed = append(completed, event)
		if nodes := repairedNodes[index]; len(nodes) > 0 {
			action := cmp.Or(repairsByFault[event.Action], events.Heal)
			completed = append(completed, events.Event{Action: action, Nodes: nodes, Cut: event.Cut, BeginUnixMs: event.EndUnixMs, EndUnixMs: event.EndUnixMs})
		}
	}
	return completed, err
}

// findUnloggedHeals visits each link fault that lasts according to timeline, although its node's host has since
// reported otherwise. An event without a command may describe a real partition, which no host knows of.
func (a *auditor) findUnloggedHeals(timeline events.Timeline, visit func(eventIndex int, name string, evidenceUnixMs int64)) {
	states := timeline.GetLastStates()
	for index, event := range timeline {
		if event.Action != events.Partition && event.Action != events.Degrade || event.Command == "" && !event.Checkpoint {
			continue
		}
		healedCount := 0
		for _, name := range event.Nodes {
			times := a.linkHealthTimes[linkFaultKey{name, event.Action}]
			first := slices.IndexFunc(times, func(query interval) bool { return query.beginUnixMs > event.EndUnixMs })
			if evidenceUnixMs, exists := findHealEvidence(event, timeline[index+1:], name); exists {
				healedCount++
				visit(index, name, evidenceUnixMs)
			} else if first >= 0 && slices.Contains(slices.Concat(states[name].Cuts, states[name].LinkFaults), event.Cut) {
				healedCount++
				visit(index, name, times[first].endUnixMs)
			}
		}
		if healedCount > 0 && event.Action == events.Partition && event.EndUnixMs >= a.options.StallsFromUnixMs {
			a.findings.recordMissingEvidence(checkStall, finding.Location{Time: time.UnixMilli(event.EndUnixMs)},
				"a partition of %d nodes was healed from another directory, at an unknown time", healedCount)
		}
	}
}

// linkFaultKey identifies a node's faults of one action, events.Partition or events.Degrade.
type linkFaultKey struct {
	node   string
	action events.Action
}

// findHealEvidence returns the time of the first of laterEvents, up to the logged heal, before which the node's host no longer reported fault.
func findHealEvidence(fault events.Event, laterEvents events.Timeline, name string) (unixMs int64, exists bool) {
	for _, event := range laterEvents {
		switch {
		case !slices.Contains(event.Nodes, name):
		case fault.Action == events.Partition && event.ActiveCuts != nil && !slices.Contains(event.ActiveCuts, fault.Cut),
			fault.Action == events.Degrade && slices.Contains(event.UndegradedNodes, name):
			return event.BeginUnixMs, true
		case event.Action == events.Heal && (event.Cut == 0 || event.Cut == fault.Cut):
			return 0, false
		}
	}
	return 0, false
}
