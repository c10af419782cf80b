package audit

import (
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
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
	parameters chain.Parameters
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
}

// findQuorumSides returns the sides that may have more than theta of the roster.
func (b *rosterBounds) findQuorumSides(current phase) map[string]bool {
	certainCount, voterCounts, uncertainVoterCounts := 0, map[string]int{}, map[string]int{}
	for name, node := range current.nodes {
		isCertain := node.member && !node.draining && b.evictedUntil[name] <= current.beginUnixMs
		if isCertain {
			certainCount++
		}
		if node.running && !node.paused && (node.member || b.mayHaveJoined[name]) {
			if voterCounts[node.side]++; !isCertain {
				uncertainVoterCounts[node.side]++
			}
		}
	}
	quorumSides := map[string]bool{}
	for side, voterCount := range voterCounts {
		if float64(voterCount) > b.parameters.Theta*float64(certainCount+uncertainVoterCounts[side]) {
			quorumSides[side] = true
		}
	}
	return quorumSides
}

// applyPhase records the joins and evictions that the sides with a quorum may have made in a phase.
func (b *rosterBounds) applyPhase(current phase, quorumSides map[string]bool) {
	for name, node := range current.nodes {
		isPresent := node.running && !node.paused && quorumSides[node.side]
		since, wasAbsent := b.absentSince[name]
		if !isPresent && !wasAbsent && (node.member || node.running) && len(b.mayHaveJoined) > 0 {
			since, wasAbsent, b.absentSince[name] = current.beginUnixMs, true, current.beginUnixMs
		}
		absentUntil := current.endUnixMs
		if isPresent {
			absentUntil, b.mayHaveJoined[name] = current.beginUnixMs, true
			delete(b.absentSince, name)
		}
		if wasAbsent && len(quorumSides) > 0 && absentUntil-since >= int64(b.parameters.EvictionTimeoutMs)-cutDelayMs {
			b.evictedUntil[name] = max(absentUntil, absentUntil+rejoinTimeMs) // The sum overflows in the last phase.
			if !isPresent {
				b.recordEviction(name, interval{max(current.beginUnixMs, since+int64(b.parameters.EvictionTimeoutMs)), current.endUnixMs})
			}
		} else if len(quorumSides) == 0 && b.evictedUntil[name] > current.beginUnixMs {
			b.evictedUntil[name] = max(current.endUnixMs, current.endUnixMs+rejoinTimeMs)
		}
		if isPresent && wasAbsent && b.evictedUntil[name] > current.beginUnixMs {
			b.rejoins = append(b.rejoins, outage{Node: name, BeginUnixMs: current.beginUnixMs, EndUnixMs: b.evictedUntil[name]})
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

// listStalls returns every stall that the events imply, in order of beginning, and what they imply
// about the roster.
func listStalls(events []cluster.Event, parameters chain.Parameters) (stalls []*stall, bounds *rosterBounds) {
	bounds = &rosterBounds{
		parameters: parameters, mayHaveJoined: map[string]bool{}, absentSince: map[string]int64{},
		evictedUntil: map[string]int64{}, lastEvictionIndexes: map[string]int{},
	}
	openStalls := map[string]*stall{}
	scanPhases(events, shortestFaults, func(current phase) {
		quorumSides := bounds.findQuorumSides(current)
		bounds.applyPhase(current, quorumSides)
		stalledSides := map[string]map[string]bool{}
		for name, node := range current.nodes {
			if quorumSides[node.side] {
				continue
			}
			if stalledSides[node.side] == nil {
				stalledSides[node.side] = map[string]bool{}
			}
			stalledSides[node.side][name] = true
		}
		maps.DeleteFunc(openStalls, func(side string, open *stall) bool { return !maps.Equal(open.nodes, stalledSides[side]) })
		for _, side := range slices.Sorted(maps.Keys(stalledSides)) {
			if openStalls[side] == nil {
				openStalls[side] = newStall(current, stalledSides[side])
				stalls = append(stalls, openStalls[side])
			}
			openStalls[side].endUnixMs = current.endUnixMs
		}
	})
	return slices.DeleteFunc(stalls, func(s *stall) bool { return s.endUnixMs < s.beginUnixMs }), bounds
}

func newStall(first phase, nodes map[string]bool) *stall {
	created := &stall{interval: interval{beginUnixMs: first.beginUnixMs + cutDelayMs}, nodes: nodes}
	if first.cause.Action != cluster.EventPartition {
		return created
	}
	for name := range nodes {
		created.isPartition = created.isPartition || first.nodes[name].running && !first.nodes[name].paused
	}
	if len(first.cause.Heights) > 0 {
		created.cutHeight, created.hasCutHeight = slices.Max(slices.Collect(maps.Values(first.cause.Heights))), true
	}
	return created
}
