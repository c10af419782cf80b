package audit

import (
	"strings"
	"testing"
	"time"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// timedEvent is an event at offsetMs on a space-separated list of nodes.
type timedEvent struct {
	offsetMs int64
	action   events.Action
	nodes    string
}

func (n *fakeNetwork) addEvents(timeline []timedEvent) {
	for _, event := range timeline {
		n.addEvent(event.offsetMs, events.Event{Action: event.action, Nodes: strings.Fields(event.nodes), Cut: 1})
	}
}

// newNetworkWithLateTransfer returns five nodes that took 2.5 s to accept a transfer sent at offsetMs.
func newNetworkWithLateTransfer(t *testing.T, offsetMs int64) *fakeNetwork {
	t.Helper()
	n := newFakeNetwork(t, 5)
	transfer := newTransfer(0, 1, 1, 0, "")
	n.appendBlock(n.nodes, transfer)
	row := n.addRow(offsetMs, transfer, 1, results.KindFree)
	row.Latency, row.AnsweredUnixMilli = 2500*time.Millisecond, row.SentUnixMilli+2500
	return n
}

// TestLatencyLimit sends one transfer at 100 s that takes 2.5 s, in a network of five nodes.
func TestLatencyLimit(t *testing.T) {
	const all = "n0 n1 n2 n3 n4"
	for name, test := range map[string]struct {
		events   []timedEvent
		expected finding.Verdict
	}{
		"no fault":              {nil, finding.Fail},
		"20% paused":            {[]timedEvent{{99_000, events.Pause, "n4"}}, finding.Fail},
		"20% cut off":           {[]timedEvent{{99_000, events.Partition, "n4"}}, finding.Fail},
		"40% paused":            {[]timedEvent{{99_000, events.Pause, "n3 n4"}}, finding.Unchecked},
		"40% cut off":           {[]timedEvent{{99_000, events.Partition, "n3 n4"}}, finding.Unchecked},
		"40% killed in flight":  {[]timedEvent{{101_900, events.Kill, "n3 n4"}}, finding.Unchecked},
		"40% killed after 2 s":  {[]timedEvent{{102_100, events.Kill, "n3 n4"}}, finding.Fail},
		"40% slow":              {[]timedEvent{{99_000, events.Degrade, "n3 n4"}}, finding.Unchecked},
		"20% slow":              {[]timedEvent{{99_000, events.Degrade, "n4"}}, finding.Fail},
		"40% drained":           {[]timedEvent{{50_000, events.Leave, "n3 n4"}}, finding.Fail},
		"healed 4 s before":     {[]timedEvent{{50_000, events.Partition, "n3 n4"}, {96_000, events.Heal, "n3 n4"}}, finding.Fail},
		"evicted, just back":    {[]timedEvent{{10_000, events.Pause, "n3 n4"}, {90_000, events.Resume, "n3 n4"}}, finding.Fail},
		"3 of 4 up if evicted":  {[]timedEvent{{10_000, events.Pause, "n4"}, {90_000, events.Resume, "n4"}, {95_000, events.Kill, "n3"}}, finding.Unchecked},
		"4 of 5 up, rejoined":   {[]timedEvent{{1000, events.Pause, "n4"}, {65_000, events.Resume, "n4"}, {99_000, events.Kill, "n3"}}, finding.Fail},
		"not evicted, back":     {[]timedEvent{{40_000, events.Pause, "n3 n4"}, {90_000, events.Resume, "n3 n4"}}, finding.Fail},
		"still starting":        {[]timedEvent{{50_000, events.Kill, all}, {90_000, events.Start, all}}, finding.Unchecked},
		"started long before":   {[]timedEvent{{50_000, events.Kill, all}, {60_000, events.Start, all}}, finding.Fail},
		"died without an event": {[]timedEvent{{200_000, events.Start, all}}, finding.Unchecked},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithLateTransfer(t, 100_000)
			n.addEvents(test.events)
			checkVerdict(t, n.runAudit(), latency, test.expected, "")
		})
	}
}

// TestLatencyAfterUnrecordedRestart sends a late transfer at 100 s, after a restart of every node without an event.
func TestLatencyAfterUnrecordedRestart(t *testing.T) {
	for name, test := range map[string]struct {
		startedAtMs, firstServedAtMs int64
		expected                     finding.Verdict
	}{
		"still replaying its log": {92_000, 101_000, finding.Unchecked},
		"first served 4 s before": {92_000, 96_000, finding.Fail},
		"start takes over 30 s":   {66_000, 101_000, finding.Fail},
		"never served, for 8 s":   {92_000, 0, finding.Unchecked},
		"never served, for 34 s":  {66_000, 0, finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithLateTransfer(t, 100_000)
			for _, node := range n.nodes {
				if node.startedAtUnixMs = n.baseUnixMs + test.startedAtMs; test.firstServedAtMs != 0 {
					node.firstServedAtUnixMs = n.baseUnixMs + test.firstServedAtMs
				}
			}
			checkVerdict(t, n.runAudit(), latency, test.expected, "")
		})
	}
}

