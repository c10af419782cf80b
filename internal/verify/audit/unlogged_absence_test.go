package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

func (n *fakeNetwork) appendEmptyBlocks(count uint64) {
	for range count {
		n.appendBlock(n.nodes)
	}
}

// The transfer at 100 s is late while n3 and n4 have one-way cuts.
func TestEvictedNodesExemptNoTransfer(t *testing.T) {
	n := newNetworkWithLateTransfer(t, 100_000)
	n.appendEmptyBlocks(2 * n.genesis.Parameters.Depth)
	n.addEvents([]timedEvent{{10_000, events.Degrade, "n3 n4"}})
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)
	n.addRosterChange(1, 50_000, "evict", "n3")
	n.addRosterChange(1, 50_000, "evict", "n4")
	checkIncomplete(t, n.runAudit(), latency, "it is unknown whether")
}

// n0, n1 and n2 are cut off from 100 s to 110 s, during which n4 accepts 33 blocks.
func TestQuorumOmitsNodesThatTheChainExcludes(t *testing.T) {
	evictNodes := func(n *fakeNetwork) {
		n.addRosterChange(1, 50_000, "evict", "n0")
		n.addRosterChange(1, 50_000, "evict", "n1")
	}
	for name, test := range map[string]struct {
		change   func(*fakeNetwork)
		cutNodes []string
		expected finding.Verdict
	}{
		"no eviction":             {func(*fakeNetwork) {}, []string{"n0", "n1", "n2"}, finding.Fail},
		"evicted without a fault": {evictNodes, []string{"n0", "n1", "n2"}, finding.Pass},
		"drained by another operator": {func(n *fakeNetwork) {
			n.addRosterChange(1, 50_000, "leave", "n0")
			n.addRosterChange(1, 50_000, "leave", "n1")
		}, []string{"n0", "n1", "n2"}, finding.Pass},
		"evicted, and joined again": {func(n *fakeNetwork) {
			evictNodes(n)
			n.addRosterChange(2, 60_000, "join", "n0")
			n.addRosterChange(2, 60_000, "join", "n1")
		}, []string{"n0", "n1", "n2"}, finding.Fail},
		"serving before their joins": {func(n *fakeNetwork) {
			n.addEvents([]timedEvent{{50_000, events.Start, "n5 n6 n7 n8 n9"}, {51_000, events.Ready, "n5 n6 n7 n8 n9"}})
		}, []string{"n5", "n6", "n7", "n8", "n9"}, finding.Pass},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 5)
			n.appendEmptyBlocks(40)
			test.change(n)
			n.addEvent(100_000, events.Event{Action: events.Partition, Nodes: test.cutNodes, Cut: 1, Heights: map[string]uint64{"n0": 1, "n4": 1}})
			n.addEvent(110_000, events.Event{Action: events.Heal, Nodes: test.cutNodes, Heights: map[string]uint64{"n0": 1, "n4": 34, "n5": 1}})
			report := n.runAudit()
			assert.Equal(t, test.expected, report.Verdict, report.Format())
		})
	}
}

func TestStopOfADeadNodeKeepsItsOutage(t *testing.T) {
	for _, action := range []events.Action{events.Stop, events.Kill, events.Wipe, events.Drain} {
		n := newNetworkWithLateTransfer(t, 100_000)
		n.addEvent(200_000, events.Event{Action: action, Nodes: []string{"n3", "n4"}})
		checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 2500 ms")
		n.events[len(n.events)-1].ExitedNodes = []string{"n3", "n4"}
		checkIncomplete(t, n.runAudit(), latency, "it is unknown whether")
	}
}

