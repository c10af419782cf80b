package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/verify/finding"
)

// exitActions end a node's process.
var exitActions = []events.Action{events.Stop, events.Kill, events.Wipe, events.Drain, events.Leave}

// stoppedSample lists the active nodes that had no process at some time between after and before.
type stoppedSample struct {
	after, before time.Time
	nodes         []string
}

func groupEventsByNode(timeline events.Timeline) map[string]events.Timeline {
	byNode := map[string]events.Timeline{}
	for _, event := range timeline {
		for _, name := range event.Nodes {
			byNode[name] = append(byNode[name], event)
		}
	}
	return byNode
}

func isExitEventWithin(event events.Event, after, before time.Time) bool {
	return slices.Contains(exitActions, event.Action) && event.BeginUnixMs <= before.UnixMilli() && event.EndUnixMs >= after.UnixMilli()
}

// isExpectedToRun reports whether a node's events say that it ran throughout the time from after to before.
func isExpectedToRun(nodeEvents events.Timeline, after, before time.Time) bool {
	for _, start := range slices.Backward(nodeEvents) {
		if start.Action == events.Start && start.EndUnixMs < after.UnixMilli() {
			return !slices.ContainsFunc(nodeEvents, func(event events.Event) bool {
				return isExitEventWithin(event, time.UnixMilli(start.BeginUnixMs+1), before)
			})
		}
	}
	return false
}

// explainExit reports whether one of a node's events ended the process of exit. remaining begins at
// the next start, because an event ends only one process.
func explainExit(nodeEvents events.Timeline, exit nodeChange) (remaining events.Timeline, isExplained bool) {
	for index, event := range nodeEvents {
		switch {
		case event.Action == events.Start && event.EndUnixMs < exit.after.UnixMilli():
			isExplained = false // The events so far ended an earlier process.
		case event.Action == events.Start && isExplained:
			return nodeEvents[index:], true
		case isExitEventWithin(event, exit.after.Add(-exitMargin), exit.before):
			isExplained = true
		}
	}
	return nodeEvents, isExplained
}

// findExtraStart returns a node's last logged start, if it has logged more starts than commands made.
// Its agent then replaced a process, which no sample need have seen.
func (r *rehearsal) findExtraStart(nodeEvents events.Timeline, records []logRecord) (last logRecord, exists bool) {
	// A node also logs a start when it replaces its key, which takes a new process only after a wipe.
	var startCount, keyChangeCount int
	for _, record := range records {
		if record.Message == logStarted && !record.Time.Before(r.startedAt) {
			if startCount++; startCount > 1 && record.ValidatorID != last.ValidatorID {
				keyChangeCount++
			}
			last = record
		}
	}
	eventCounts := map[events.Action]int{}
	isStopped := false
	for _, event := range nodeEvents {
		action := event.Action
		if action == events.Start || action == events.Drain && isStopped { // A drain starts a stopped node.
			action, isStopped = events.Start, false
		} else if action == events.Stop || action == events.Kill || action == events.Wipe {
			isStopped = true
		}
		if event.EndUnixMs >= r.startedAt.UnixMilli() {
			eventCounts[action]++
		}
	}
	return last, startCount-max(0, keyChangeCount-eventCounts[events.Wipe]) > max(1, eventCounts[events.Start])
}

// findStackDump returns the time and the release of a stack dump in the rehearsal. No event excuses such
// an exit, not even that of a node which was draining or stopping.
func (r *rehearsal) findStackDump(records []logRecord) (last logRecord, exists bool) {
	last.Time = r.startedAt // A long dump fills all the lines that were read.
	for _, record := range records {
		if !record.Time.IsZero() {
			last = logRecord{Time: record.Time, Release: cmp.Or(record.Release, last.Release)}
		} else if host.StackDumpPattern.MatchString(record.line) {
			// A file's time is coarse, and may precede the last record's.
			if record.writtenAt.After(last.Time) || !record.writtenAt.IsZero() && record.writtenAt.Before(r.startedAt) {
				last.Time = record.writtenAt
			}
			return last, !last.Time.Before(r.startedAt)
		}
	}
	return last, false
}

// findExitInDrain returns when a drain in the rehearsal found that the node's process had ended without a command.
func (r *rehearsal) findExitInDrain(nodeEvents events.Timeline) (at time.Time, exists bool) {
	index := slices.IndexFunc(nodeEvents, func(event events.Event) bool {
		return event.Action == events.Exit && event.EndUnixMs >= r.startedAt.UnixMilli() // A saved network brings its old events.
	})
	if index < 0 {
		return at, false
	}
	at = time.UnixMilli(nodeEvents[index].EndUnixMs)
	others := slices.DeleteFunc(slices.Clone(nodeEvents), func(event events.Event) bool { return event.Action == events.Drain || event.Action == events.Leave })
	return at, isExpectedToRun(others, at, at)
}

// findCrashes returns a finding for each node with a process that ended without a command.
func (r *rehearsal) findCrashes() []finding.Finding {
	byNode, eventsByNode := map[string]finding.Finding{}, groupEventsByNode(r.events)
	recordCrash := func(node, release string, at time.Time) {
		if first, exists := byNode[node]; !exists || at.Before(first.Time) {
			byNode[node] = finding.New("crash", finding.Fail, finding.Location{Time: at, Node: node}, "%s (release %s) exited by itself", node, release)
		}
	}
	remaining := maps.Clone(eventsByNode)
	for _, exit := range r.monitor.exits {
		var isExplained bool
		if remaining[exit.node], isExplained = explainExit(remaining[exit.node], exit); !isExplained {
			recordCrash(exit.node, exit.release, exit.before)
		}
	}
	for _, sample := range r.monitor.stoppedSamples {
		for _, node := range sample.nodes {
			if isExpectedToRun(eventsByNode[node], sample.after, sample.before) {
				recordCrash(node, r.monitor.observations[node].release, sample.before)
			}
		}
	}
	for node, nodeEvents := range eventsByNode {
		if at, exists := r.findExitInDrain(nodeEvents); exists && byNode[node].Node == "" {
			byNode[node] = finding.New("crash", finding.Fail, finding.Location{Time: at, Node: node}, "%s exited by itself while it drained", node)
		}
	}
	for node, records := range r.logs {
		if start, exists := r.findExtraStart(eventsByNode[node], records); exists {
			recordCrash(node, start.Release, start.Time)
		}
		if last, exists := r.findStackDump(records); exists {
			recordCrash(node, last.Release, last.Time)
		}
	}
	return slices.Collect(maps.Values(byNode))
}
