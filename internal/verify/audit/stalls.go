package audit

import (
	"maps"
	"math"
	"slices"

	"rowena.example/snownet/internal/operator/events"
)

const (
	// cutDelayMs is how long a fault may take to reach a node after its event has ended.
	cutDelayMs = 500
	// rejoinTimeMs is how long an evicted node may take to join the roster again.
	rejoinTimeMs = 30_000
)

// stall is an interval in which one side certainly had no quorum, and kept the same nodes.
type stall struct {
	interval
	nodes map[string]bool
	// cutHeight is the highest height of any node when the stall began, if hasCutHeight.
	cutHeight    uint64
	hasCutHeight bool
	// isPartition is true if a partition began the stall while some node of the side was running.
	isPartition bool
}

// rosterBounds tracks which nodes may be in the roster and which must be. Evictions and joins are
// not events, and happen only while some side has a quorum.
type rosterBounds struct {
	history *rosterHistory
	// mayHaveJoined holds the nodes that have run on a side with a quorum.
	mayHaveJoined map[string]bool
	// absentSince holds the nodes that are down or are not on a side with a quorum.
	absentSince map[string]int64
	// evictedUntil holds the time up to which a node may be evicted.
	evictedUntil map[string]int64
	// rejoins lists the spans in which a node that is back may still be outside the roster.
	rejoins []outage
	// evictions lists the spans in which an absent node may be outside the roster.
	evictions           []outage
	lastEvictionIndexes map[string]int
	// exclusions is the result of rosterHistory.listExclusions.
	exclusions []outage
}

// findQuorumSides returns the sides that may have more than theta of the roster.
func (b *rosterBounds) findQuorumSides(current events.Phase) map[string]bool {
	certainCount, voterCounts, uncertainVoterCounts := 0, map[string]int{}, map[string]int{}
	for name, node := range current.Nodes {
		isCertain := node.Member && !node.Draining && node.RejoinCount == 0 && b.evictedUntil[name] <= current.BeginUnixMs
		if isCertain {
			certainCount++
		}
		if node.Running && !node.Paused && (node.Member || b.mayHaveJoined[name]) {
			if voterCounts[node.Side]++; !isCertain {
				uncertainVoterCounts[node.Side]++
			}
		}
	}
	quorumSides := map[string]bool{}
	for side, voterCount := range voterCounts {
		if float64(voterCount) > b.history.genesis.Parameters.Theta*float64(certainCount+uncertainVoterCounts[side]) {
			quorumSides[side] = true
		}
	}
	return quorumSides
}

// applyPhase records the joins and evictions that the sides with a quorum may have made in a phase.
func (b *rosterBounds) applyPhase(current events.Phase, quorumSides map[string]bool) {
	for name, node := range current.Nodes {
		isPresent := node.Running && !node.Paused && quorumSides[node.Side]
		since, wasAbsent := b.absentSince[name]
		if !isPresent && !wasAbsent && (node.Member || node.Running) && len(b.mayHaveJoined) > 0 {
			since, wasAbsent, b.absentSince[name] = current.BeginUnixMs, true, current.BeginUnixMs
		}
		absentUntil := current.EndUnixMs
		if isPresent {
			absentUntil, b.mayHaveJoined[name] = current.BeginUnixMs, true
			delete(b.absentSince, name)
		}
		if wasAbsent && len(quorumSides) > 0 && absentUntil >= b.history.getEvictionTime(name, since)-cutDelayMs {
			b.evictedUntil[name] = max(absentUntil, absentUntil+rejoinTimeMs) // The sum overflows in the last phase.
			if !isPresent && node.Member {
				b.recordEviction(name, interval{max(current.BeginUnixMs, b.history.getEvictionTime(name, since)), current.EndUnixMs})
			}
		} else if len(quorumSides) == 0 && b.evictedUntil[name] > current.BeginUnixMs {
			b.evictedUntil[name] = max(current.EndUnixMs, current.EndUnixMs+rejoinTimeMs)
		}
		if isPresent && wasAbsent && b.evictedUntil[name] > current.BeginUnixMs {
			b.rejoins = append(b.rejoins, outage{Node: name, BeginUnixMs: current.BeginUnixMs, EndUnixMs: b.evictedUntil[name]})
		}
	}
}

// recordEviction appends a span to evictions, or extends the node's span that ends where it begins.
func (b *rosterBounds) recordEviction(name string, span interval) {
	if index, ok := b.lastEvictionIndexes[name]; ok && b.evictions[index].EndUnixMs == span.beginUnixMs {
		b.evictions[index].EndUnixMs = span.endUnixMs
	} else if span.beginUnixMs < span.endUnixMs {
		b.lastEvictionIndexes[name] = len(b.evictions)
		b.evictions = append(b.evictions, outage{Node: name, BeginUnixMs: span.beginUnixMs, EndUnixMs: span.endUnixMs})
	}
}

func (b *rosterBounds) listExclusionEvents() events.Timeline {
	return listSpanEvents(b.exclusions, events.RejoinBegin, events.RejoinEnd)
}

// listStalls returns every stall that the events imply, in order of beginning, and what they imply
// about the roster.
func listStalls(timeline events.Timeline, history *rosterHistory) (stalls []*stall, bounds *rosterBounds) {
	bounds = &rosterBounds{
		history: history, mayHaveJoined: map[string]bool{}, absentSince: map[string]int64{},
		evictedUntil: map[string]int64{}, lastEvictionIndexes: map[string]int{}, exclusions: history.listExclusions(timeline),
	}
	timeline = slices.Concat(timeline, slices.DeleteFunc(bounds.listExclusionEvents(), func(event events.Event) bool { return event.BeginUnixMs == math.MaxInt64 }))
	openStalls := map[string]*stall{}
	timeline.ScanPhases(events.ShortestFaults, func(current events.Phase) {
		quorumSides := bounds.findQuorumSides(current)
		bounds.applyPhase(current, quorumSides)
		stalledSides := map[string]map[string]bool{}
		for name, node := range current.Nodes {
			if quorumSides[node.Side] {
				continue
			}
			if stalledSides[node.Side] == nil {
				stalledSides[node.Side] = map[string]bool{}
			}
			stalledSides[node.Side][name] = true
		}
		maps.DeleteFunc(openStalls, func(side string, open *stall) bool { return !maps.Equal(open.nodes, stalledSides[side]) })
		for _, side := range slices.Sorted(maps.Keys(stalledSides)) {
			if openStalls[side] == nil {
				openStalls[side] = newStall(current, stalledSides[side])
				stalls = append(stalls, openStalls[side])
			}
			openStalls[side].endUnixMs = current.EndUnixMs
		}
	})
	return slices.DeleteFunc(stalls, func(s *stall) bool { return s.endUnixMs < s.beginUnixMs }), bounds
}

func newStall(first events.Phase, nodes map[string]bool) *stall {
	created := &stall{interval: interval{beginUnixMs: first.BeginUnixMs + cutDelayMs}, nodes: nodes}
	if first.Cause.Action != events.Partition {
		return created
	}
	for name := range nodes {
		created.isPartition = created.isPartition || first.Nodes[name].Running && !first.Nodes[name].Paused
	}
	if len(first.Cause.Heights) > 0 {
		created.cutHeight, created.hasCutHeight = slices.Max(slices.Collect(maps.Values(first.Cause.Heights))), true
	}
	return created
}