func TestWipedNodeIsUpOnceItVotes(t *testing.T) {
	for isVoting, expected := range map[bool]finding.Verdict{false: finding.Unchecked, true: finding.Fail} {
		// The audit polls the nodes now, so the start is 1 s in the past and the transfer 20 s in the future.
		nowMs := time.Hour.Milliseconds()
		n := newNetworkWithLateTransfer(t, nowMs+20_000)
		n.addEvents([]timedEvent{{nowMs - 2000, events.Wipe, "n3 n4"}, {nowMs - 1000, events.Start, "n3 n4"}})
		n.nodes[4].isVoting = isVoting
		checkVerdict(t, n.runAudit(), latency, expected, "")
	}
}

func TestAnswerShowsThatWipedNodeIsUpOnlyIfItHasRejoined(t *testing.T) {
	for name, test := range map[string]struct {
		firstRun []timedEvent
		expected finding.Verdict
	}{
		"killed before it votes": {[]timedEvent{{52_000, events.Kill, "n0"}}, finding.Unchecked},
		"seen voting":            {[]timedEvent{{55_000, events.Ready, "n0"}, {56_000, events.Kill, "n0"}}, finding.Fail},
		"ran for over 30 s":      {[]timedEvent{{85_000, events.Kill, "n0"}}, finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			n.addEvents([]timedEvent{{49_000, events.Kill, "n1"}, {50_000, events.Wipe, "n0"}, {51_000, events.Start, "n0"}})
			n.addEvents(append(test.firstRun, timedEvent{90_000, events.Start, "n0"}))
			n.addRow(91_000, n.nodes[0].blocks[0].Transfers[0], 1, results.KindRetry)
			n.addRow(100_000, newTransfer(3, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
			checkVerdict(t, n.runAudit(), latency, test.expected, "")
		})
	}
}

func TestAnswerShowsThatRestartedNodeIsUp(t *testing.T) {
	n := newHealthyNetwork(t)
	n.addEvents([]timedEvent{{50_000, events.Kill, "n0 n1"}, {90_000, events.Start, "n0"}})
	n.addRow(100_000, newTransfer(3, 0, 1, 0, ""), 0, results.KindFree).Status = results.Pending
	checkIncomplete(t, n.runAudit(), latency, "1 transfers were late or pending while it is unknown")
	n.addRow(91_000, n.nodes[0].blocks[0].Transfers[0], 1, results.KindRetry)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "stayed pending")
}

func TestPendingTransferViolatesLatency(t *testing.T) {
	n := newHealthyNetwork(t)
	row := n.addRow(4000, newTransfer(3, 0, 1, 0, ""), 0, results.KindFree)
	row.Status = results.Pending
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "stayed pending")
	row.Kind = results.KindOverdraft
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "is a conflict or a retry, and stayed pending")
}

// TestPartition cuts nodes off at height 1, from 100 s to 200 s. Height 3 holds a transfer sent at 150 s.
func TestPartition(t *testing.T) {
	for name, test := range map[string]struct {
		cutNodes     string
		earlier      []timedEvent
		healedHeight uint64
		hasRow       bool
		staysStalled bool
		expected     finding.Verdict
		text         string
	}{
		"minority stalls":               {cutNodes: "n3 n4", healedHeight: 1, hasRow: true, expected: finding.Pass, text: "1 of them seen to resume"},
		"minority finishes older block": {cutNodes: "n3 n4", healedHeight: 2, hasRow: true, expected: finding.Pass},
		"minority accepts new transfer": {cutNodes: "n3 n4", healedHeight: 3, hasRow: true, expected: finding.Fail, text: "sent after the cut"},
		"minority accepts empty blocks": {cutNodes: "n3 n4", healedHeight: 34, expected: finding.Fail, text: "over 32 blocks above"},
		"minority does not resume":      {cutNodes: "n3 n4", healedHeight: 1, staysStalled: true, expected: finding.Fail, text: "n4 is still at height 1"},
		"majority carries on":           {cutNodes: "n2 n3 n4", healedHeight: 34, expected: finding.Unchecked},
		"two of three after evictions":  {cutNodes: "n3 n4", earlier: []timedEvent{{10_000, events.Kill, "n1 n2"}}, healedHeight: 34, expected: finding.Unchecked},
		"two of five before evictions":  {cutNodes: "n3 n4", earlier: []timedEvent{{90_000, events.Kill, "n1 n2"}}, healedHeight: 34, expected: finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 5)
			for nonce := range uint64(40) {
				n.appendBlock(n.nodes, newTransfer(0, 1, 1, nonce, ""))
			}
			if test.hasRow {
				n.addRow(150_000, n.nodes[0].blocks[2].Transfers[0], 3, results.KindFree)
			}
			if test.staysStalled {
				n.nodes[4].blocks = n.nodes[4].blocks[:1]
			}
			n.addEvents(test.earlier)
			nodes := strings.Fields(test.cutNodes)
			n.addEvent(100_000, events.Event{Action: events.Partition, Nodes: nodes, Cut: 1, Heights: map[string]uint64{"n0": 1, "n4": 1}})
			n.addEvent(200_000, events.Event{Action: events.Heal, Nodes: nodes, Heights: map[string]uint64{"n4": test.healedHeight}})
			checkVerdict(t, n.runAudit(), partitioning, test.expected, test.text)
		})
	}
}
