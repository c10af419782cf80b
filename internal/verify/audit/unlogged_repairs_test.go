package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// addAnswer appends a block with one transfer, which node answers latency after offsetMs.
func (n *fakeNetwork) addAnswer(offsetMs int64, node string, latency time.Duration) {
	height := uint64(len(n.nodes[0].blocks)) + 1
	transfer := newTransfer(0, 1, 1, height-1, "")
	n.appendBlock(n.nodes, transfer)
	for _, node := range n.nodes {
		node.blocks[height-1].TimeUnixMs = n.baseUnixMs + offsetMs
	}
	row := n.addRow(offsetMs, transfer, height, results.KindFree)
	row.Node, row.Latency, row.AnsweredUnixMilli = node, latency, row.SentUnixMilli+latency.Milliseconds()
}

func TestAnswerEndsAFaultThatAnotherOperatorHasRepaired(t *testing.T) {
	for _, action := range []events.Action{events.Pause, events.Stop} {
		n := newFakeNetwork(t, 5)
		n.hasUnloggedRepairs = true
		n.addEvents([]timedEvent{{10_000, action, "n0 n1 n2"}})
		n.addAnswer(50_000, "n4", 3*time.Second)
		for _, name := range []string{"n0", "n1", "n2"} {
			n.addAnswer(60_000, name, 100*time.Millisecond)
		}
		n.addAnswer(100_000, "n4", 3*time.Second)

		report := n.runAudit()
		assert.Zero(t, report.Promises[partitioning].ViolationCount, report.Format())
		assert.Equal(t, 1, report.Promises[latency].ViolationCount, report.Format())
		assert.EqualValues(t, 1, report.Coverage.Latency.UnexplainedCount, report.Format())
	}
}

func TestAnswerEndsAPauseThatARebootHasEnded(t *testing.T) {
	n := newFakeNetwork(t, 5)
	n.hasUnloggedRepairs = true
	n.addEvents([]timedEvent{{10_000, events.Pause, "n0 n1"}, {20_000, events.Ready, "n0 n1"}})
	n.addAnswer(60_000, "n0", 100*time.Millisecond)
	n.addAnswer(60_500, "n1", 100*time.Millisecond)
	n.addAnswer(100_000, "n4", 3*time.Second)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 3000 ms")
}

func TestNodesOfARemovedHostCountAfterTheirReturn(t *testing.T) {
	n := newFakeNetwork(t, 6)
	n.hasUnloggedRepairs = true
	n.addEvents([]timedEvent{{10_000, events.Leave, "n0 n1"}, {20_000, events.Ready, "n0 n1"}, {99_000, events.Pause, "n2"}})
	n.addAnswer(60_000, "n0", 100*time.Millisecond)
	n.addAnswer(60_500, "n1", 100*time.Millisecond)
	n.addAnswer(100_000, "n4", 3*time.Second)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 3000 ms")
}

func TestHostEndsOnlyAPartitionThatACommandBegan(t *testing.T) {
	for command, expected := range map[string]string{"fault partition n4": "healed from another directory", "": "left a side of 1 nodes without a quorum"} {
		n := newFakeNetwork(t, 5)
		n.addEvent(10_000, events.Event{Action: events.Partition, Nodes: []string{"n4"}, Cut: 1, Origin: events.Origin{Command: command}})
		n.addAnswer(20_000, "n4", 100*time.Millisecond)
		checkIncomplete(t, n.runAudit(), partitioning, expected)
	}
}

func TestLaterHealDoesNotHideAnUnloggedOne(t *testing.T) {
	for activeCut, expected := range map[uint64]string{2: "healed from another directory", 1: "left a side of 1 nodes without a quorum"} {
		n := newFakeNetwork(t, 5)
		n.addEvent(10_000, events.Event{Action: events.Partition, Nodes: []string{"n4"}, Cut: 1, Origin: events.Origin{Command: "fault partition n4"}})
		n.addEvent(50_000, events.Event{Action: events.Heal, Nodes: []string{"n4"}, ActiveCuts: []uint64{activeCut}})
		checkIncomplete(t, n.runAudit(), partitioning, expected)
	}
}

func TestDrainShowsAnUnloggedHeal(t *testing.T) {
	for activeCut, expected := range map[uint64]string{2: "healed from another directory", 1: "left a side of 1 nodes without a quorum"} {
		n := newFakeNetwork(t, 5)
		n.addEvent(10_000, events.Event{Action: events.Partition, Nodes: []string{"n4"}, Cut: 1, Origin: events.Origin{Command: "fault partition n4"}})
		n.addEvent(49_000, events.Event{Action: events.Drain, Nodes: []string{"n4"}, ActiveCuts: []uint64{activeCut}})
		n.addEvent(50_000, events.Event{Action: events.Heal, Nodes: []string{"n4"}})
		checkIncomplete(t, n.runAudit(), partitioning, expected)
	}
}

func TestSlowLinkWithAnUnloggedHealExemptsNoTransfer(t *testing.T) {
	n, names := newFakeNetwork(t, 5), []string{"n3", "n4"}
	n.addEvent(10_000, events.Event{Action: events.Degrade, Nodes: names, Cut: 1, Origin: events.Origin{Command: "fault slow n3 n4"}})
	n.addAnswer(30_000, "n0", 3*time.Second)
	n.addEvent(50_000, events.Event{Action: events.Degrade, Nodes: names, Cut: 2, UndegradedNodes: names})
	n.addEvent(60_000, events.Event{Action: events.Heal, Nodes: names})
	report := n.runAudit()
	assert.EqualValues(t, 1, report.Coverage.Latency.UnexplainedCount, report.Format())
}

// In TestLatencyLimit, the drained nodes still answer.
func TestDrainedNodesThatHaveExitedExemptNoLateTransfer(t *testing.T) {
	n := newNetworkWithLateTransfer(t, 100_000)
	n.addEvents([]timedEvent{{50_000, events.Leave, "n3 n4"}})
	n.nodes[3].isDown, n.nodes[4].isDown = true, true
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "took 2500 ms")
}
