package audit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// An unlogged node is one whose creation the event log lacks: it was started by hand or by another
// operator, or before the log began, as after an attach. Its membership comes from the chain.

const maxRosterRequests = 3

// readRoster stores the roster of a serving node, if one answers.
func (a *auditor) readRoster(ctx context.Context) {
	nodes := a.listServingNodes()
	for _, node := range nodes[:min(len(nodes), maxRosterRequests)] {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		roster, err := node.api.GetRoster(requestContext)
		if cancel(); err == nil && !node.forked {
			a.reference.roster.members = map[string]bool{}
			for _, member := range roster.Members {
				a.reference.roster.members[member.Name] = true
			}
			return
		}
	}
}

// completeTimeline returns logged, preceded by the events that describe the unlogged nodes from the
// beginning of the log, or of following, on.
func (a *auditor) completeTimeline(logged events.Timeline, views map[string]nodeView) (timeline events.Timeline) {
	history, beginUnixMs := a.reference.roster, cmp.Or(a.followUnixMs, math.MaxInt64)
	firstEvents, hasCreation := map[string]events.Event{}, false
	for _, event := range slices.Backward(logged) {
		beginUnixMs, hasCreation = min(beginUnixMs, event.BeginUnixMs), hasCreation || event.Action == events.Create
		for _, name := range event.Nodes {
			firstEvents[name] = event
		}
	}
	if beginUnixMs == math.MaxInt64 {
		return nil
	}
	names := slices.Concat(slices.Collect(maps.Keys(firstEvents)), slices.Collect(maps.Keys(views)),
		slices.Collect(maps.Keys(history.changes)), slices.Collect(maps.Keys(history.members)))
	slices.Sort(names)
	faultEnds := a.findUnloggedLinkFaults(logged)
	for _, name := range slices.Compact(names) {
		first := firstEvents[name]
		if first.Action == events.Create || first.Checkpoint {
			continue
		} else if wasMember, _ := history.getFirstMembership(name); first.Action == events.Start && (hasCreation || !wasMember) {
			continue
		}
		view, isListed := views[name]
		outages := []outage{{name, 0, faultEnds[name], true}}
		if changes := history.changes[name]; !isListed && len(changes) > 0 && changes[len(changes)-1].kind == changeEvict {
			outages[0].EndUnixMs = math.MaxInt64 // It died at an unknown time.
		} else if len(view.processes) > 0 {
			outages = append(outages, outage{name, view.processes[0].startedUnixMs, view.processes[0].readyUnixMs, false})
		}
		for _, span := range outages {
			if span.EndUnixMs > beginUnixMs {
				a.outages.appendValue(span)
			}
		}
		timeline = append(timeline, history.listMembershipEvents(name, beginUnixMs, isListed)...)
	}
	slices.SortStableFunc(timeline, func(x, y events.Event) int { return cmp.Compare(x.BeginUnixMs, y.BeginUnixMs) })
	return append(timeline, logged...)
}

// findUnloggedLinkFaults returns, by node, until when it may have had a partition or slow link that the log lacks.
func (a *auditor) findUnloggedLinkFaults(logged events.Timeline) map[string]int64 {
	endTimes, isLogged := map[string]int64{}, map[string]bool{}
	for _, event := range logged {
		for _, name := range event.Nodes {
			isLogged[name] = isLogged[name] || event.Action == events.Partition || event.Action == events.Degrade
			if event.Action == events.Heal && !isLogged[name] {
				endTimes[name] = event.EndUnixMs
			}
		}
	}
	states := logged.GetLastStates()
	for _, name := range a.linkFaultNodes {
		if state := states[name]; state == nil || len(state.Cuts)+len(state.LinkFaults) == 0 {
			endTimes[name] = math.MaxInt64
		}
	}
	return endTimes
}

// listMembershipEvents returns events, none before beginUnixMs, in which an unlogged node runs and
// follows its roster changes. It counts as rejoining while its membership is uncertain.
func (h *rosterHistory) listMembershipEvents(name string, beginUnixMs int64, isListed bool) (timeline events.Timeline) {
	appendEvents := func(unixMs int64, actions ...events.Action) {
		for _, action := range actions {
			if unixMs = max(unixMs, beginUnixMs); unixMs != math.MaxInt64 {
				timeline = append(timeline, events.Event{Action: action, Nodes: []string{name}, BeginUnixMs: unixMs, EndUnixMs: unixMs, Checkpoint: true})
			}
		}
	}
	changes := h.changes[name]
	if wasMember, certainFromUnixMs := h.getFirstMembership(name); wasMember {
		appendEvents(0, events.Create, events.Start, events.Ready)
		if certainFromUnixMs > beginUnixMs {
			appendEvents(0, events.RejoinBegin)
			appendEvents(certainFromUnixMs, events.RejoinEnd)
		}
		if len(changes) == 0 && h.members != nil && !h.members[name] {
			appendEvents(certainFromUnixMs, events.Evict)
		}
	} else if len(changes) > 0 {
		appendEvents(changes[0].beginUnixMs, events.Start, events.Ready)
	}
	for index, change := range changes {
		appendEvents(change.beginUnixMs, events.RejoinBegin, events.Join)
		switch isLast := index == len(changes)-1; {
		case change.kind == changeJoin:
		case isLast && !isListed:
			appendEvents(change.endUnixMs, events.Leave)
		case isLast || changes[index+1].beginUnixMs > change.endUnixMs:
			appendEvents(change.endUnixMs, events.Evict)
		}
		appendEvents(change.endUnixMs, events.RejoinEnd)
	}
	return timeline
}

// recordUncertainPartitions names each partition from fromUnixMs on that implies no stall, but began while the
// membership of an unlogged node was uncertain.
func (c *partitionCheck) recordUncertainPartitions(timeline events.Timeline, fromUnixMs int64) {
	timeline.ScanPhases(events.ShortestFaults, func(current events.Phase) {
		unixMs := current.BeginUnixMs + cutDelayMs
		if current.Cause.Action != events.Partition || unixMs < fromUnixMs ||
			slices.ContainsFunc(c.stalls, func(stall *stallEvidence) bool { return stall.beginUnixMs == unixMs }) {
			return
		}
		for _, name := range slices.Sorted(maps.Keys(current.Nodes)) {
			if current.Nodes[name].RejoinCount > 0 {
				c.findings.recordMissingEvidence(checkStall, finding.Location{Time: time.UnixMilli(current.BeginUnixMs), Node: name},
					"which side of a partition had a quorum: neither the event log nor the replayed blocks tell whether %s was in the roster", name)
				return
			}
		}
	})
}
