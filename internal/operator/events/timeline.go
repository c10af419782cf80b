package events

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Timeline is a list of events: those of a Log, and any that an observer has appended.
type Timeline []Event

// NodeState is what the events so far say about one node.
type NodeState struct {
	// Member is true from the genesis, or from the node's first Ready or Join, until it leaves or is evicted.
	Member, Draining, Left bool
	Running, Ready, Paused bool
	// OutageCount and RejoinCount are the numbers of such spans that have begun and not ended.
	OutageCount, RejoinCount int
	Cuts                     []uint64
	// LinkFaults holds the Cut of each Degrade that has not been healed.
	LinkFaults []uint64
	// Side is equal for the nodes that are connected.
	Side string
}

// IsExpectedToAnswer reports whether a command has seen the node serve, and none has since stopped
// it, paused it or asked it to leave.
func (n *NodeState) IsExpectedToAnswer() bool { return n.Ready && !n.Paused && !n.Draining }

// Phase is an interval of wall-clock time in which no node's state changes. The last one has
// EndUnixMs = math.MaxInt64.
type Phase struct {
	BeginUnixMs, EndUnixMs int64
	// Cause is the event with which the phase begins.
	Cause Event
	Nodes map[string]*NodeState
}

// Timing chooses an instant between the two times of an event, so that an uncertain span never
// counts against the network.
type Timing bool

const (
	// LongestFaults begins each fault early and ends it late.
	LongestFaults Timing = true
	// ShortestFaults begins each fault late and ends it early.
	ShortestFaults Timing = false
)

var repairActions = []Action{Create, Start, Ready, Resume, Heal, Recover, Join}

// GetTime returns the instant at which event counts as taking effect.
func (t Timing) GetTime(event Event) int64 {
	if slices.Contains(repairActions, event.Action) == (t == LongestFaults) {
		return event.EndUnixMs
	}
	return event.BeginUnixMs
}

// ScanPhases visits the phases in order of time. They share one map of nodes, which visit must not keep.
func (t Timeline) ScanPhases(timing Timing, visit func(Phase)) {
	sorted := slices.SortedStableFunc(slices.Values(t), func(x, y Event) int { return cmp.Compare(timing.GetTime(x), timing.GetTime(y)) })
	nodes := map[string]*NodeState{}
	for index, event := range sorted {
		applyEvent(nodes, event)
		current := Phase{timing.GetTime(event), math.MaxInt64, event, nodes}
		if index+1 < len(sorted) {
			current.EndUnixMs = timing.GetTime(sorted[index+1])
		}
		visit(current)
	}
}

// GetLastStates returns each node's state after all events, applied in the order of the list.
func (t Timeline) GetLastStates() map[string]*NodeState {
	nodes := map[string]*NodeState{}
	for _, event := range t {
		applyEvent(nodes, event)
	}
	return nodes
}

// buildCheckpoint returns events at unixMs that give every node which has not left its last state.
func (t Timeline) buildCheckpoint(unixMs int64) (checkpoint []Event) {
	states := t.GetLastStates()
	names := slices.Sorted(maps.Keys(states))
	appendEvent := func(action Action, cut uint64, applies func(*NodeState) bool) {
		nodes := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return states[name].Left || !applies(states[name]) })
		if len(nodes) > 0 {
			checkpoint = append(checkpoint, Event{
				Version: formatVersion, BeginUnixMs: unixMs, EndUnixMs: unixMs, Action: action, Nodes: nodes, Cut: cut, Checkpoint: true,
			})
		}
	}
	appendEvent(Create, 0, func(state *NodeState) bool { return state.Member })
	appendEvent(Stop, 0, func(state *NodeState) bool { return !state.Running })
	appendEvent(Start, 0, func(state *NodeState) bool { return state.Running })
	appendEvent(Ready, 0, func(state *NodeState) bool { return state.Ready && state.Member })
	appendEvent(Pause, 0, func(state *NodeState) bool { return state.Paused })
	appendEvent(Drain, 0, func(state *NodeState) bool { return state.Draining })
	appendCuts := func(action Action, getCuts func(*NodeState) []uint64) {
		var cuts []uint64
		for _, state := range states {
			cuts = append(cuts, getCuts(state)...)
		}
		slices.Sort(cuts)
		for _, cut := range slices.Compact(cuts) {
			appendEvent(action, cut, func(state *NodeState) bool { return slices.Contains(getCuts(state), cut) })
		}
	}
	appendCuts(Partition, func(state *NodeState) []uint64 { return state.Cuts })
	appendCuts(Degrade, func(state *NodeState) []uint64 { return state.LinkFaults })
	return checkpoint
}

func applyEvent(nodes map[string]*NodeState, event Event) {
	if event.Action == Recover {
		for _, node := range nodes {
			node.Member = false
		}
	}
	for _, name := range event.Nodes {
		if nodes[name] == nil {
			nodes[name] = &NodeState{}
		}
		nodes[name].applyEvent(event)
	}
}

func (n *NodeState) applyEvent(event Event) {
	switch event.Action {
	case Create, Recover, Join:
		n.Member = true
	case Evict:
		n.Member = false
	case Start:
		n.Running, n.Ready, n.Paused, n.Left = true, false, false, false
	case Ready:
		n.Member, n.Running, n.Ready = true, true, true
	case ImpliedReady:
		n.Member, n.Ready = n.Member || n.Running, n.Running
	case Stop, Kill, Wipe:
		n.Running, n.Ready, n.Paused = false, false, false
	case Pause, Resume:
		n.Paused = event.Action == Pause
	case Drain:
		n.Draining = true
	case Leave:
		n.Member, n.Running, n.Ready, n.Left = false, false, false, true
	case Partition:
		n.setCuts(append(n.Cuts, event.Cut))
	case Degrade:
		n.LinkFaults = append(n.LinkFaults, event.Cut)
	case Heal:
		isHealed := func(cut uint64) bool { return event.Cut == 0 || cut == event.Cut }
		n.setCuts(slices.DeleteFunc(n.Cuts, isHealed))
		if n.LinkFaults = slices.DeleteFunc(n.LinkFaults, isHealed); len(n.LinkFaults) == 0 {
			n.LinkFaults = nil
		}
	case OutageBegin:
		n.OutageCount++
	case OutageEnd:
		n.OutageCount--
	case RejoinBegin:
		n.RejoinCount++
	case RejoinEnd:
		n.RejoinCount--
	}
}

func (n *NodeState) setCuts(cuts []uint64) {
	slices.Sort(cuts)
	n.Cuts, n.Side = nil, ""
	if len(cuts) > 0 {
		n.Cuts = slices.Compact(cuts)
		n.Side = fmt.Sprint(n.Cuts)
	}
}
