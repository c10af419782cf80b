package audit

import (
	"math"
	"slices"
	"sort"

	"rowena.example/snownet/internal/operator/cluster"
)

const (
	// minUpPercent of the roster must be up and connected for latencyLimit to apply.
	minUpPercent = 80
	// recoveryTimeMs is how long the network may take to resume after it regains minUpPercent.
	recoveryTimeMs = 3000
)

// outage is a span in which a node was down although no event says so. Its fields are exported for
// encoding/gob.
type outage struct {
	Node                   string
	BeginUnixMs, EndUnixMs int64
	// IsAssumed is true if the node may also have been up for most of the span.
	IsAssumed bool
}

// availability lists, in order, the intervals in which minUpPercent was up and connected.
type availability []interval

// availabilityBounds encloses the true availability. A late transfer within certain is a violation,
// one outside possible is explained by a fault, and one in between cannot be judged.
type availabilityBounds struct{ certain, possible availability }

// buildAvailabilityBounds resolves every doubt against the nodes being up for certain, and in
// favor of it for possible.
func (a *auditor) buildAvailabilityBounds(events []cluster.Event, roster *rosterBounds, log *answerLog) (bounds availabilityBounds, err error) {
	outages, err := a.listOutages(events)
	if err != nil {
		return bounds, err
	}
	earliestReady, latestReady, err := a.listImpliedReadyEvents(events, log)
	if err != nil {
		return bounds, err
	}
	knownOutages := slices.DeleteFunc(slices.Clone(outages), func(span outage) bool { return span.IsAssumed })
	return availabilityBounds{
		certain:  buildAvailability(append(latestReady, events...), outages, roster.rejoins, isUp),
		possible: buildAvailability(append(earliestReady, events...), knownOutages, roster.evictions, isAnyNode),
	}, nil
}

func isUp(node *nodeState) bool { return node.ready && !node.paused && node.outageCount == 0 }

func isAnyNode(*nodeState) bool { return true }

// buildAvailability takes a node out of the roster during its exclusions, if mayExclude holds for it.
func buildAvailability(events []cluster.Event, outages, exclusions []outage, mayExclude func(*nodeState) bool) availability {
	events = slices.Concat(events, listSpanEvents(outages, eventOutageBegin, eventOutageEnd), listSpanEvents(exclusions, eventExclusionBegin, eventExclusionEnd))
	var intervals availability
	scanPhases(events, longestFaults, func(current phase) {
		switch last := len(intervals) - 1; {
		case current.beginUnixMs == current.endUnixMs || !hasAvailableSide(current, mayExclude):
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

// hasAvailableSide reports whether minUpPercent of the roster is up on one side.
func hasAvailableSide(current phase, mayExclude func(*nodeState) bool) bool {
	memberCount, upCounts := 0, map[string]int{}
	for _, node := range current.nodes {
		if !node.member || node.exclusionCount > 0 && mayExclude(node) {
			continue
		}
		if memberCount++; isUp(node) {
			upCounts[node.side]++
		}
	}
	for _, upCount := range upCounts {
		if 100*upCount >= minUpPercent*memberCount {
			return true
		}
	}
	return false
}

// findInterval returns the index of the first interval that ends at or after unixMs.
func (a availability) findInterval(unixMs int64) int {
	return sort.Search(len(a), func(index int) bool { return a[index].endUnixMs >= unixMs })
}

// coversInterval reports whether the network was available, and had recovered, throughout span.
func (a availability) coversInterval(span interval) bool {
	index := a.findInterval(span.endUnixMs)
	if index == 0 && len(a) > 0 {
		return a[0].beginUnixMs <= span.beginUnixMs // The first start has no backlog to recover from.
	}
	return index < len(a) && a[index].beginUnixMs+recoveryTimeMs <= span.beginUnixMs
}

// isUninterrupted reports whether the network has been available ever since it first was.
func (a availability) isUninterrupted() bool { return len(a) == 1 && a[0].endUnixMs == math.MaxInt64 }

// exceedsBacklogTime reports whether a transfer that waited throughout span outlasted the backlog
// that a fault explains: resumeTimeoutMs of availability, plus the time that it had waited before.
func (a availability) exceedsBacklogTime(span interval) bool {
	for _, available := range a[a.findInterval(span.beginUnixMs):] {
		beginUnixMs := max(available.beginUnixMs, span.beginUnixMs)
		if beginUnixMs >= span.endUnixMs {
			break
		}
		if min(available.endUnixMs, span.endUnixMs)-beginUnixMs > resumeTimeoutMs+beginUnixMs-span.beginUnixMs {
			return true
		}
	}
	return false
}
