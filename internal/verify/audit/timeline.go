package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"rowena.example/snownet/internal/operator/cluster"
)

// Actions that the audit derives itself, for changes that no command recorded.
const (
	eventImpliedReady   cluster.EventAction = "implied_ready"
	eventOutageBegin    cluster.EventAction = "outage_begin"
	eventOutageEnd      cluster.EventAction = "outage_end"
	eventExclusionBegin cluster.EventAction = "exclusion_begin"
	eventExclusionEnd   cluster.EventAction = "exclusion_end"
)

// interval is a span of wall-clock time. An interval that has not ended has endUnixMs = math.MaxInt64.
type interval struct{ beginUnixMs, endUnixMs int64 }

// nodeState is what the events so far say about one node.
type nodeState struct {
	// member is true from the genesis, or from the node's first EventReady, until it leaves.
	member, draining       bool
	running, ready, paused bool
	// While exclusionCount is positive, the node is taken to be outside the roster.
	outageCount, exclusionCount int
	cuts                        []uint64
	// side is equal for the nodes that are connected.
	side string
}

// phase is an interval in which no node's state changes.
type phase struct {
	interval
	// cause is the event with which the phase begins.
	cause cluster.Event
	nodes map[string]*nodeState
}

// eventTiming chooses an instant between the two times of an event, so that an uncertain span never
// counts against the network.
type eventTiming bool

const (
	// longestFaults begins each fault early and ends it late.
	longestFaults eventTiming = true
	// shortestFaults begins each fault late and ends it early.
	shortestFaults eventTiming = false
)

func (t eventTiming) getTime(event cluster.Event) int64 {
	isRepair := slices.Contains([]cluster.EventAction{
		cluster.EventCreate, cluster.EventStart, cluster.EventReady, cluster.EventResume, cluster.EventHeal, cluster.EventRecover,
	}, event.Action)
	if isRepair == (t == longestFaults) {
		return event.EndUnixMs
	}
	return event.BeginUnixMs
}

// scanPhases visits the phases in order of time. They share one map of nodes, which visit must not keep.
func scanPhases(events []cluster.Event, timing eventTiming, visit func(phase)) {
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(x, y cluster.Event) int { return cmp.Compare(timing.getTime(x), timing.getTime(y)) })
	nodes := map[string]*nodeState{}
	for index, event := range events {
		applyEvent(nodes, event)
		current := phase{interval{timing.getTime(event), math.MaxInt64}, event, nodes}
		if index+1 < len(events) {
			current.endUnixMs = timing.getTime(events[index+1])
		}
		visit(current)
	}
}

func applyEvent(nodes map[string]*nodeState, event cluster.Event) {
	if event.Action == cluster.EventRecover {
		for _, node := range nodes {
			node.member = false
		}
	}
	for _, name := range event.Nodes {
		if nodes[name] == nil {
			nodes[name] = &nodeState{}
		}
		nodes[name].applyEvent(event)
	}
}

func (n *nodeState) applyEvent(event cluster.Event) {
	switch event.Action {
	case cluster.EventCreate, cluster.EventRecover:
		n.member = true
	case cluster.EventStart:
		n.running, n.ready, n.paused = true, false, false
	case cluster.EventReady:
		n.member, n.running, n.ready = true, true, true
	case eventImpliedReady:
		n.member, n.ready = n.member || n.running, n.running
	case cluster.EventStop, cluster.EventKill, cluster.EventWipe:
		n.running, n.ready, n.paused = false, false, false
	case cluster.EventPause, cluster.EventResume:
		n.paused = event.Action == cluster.EventPause
	case cluster.EventDrain:
		n.draining = true
	case cluster.EventLeave:
		n.member, n.running, n.ready = false, false, false
	case cluster.EventPartition:
		n.setCuts(append(n.cuts, event.Cut))
	case cluster.EventHeal:
		n.setCuts(slices.DeleteFunc(n.cuts, func(cut uint64) bool { return event.Cut == 0 || cut == event.Cut }))
	case eventOutageBegin:
		n.outageCount++
	case eventOutageEnd:
		n.outageCount--
	case eventExclusionBegin:
		n.exclusionCount++
	case eventExclusionEnd:
		n.exclusionCount--
	}
}

func (n *nodeState) setCuts(cuts []uint64) {
	slices.Sort(cuts)
	if n.cuts, n.side = slices.Compact(cuts), ""; len(n.cuts) > 0 {
		n.side = fmt.Sprint(n.cuts)
	}
}

// listDownNodes returns the nodes that are not expected to answer after the last event: those that
// a command has stopped, paused or asked to leave, or has not yet seen serving.
func listDownNodes(events []cluster.Event) map[string]bool {
	nodes := map[string]*nodeState{}
	for _, event := range events {
		applyEvent(nodes, event)
	}
	downNodes := map[string]bool{}
	for name, node := range nodes {
		downNodes[name] = !node.ready || node.paused || node.draining
	}
	return downNodes
}
