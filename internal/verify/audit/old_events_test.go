package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

func TestRecoveryFailsP1OnlyIfItDroppedBlocksInTheAuditedPeriod(t *testing.T) {
	n := newFakeNetwork(t, 1)
	n.addEvent(10_000, events.Event{Action: events.Recover, Nodes: []string{"n0"}})
	n.appendBlock(n.nodes)
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)

	n.addEvent(50_000, events.Event{Action: events.Recover, Nodes: []string{"n0"}, DroppedBlockCount: 7})
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "dropped at least 7")
	n.addAnswer(60_000, "n0", time.Millisecond)
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)
	n.addAnswer(40_000, "n0", time.Millisecond)
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "dropped at least 7")
}

// The chain stalls at height 5 from 100 s to 112 s, and the blocks below height 90 are pruned.
func TestDisagreementAtAPrunedHeightCoversOnlyItsStall(t *testing.T) {
	n := newFakeNetwork(t, 5)
	for range 100 {
		n.appendBlock(n.nodes)
	}
	for _, node := range n.nodes {
		node.historyFrom, node.blocks[89].TimeUnixMs = 90, n.baseUnixMs+150_000
	}
	n.addEvent(110_000, events.Event{Action: events.Disagree, Nodes: []string{"n3"}, Heights: map[string]uint64{"n3": 5}, AcceptedUnixMs: n.baseUnixMs + 100_000})
	n.addRow(101_000, newTransfer(0, 1, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	checkIncomplete(t, n.runAudit(), latency, "releases disagreed")

	n.addRow(50_000, newTransfer(1, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	n.addRow(200_000, newTransfer(2, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	assert.Equal(t, 2, n.runAudit().Promises[latency].ViolationCount)
}

func TestPartitionWithoutHeightsNeedsNoEvidenceBeforeTheLoad(t *testing.T) {
	n := newFakeNetwork(t, 5)
	n.addEvent(10_000, events.Event{Action: events.Partition, Nodes: []string{"n4"}, Cut: 1})
	n.addEvent(20_000, events.Event{Action: events.Heal, Nodes: []string{"n4"}})
	n.appendBlock(n.nodes)
	checkIncomplete(t, n.runAudit(), partitioning, "its heights are unknown")
	n.addAnswer(30_000, "n0", time.Millisecond)
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)
	n.addAnswer(15_000, "n0", time.Millisecond)
	checkIncomplete(t, n.runAudit(), partitioning, "its heights are unknown")
}
