package audit

import (
	"math"
	"slices"
	"sort"

	"rowena.example/snownet/internal/operator/events"
)

// minUpPercent of the roster must be up and connected for latencyLimit to apply.
const minUpPercent = 80

// interval is a span of wall-clock time. An interval that has not ended has endUnixMs = math.MaxInt64.
type interval struct{ beginUnixMs, endUnixMs int64 }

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
type availabilityBounds struct {
	certain, possible availability
	// knownFromUnixMs is the time of the first event in the log. Nothing is explained before it.
	knownFromUnixMs int64
}

// explainsDelay reports whether the network is known to have been unavailable at some time in span.
func (b availabilityBounds) explainsDelay(span interval) bool {
	return span.beginUnixMs >= b.knownFromUnixMs && !b.possible.coversInterval(span)
}

// buildAvailabilityBounds resolves every doubt against the nodes being up for certain, and in
// favor of it for possible.
func (a *auditor) buildAvailabilityBounds(timeline events.Timeline, roster *rosterBounds, log *answerLog) (bounds availabilityBounds, err error) {
	outages, err := a.listOutages(timeline)
	if err != nil {
		return bounds, err
	}
	earliestReady, latestReady, err := a.listImpliedReadyEvents(timeline, log)
	if err != nil {
		return bounds, err
	}
	knownOutages := slices.DeleteFunc(slices.Clone(outages), func(span outage) bool { return span.IsAssumed })
	bounds.certain = buildAvailability(slices.Concat(latestReady, timeline, roster.listExclusionEvents(),
		listSpanEvents(outages, events.OutageBegin, events.OutageEnd), listSpanEvents(roster.rejoins, events.RejoinBegin, events.RejoinEnd)), false)
	bounds.possible = buildAvailability(slices.Concat(earliestReady, timeline, roster.listExclusionEvents(),
		listSpanEvents(knownOutages, events.OutageBegin, events.OutageEnd), listSpanEvents(roster.evictions, events.Evict, events.Join)), true)
	bounds.knownFromUnixMs = math.MaxInt64
	for _, event := range timeline {
		bounds.knownFromUnixMs = min(bounds.knownFromUnixMs, event.BeginUnixMs)
	}
	return bounds, nil
}

func buildAvailability(timeline events.Timeline, isUpperBound bool) availability {
	var intervals availability
	timeline.ScanPhases(events.LongestFaults, func(current events.Phase) {
		switch last := len(intervals) - 1; {
		case current.BeginUnixMs == current.EndUnixMs || !hasAvailableSide(current, isUpperBound):
		case last >= 0 && intervals[last].endUnixMs == current.BeginUnixMs:
			intervals[last].endUnixMs = current.EndUnixMs
		default:
			intervals = append(intervals, interval{current.BeginUnixMs, current.EndUnixMs})
		}
	})
	return intervals
}

func listSpanEvents(spans []outage, beginAction, endAction events.Action) (timeline events.Timeline) {
	for _, span := range spans {
		timeline = append(timeline,
			events.Event{Action: beginAction, Nodes: []string{span.Node}, BeginUnixMs: span.BeginUnixMs, EndUnixMs: span.BeginUnixMs},
			events.Event{Action: endAction, Nodes: []string{span.Node}, BeginUnixMs: span.EndUnixMs, EndUnixMs: span.EndUnixMs})
	}
	return timeline
}

// hasAvailableSide reports whether minUpPercent of the roster is up on one side. A rejoining node
// may be no member. That gives the lower share if the node is up, and the higher one if it is down.
func hasAvailableSide(current events.Phase, isUpperBound bool) bool {
	memberCount, upCounts := 0, map[string]int{}
	for _, node := range current.Nodes {
		isUp := node.Ready && !node.Paused && node.OutageCount == 0 && len(node.LinkFaults) == 0
		if !node.Member || node.Left || isUp != isUpperBound && node.RejoinCount > 0 {
			continue
		}
		if memberCount++; isUp {
			upCounts[node.Side]++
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

// coversInterval reports whether the network was available throughout span. There is no grace
// period: P3 covers a transfer that is sent at the instant of a heal.
func (a availability) coversInterval(span interval) bool {
	index := a.findInterval(span.endUnixMs)
	return index < len(a) && a[index].beginUnixMs <= span.beginUnixMs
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
