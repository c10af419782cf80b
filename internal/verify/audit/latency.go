package audit

import (
	"math"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/cluster"
)

const (
	latencyLimit = 2 * time.Second
	// minUpPercent of the roster must be up and connected for latencyLimit to apply.
	minUpPercent = 80
	// recoveryTimeMs is how long the network may take to resume after it regains minUpPercent.
	recoveryTimeMs = 3000

	// The counters in which a node reports the last time that its process was suspended.
	suspensionBeginCounter = "last_suspension_begin_unix_ms"
	suspensionEndCounter   = "last_suspension_end_unix_ms"
)

// outage is a span in which a node may have been down although no event says so. Its fields are
// exported for encoding/gob.
type outage struct {
	Node                   string
	BeginUnixMs, EndUnixMs int64
}

// availability lists, in order, the intervals in which minUpPercent was up and connected.
type availability []interval

func buildAvailability(events []cluster.Event, outages, rejoins []outage) availability {
	events = slices.Concat(events, listSpanEvents(outages, eventOutageBegin, eventOutageEnd), listSpanEvents(rejoins, eventRejoinBegin, eventRejoinEnd))
	var intervals availability
	scanPhases(events, longestFaults, func(current phase) {
		switch last := len(intervals) - 1; {
		case current.beginUnixMs == current.endUnixMs || !hasAvailableSide(current):
		case last >= 0 && intervals[last].endUnixMs == current.beginUnixMs:
			intervals[last].endUnixMs = current.endUnixMs
		default:
			intervals = append(intervals, current.interval)
		}
	})
	return intervals
}

func listSpanEvents(spans []outage, beginAction, endAction cluster.EventAction) (events []cluster.Event) {
	for _, span := range spans {
		events = append(events,
			cluster.Event{Action: beginAction, Nodes: []string{span.Node}, BeginUnixMs: span.BeginUnixMs},
			cluster.Event{Action: endAction, Nodes: []string{span.Node}, BeginUnixMs: span.EndUnixMs})
	}
	return events
}

// hasAvailableSide reports whether minUpPercent of every possible roster is up on one side. A
// rejoining node that is up on that side is either an up member or not a member. The second gives
// the lower share, so it counts in neither the numerator nor the denominator.
func hasAvailableSide(current phase) bool {
	memberCount, upCounts, rejoiningCounts := 0, map[string]int{}, map[string]int{}
	for _, node := range current.nodes {
		if !node.member {
			continue
		}
		if memberCount++; node.ready && !node.paused && node.outageCount == 0 {
			if upCounts[node.side]++; node.rejoinCount > 0 {
				rejoiningCounts[node.side]++
			}
		}
	}
	for side, upCount := range upCounts {
		if 100*(upCount-rejoiningCounts[side]) >= minUpPercent*(memberCount-rejoiningCounts[side]) {
			return true
		}
	}
	return false
}

// coversInterval reports whether the network was available, and had recovered, throughout span.
func (a availability) coversInterval(span interval) bool {
	index := sort.Search(len(a), func(index int) bool { return a[index].endUnixMs >= span.endUnixMs })
	if index == 0 && len(a) > 0 {
		return a[0].beginUnixMs <= span.beginUnixMs // The first start has no backlog to recover from.
	}
	return index < len(a) && a[index].beginUnixMs+recoveryTimeMs <= span.beginUnixMs
}

// listOutages returns the outages that the audit observed or that nodes reported, and infers those
// of nodes that died without an event. The time of such a death is unknown, so the outage begins
// when the node was last known to be alive. It ends when the next process serves.
func (a *auditor) listOutages(events []cluster.Event) ([]outage, error) {
	var outages []outage
	aliveUnixMs := map[string]int64{} // holds the nodes that run according to the events
	for _, event := range events {
		for _, name := range event.Nodes {
			switch event.Action {
			case cluster.EventStart:
				if since, isRunning := aliveUnixMs[name]; isRunning {
					outages = append(outages, outage{name, since, event.EndUnixMs})
				}
				aliveUnixMs[name] = event.EndUnixMs
			case cluster.EventStop, cluster.EventKill, cluster.EventWipe, cluster.EventLeave:
				delete(aliveUnixMs, name)
			}
		}
	}
	downNodes := listDownNodes(events)
	for _, node := range a.listNodes() {
		view := node.getView()
		since, isRunning := aliveUnixMs[node.Name]
		if !isRunning {
			continue
		}
		outages = append(outages, listUnrecordedRestarts(node.Name, view.processes, since)...)
		if !view.isAnswering() && !downNodes[node.Name] {
			outages = append(outages, outage{node.Name, max(since, view.statusUnixMs), math.MaxInt64})
		}
	}
	err := a.outages.scanValues(func(observed outage) { outages = append(outages, observed) })
	return outages, err
}

// latencyCheck checks P3.
type latencyCheck struct {
	findings     *findings
	log          *answerLog
	availability availability

	checkedCount, exemptCount, untimedCount uint64
	slowest                                 time.Duration
}

func (c *latencyCheck) checkAnswer(answer answer) {
	isPending := answer.Status == results.Pending
	if !c.log.isConflictFree(answer) || isPending && answer.SentUnixMilli == 0 && c.log.hasTimes {
		return // It has a conflict, or was never sent.
	}
	isLate := isPending || answer.Latency > latencyLimit
	scheduledUnixMs := answer.SentUnixMilli
	if answer.AnsweredUnixMilli != 0 && !isPending {
		scheduledUnixMs = answer.AnsweredUnixMilli - answer.Latency.Milliseconds()
	}
	deadlineUnixMs := scheduledUnixMs + latencyLimit.Milliseconds()
	isAlwaysAvailable := len(c.availability) == 1 && c.availability[0].endUnixMs == math.MaxInt64
	switch {
	case scheduledUnixMs == 0 && isLate && !isAlwaysAvailable:
		c.untimedCount++
	case scheduledUnixMs != 0 && !c.availability.coversInterval(interval{scheduledUnixMs, deadlineUnixMs}):
		c.exemptCount++
	case isPending && !answer.isProbe && deadlineUnixMs > c.log.endUnixMs:
		c.exemptCount++ // The client did not wait for latencyLimit.
	case isPending:
		c.checkedCount++
		c.findings.recordViolation(latency, "%s stayed pending", answer.formatLabel())
	default:
		c.checkedCount++
		if c.slowest = max(c.slowest, answer.Latency); isLate {
			c.findings.recordViolation(latency, "%s took %d ms, to height %d at %s", answer.formatLabel(), answer.Latency.Milliseconds(), answer.Height, answer.Node)
		}
	}
}

func (c *latencyCheck) recordSummary() {
	switch {
	case c.untimedCount > 0:
		c.findings.recordDetail(latency, false, "%d transfers were late, and without sent_unix_ms it is unknown whether %d%% of the nodes were up", c.untimedCount, minUpPercent)
	case c.checkedCount == 0:
		c.findings.recordDetail(latency, false, "no conflict-free transfer was recorded while %d%% of the nodes were known to be up and connected", minUpPercent)
	default:
		c.findings.recordDetail(latency, true, "%d transfers, the slowest in %d ms; %d others were sent with under %d%% of the nodes known to be up and connected",
			c.checkedCount, c.slowest.Milliseconds(), c.exemptCount, minUpPercent)
	}
}
