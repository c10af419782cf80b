package audit

import (
	"cmp"
	"math"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
)

const (
	// blockClockMarginMs allows for the proposer's clock in a block's time.
	blockClockMarginMs = 1000
	// earlyEvictionMs is the eviction timeout while a join or leave waits.
	earlyEvictionMs = 3000
)

// The kinds of client.RosterChange that add or remove a member.
const (
	changeJoin    = "join"
	changeLeave   = "leave"
	changeEvict   = "evict"
	changeSurvive = "survive"
)

// rosterChange took effect within its interval, from effectiveHeight on.
type rosterChange struct {
	interval
	kind            string
	effectiveHeight uint64
}

// rosterHistory is what the replayed blocks say about the roster. It grows with the number of changes.
type rosterHistory struct {
	genesis *chain.Genesis
	// changes has all of each node's changes from knownFromUnixMs on, which is 0 for the genesis.
	changes         map[string][]*rosterChange
	knownFromUnixMs int64
	// scheduled are the changes that have not taken effect at a known time, oldest first.
	scheduled []*rosterChange
	// members is the roster at the end of the audit, or nil if it is unknown.
	members map[string]bool
}

func newRosterHistory(genesis *chain.Genesis) *rosterHistory {
	return &rosterHistory{genesis: genesis, changes: map[string][]*rosterChange{}}
}

// forgetChanges records that the roster may have changed in a way that no replayed block lists.
func (h *rosterHistory) forgetChanges() {
	h.changes, h.scheduled, h.knownFromUnixMs = map[string][]*rosterChange{}, nil, math.MaxInt64
}

func (h *rosterHistory) applyBlock(block client.Block) {
	if block.TimeUnixMs != 0 {
		h.knownFromUnixMs = min(h.knownFromUnixMs, block.TimeUnixMs)
		for ; len(h.scheduled) > 0 && h.scheduled[0].effectiveHeight <= block.Height+1; h.scheduled = h.scheduled[1:] {
			h.scheduled[0].endUnixMs = block.TimeUnixMs + blockClockMarginMs
		}
	}
	for _, listed := range block.RosterChanges {
		switch listed.Kind {
		case changeSurvive:
			h.forgetChanges()
		case changeJoin, changeLeave, changeEvict:
			change := &rosterChange{interval{block.TimeUnixMs - blockClockMarginMs, math.MaxInt64}, listed.Kind, block.Height + h.genesis.Parameters.Depth}
			h.changes[listed.Name], h.scheduled = append(h.changes[listed.Name], change), append(h.scheduled, change)
		}
	}
}

// getEvictionTime returns the earliest time at which a node that is absent from sinceUnixMs on may be evicted.
func (h *rosterHistory) getEvictionTime(name string, sinceUnixMs int64) int64 {
	earliest, regular := sinceUnixMs+earlyEvictionMs, sinceUnixMs+int64(h.genesis.Parameters.EvictionTimeoutMs)
	if earliest < h.knownFromUnixMs {
		return min(earliest, regular)
	}
	for _, change := range h.changes[name] {
		if change.kind == changeEvict && change.endUnixMs > sinceUnixMs {
			return min(max(earliest, change.beginUnixMs), regular)
		}
	}
	return regular
}

// getFirstMembership reports whether the node may have been a member before its first known change,
// and from when that answer is certain.
func (h *rosterHistory) getFirstMembership(name string) (isMember bool, certainFromUnixMs int64) {
	switch changes := h.changes[name]; {
	case h.knownFromUnixMs == 0:
		return slices.ContainsFunc(h.genesis.Validators, func(validator chain.Validator) bool { return validator.Name == name }), 0
	case len(changes) > 0 && changes[0].kind != changeEvict:
		return true, changes[0].beginUnixMs // A member joins again after a wipe, and any node can leave.
	case len(changes) > 0 || h.members != nil:
		return true, h.knownFromUnixMs
	}
	return true, math.MaxInt64
}

// listExclusions returns the spans in which the chain shows that a node of timeline may be outside the roster:
// before its first join, and from each eviction, or a drain by another operator, until its next join.
func (h *rosterHistory) listExclusions(timeline events.Timeline) (spans []outage) {
	// wipeUnixMs and recoveryUnixMs are the first such events, either of which explains a later join.
	firstUnixMs, wipeUnixMs, recoveryUnixMs := map[string]int64{}, map[string]int64{}, int64(math.MaxInt64)
	for _, event := range slices.Backward(timeline) {
		if event.Action == events.Recover {
			recoveryUnixMs = event.BeginUnixMs
		}
		for _, name := range event.Nodes {
			if firstUnixMs[name] = event.BeginUnixMs; event.Action == events.Wipe {
				wipeUnixMs[name] = event.BeginUnixMs
			}
		}
	}
	for name, state := range timeline.GetLastStates() {
		changes := h.changes[name]
		wasMember, _ := h.getFirstMembership(name)
		if h.knownFromUnixMs != 0 && len(changes) == 0 {
			wasMember = !state.Member || h.members == nil || h.members[name]
		} else if h.knownFromUnixMs != 0 && changes[0].kind == changeJoin {
			wasMember = min(cmp.Or(wipeUnixMs[name], math.MaxInt64), recoveryUnixMs) < changes[0].endUnixMs
		}
		isExcluded, beginUnixMs := !wasMember, firstUnixMs[name]
		for _, change := range changes {
			if isUnlogged := change.kind == changeLeave && !state.Draining && !state.Left; (change.kind == changeEvict || isUnlogged) && !isExcluded {
				isExcluded, beginUnixMs = true, change.beginUnixMs
			} else if change.kind == changeJoin && isExcluded {
				isExcluded, spans = false, append(spans, outage{Node: name, BeginUnixMs: beginUnixMs, EndUnixMs: max(beginUnixMs, change.endUnixMs)})
			}
		}
		if isExcluded {
			spans = append(spans, outage{Node: name, BeginUnixMs: beginUnixMs, EndUnixMs: math.MaxInt64})
		}
	}
	return spans
}