// The transfer at 100 s is late, and a command ends the processes of n3 and n4 at 200 s.
func TestStopKeepsTheOutagesThatTheProcessReported(t *testing.T) {
	names := []string{"n3", "n4"}
	for name, test := range map[string]struct {
		// The times are offsets from the start of the network.
		startedMs, firstServedMs, suspensionBeginMs, suspensionEndMs int64
		expected                                                     finding.Verdict
	}{
		"original process":    {expected: finding.Fail},
		"restarted after":     {startedMs: 150_000, firstServedMs: 151_000, expected: finding.Unchecked},
		"restarted before":    {startedMs: 50_000, firstServedMs: 51_000, expected: finding.Fail},
		"starting meanwhile":  {startedMs: 99_000, firstServedMs: 102_000, expected: finding.Pass},
		"suspended meanwhile": {suspensionBeginMs: 99_000, suspensionEndMs: 102_000, expected: finding.Pass},
		"suspended before":    {suspensionBeginMs: 50_000, suspensionEndMs: 60_000, expected: finding.Fail},
	} {
		for _, action := range []events.Action{events.Stop, events.Kill, events.Wipe, events.Drain} {
			n := newNetworkWithLateTransfer(t, 100_000)
			process := events.Process{StartedUnixMs: n.baseUnixMs + test.startedMs, FirstServedUnixMs: n.baseUnixMs + test.firstServedMs}
			if test.suspensionBeginMs != 0 {
				process.SuspensionBeginUnixMs, process.SuspensionEndUnixMs = n.baseUnixMs+test.suspensionBeginMs, n.baseUnixMs+test.suspensionEndMs
			}
			n.addEvent(200_000, events.Event{Action: action, Nodes: names, Processes: map[string]events.Process{"n3": process, "n4": process}})
			report := n.runAudit()
			assert.Equal(t, test.expected, report.Verdict, "%s, then %s: %s", name, action, report.Format())
		}
	}
}

func TestStopOfASilentNodeKeepsItsOutageUnlessACommandPausedIt(t *testing.T) {
	names := []string{"n3", "n4"}
	n := newNetworkWithLateTransfer(t, 100_000)
	n.addEvent(150_000, events.Event{Action: events.Pause, Nodes: names})
	n.addEvent(200_000, events.Event{Action: events.Stop, Nodes: names, SilentNodes: names})
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 2500 ms")
	n.events = slices.DeleteFunc(n.events, func(event events.Event) bool { return event.Action == events.Pause })
	checkIncomplete(t, n.runAudit(), latency, "it is unknown whether")
}

func TestNodeWithALinkFaultNeedNotResume(t *testing.T) {
	n := newFakeNetwork(t, 5)
	n.appendEmptyBlocks(5)
	n.nodes[4].blocks = n.nodes[4].blocks[:1]
	n.addEvent(50_000, events.Event{Action: events.Degrade, Nodes: []string{"n4"}, Cut: 2})
	n.addEvent(100_000, events.Event{Action: events.Partition, Nodes: []string{"n3", "n4"}, Cut: 1, Heights: map[string]uint64{"n0": 1, "n4": 1}})
	n.addEvent(110_000, events.Event{Action: events.Heal, Nodes: []string{"n3", "n4"}, Cut: 1, Heights: map[string]uint64{"n4": 1}})
	checkVerdict(t, n.runAudit(), partitioning, finding.Pass, "0 of them seen to resume")
	n.addEvent(120_000, events.Event{Action: events.Heal, Nodes: []string{"n4"}, Cut: 2})
	checkVerdict(t, n.runAudit(), partitioning, finding.Fail, "n4 is still at height 1")
}

// The transfer at 100 s is late, and a command pauses n3 and n4 at 180 s and again at 190 s.
func TestStopOfAPausedNodeKeepsTheOutagesThatThePauseLogged(t *testing.T) {
	names := []string{"n3", "n4"}
	for startedMs, expected := range map[int64]finding.Verdict{0: finding.Fail, 50_000: finding.Fail, 99_000: finding.Pass, 150_000: finding.Unchecked} {
		n := newNetworkWithLateTransfer(t, 100_000)
		process := events.Process{StartedUnixMs: n.baseUnixMs + startedMs, FirstServedUnixMs: n.baseUnixMs + startedMs + 3000}
		n.addEvent(180_000, events.Event{Action: events.Pause, Nodes: names, Processes: map[string]events.Process{"n3": process, "n4": process}})
		n.addEvent(190_000, events.Event{Action: events.Pause, Nodes: names, SilentNodes: names})
		n.addEvent(200_000, events.Event{Action: events.Stop, Nodes: names, SilentNodes: names})
		report := n.runAudit()
		assert.Equal(t, expected, report.Verdict, "started at %d ms: %s", startedMs, report.Format())
	}
}
