package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// Two of five nodes move to a release that finds block 2 invalid. They count as not up, so P3 does not apply.
func TestStallOfDisagreeingReleasesDoesNotViolateP3(t *testing.T) {
	n := newFakeNetwork(t, 5)
	accepted := newTransfer(0, 1, 1, 0, "")
	n.appendBlock(n.nodes, accepted)
	n.addRow(10_000, accepted, 1, results.KindFree)
	n.addEvents([]timedEvent{{50_000, events.Stop, "n3 n4"}, {51_000, events.Start, "n3 n4"}, {52_000, events.Ready, "n3 n4"}})
	n.addRow(100_000, newTransfer(1, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	for index, node := range n.nodes {
		if node.health = client.HealthStalled; index >= 3 {
			node.disagreement = &client.Disagreement{Height: 2, Proposer: "n0"}
		}
	}

	report := n.runAudit()
	checkVerdict(t, report, latency, finding.Unchecked, "releases disagreed")
	checkVerdict(t, report, agreement, finding.Fail, "block 2 of n0")
}

// The chain stalls at height 2 from 100 s to 112 s.
func TestLoggedDisagreementCoversOnlyItsStall(t *testing.T) {
	n := newFakeNetwork(t, 5)
	n.addAnswer(99_000, "n0", 100*time.Millisecond)
	n.addAnswer(100_000, "n0", 12*time.Second)
	n.addEvent(110_000, events.Event{Action: events.Disagree, Nodes: []string{"n3", "n4"}, Heights: map[string]uint64{"n3": 2, "n4": 2}})
	checkIncomplete(t, n.runAudit(), latency, "releases disagreed")

	n.addAnswer(113_000, "n0", 3*time.Second)
	n.addRow(90_000, newTransfer(1, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	assert.Equal(t, 2, n.runAudit().Promises[latency].ViolationCount)
}

// Two of five nodes ran a faulty release, and no command in this directory saw the stall before their restart.
func TestUnreportedDisagreementDoesNotViolateP3(t *testing.T) {
	for dissenters, expected := range map[string]finding.Verdict{"n3 n4": finding.Unchecked, "": finding.Fail, "n4": finding.Fail, "n1 n2 n3 n4": finding.Fail} {
		n := newFakeNetwork(t, 5)
		n.addAnswer(100_000, "n0", 3500*time.Millisecond)
		processes := map[string]events.Process{}
		for _, name := range strings.Fields(dissenters) {
			rejected := client.InvalidProposal{Proposer: "n0", Height: 1, TimeUnixMs: n.baseUnixMs + 100_100}
			processes[name] = events.Process{StartedUnixMs: n.baseUnixMs, InvalidProposals: []client.InvalidProposal{rejected}}
		}
		n.addEvent(102_500, events.Event{Action: events.Stop, Nodes: []string{"n3", "n4"}, Processes: processes})
		n.addEvents([]timedEvent{{103_000, events.Start, "n3 n4"}, {103_400, events.Ready, "n3 n4"}})
		assert.Equal(t, expected, n.runAudit().Promises[latency].Verdict, "dissenters %q", dissenters)

		n.addAnswer(113_000, "n0", 3*time.Second)
		assert.Equal(t, finding.Fail, n.runAudit().Promises[latency].Verdict, "a late transfer after the disagreement of %q", dissenters)
	}
}

// Three of five nodes still report the block of the other two that they rejected. The roster has grown since.
func TestDisagreementIsJudgedByTheRosterOfItsTime(t *testing.T) {
	n := newFakeNetwork(t, 5)
	n.addAnswer(100_000, "n0", 3500*time.Millisecond)
	for _, node := range n.nodes[:3] {
		node.invalidProposals = []client.InvalidProposal{{Proposer: "n4", Height: 1, TimeUnixMs: n.baseUnixMs + 100_100}}
	}
	for _, n.laterMemberCount = range []int{0, 10} {
		assert.Equal(t, finding.Unchecked, n.runAudit().Promises[latency].Verdict, "%d later members", n.laterMemberCount)
	}
}

// A transfer is late at 50 s. Two of five nodes, which have run since 0 s, reject a block at 100 s.
func TestDisagreementDoesNotCoverAViolationBeforeTheFirstRejection(t *testing.T) {
	for firstRejectionMs, expected := range map[int64]finding.Verdict{100_100: finding.Fail, 70_000: finding.Fail, 50_100: finding.Unchecked} {
		n := newFakeNetwork(t, 5)
		n.addAnswer(50_000, "n0", 3*time.Second)
		n.addAnswer(99_000, "n0", 100*time.Millisecond)
		n.addAnswer(100_000, "n0", 3500*time.Millisecond)
		for _, node := range n.nodes {
			node.blocks[1].TimeUnixMs = n.baseUnixMs + 99_050
		}
		for index, firstMs := range []int64{firstRejectionMs, 100_100} {
			n.nodes[3+index].startedAtUnixMs = n.baseUnixMs
			n.nodes[3+index].invalidProposals = []client.InvalidProposal{{Proposer: "n0", Height: 3, TimeUnixMs: n.baseUnixMs + 100_100, FirstTimeUnixMs: n.baseUnixMs + firstMs}}
		}
		promise := n.runAudit().Promises[latency]
		assert.Equal(t, expected, promise.Verdict, "first rejection at %d ms", firstRejectionMs)
		assert.LessOrEqual(t, promise.ViolationCount, 1, "the transfer during the disagreement is no violation")
	}
}

func TestForgeryThatANodeFoundLateFailsTheAudit(t *testing.T) {
	n := newHealthyNetwork(t)
	n.nodes[1].forgeries = []client.Forgery{{Height: 2, BlockID: n.nodes[1].blocks[1].ID, TransferID: "forged"}}
	checkVerdict(t, n.runAudit(), agreement, finding.Fail, "transfer forged in block 2")
}

func TestForgeryInABlockThatWasReplacedPassesTheAudit(t *testing.T) {
	n := newHealthyNetwork(t)
	n.nodes[1].forgeries = []client.Forgery{{Height: 2, BlockID: "rejected", TransferID: "forged"}}
	checkVerdict(t, n.runAudit(), agreement, finding.Pass, "")
}
