package audit

import (
	"strings"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// keepLoggedNodes makes the log know the creation of only the first count nodes. With 0, it begins as after an attach.
func (n *fakeNetwork) keepLoggedNodes(count int) {
	for index := range n.events {
		n.events[index].Nodes = n.events[index].Nodes[:count]
	}
	if count == 0 {
		n.events = nil
		n.addEvent(1000, events.Event{Action: events.Command})
	}
}

// addRosterChange puts a change into the block at height, and gives the blocks from there on the time offsetMs.
func (n *fakeNetwork) addRosterChange(height int, offsetMs int64, kind, name string) {
	for _, node := range n.nodes {
		node.blocks[height-1].RosterChanges = append(node.blocks[height-1].RosterChanges, client.RosterChange{Kind: kind, Name: name})
		for index := height - 1; index < len(node.blocks); index++ {
			node.blocks[index].TimeUnixMs = n.baseUnixMs + offsetMs
		}
	}
}

// TestLatencyWithUnloggedNodes sends one transfer at 100 s that takes 2.5 s, in a network of five nodes.
func TestLatencyWithUnloggedNodes(t *testing.T) {
	const late, exempt, unknown = "took 2500 ms", "1 others were late", "it is unknown whether"
	for name, test := range map[string]struct {
		loggedCount int
		events      []timedEvent
		evictedNode string
		expected    string
	}{
		"attached":                  {expected: late},
		"attached, 20% paused":      {events: []timedEvent{{99_000, events.Pause, "n4"}}, expected: late},
		"attached, 40% paused":      {events: []timedEvent{{99_000, events.Pause, "n3 n4"}}, expected: exempt},
		"attached during a cut":     {events: []timedEvent{{102_000, events.Heal, "n3 n4"}}, expected: unknown},
		"attached, 3 of 4 members":  {events: []timedEvent{{99_000, events.Pause, "n3"}}, evictedNode: "n4", expected: exempt},
		"hand-started, 4 of 5 up":   {loggedCount: 3, events: []timedEvent{{99_000, events.Pause, "n1"}}, expected: late},
		"hand-started, 3 of 5 up":   {loggedCount: 3, events: []timedEvent{{99_000, events.Pause, "n1 n2"}}, expected: exempt},
		"hand-started, one evicted": {loggedCount: 3, events: []timedEvent{{99_000, events.Pause, "n1"}}, evictedNode: "n4", expected: exempt},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithLateTransfer(t, 100_000)
			n.keepLoggedNodes(test.loggedCount)
			n.addEvents(test.events)
			for range n.genesis.Parameters.Depth {
				n.appendBlock(n.nodes)
			}
			if test.evictedNode != "" {
				n.addRosterChange(1, 50_000, "evict", test.evictedNode)
			}
			if text := n.runAudit().Format(); !strings.Contains(text, test.expected) {
				t.Errorf("expected %q in:\n%s", test.expected, text)
			}
		})
	}
}

// TestQuorumFollowsTheChainsRoster cuts nodes off from 100 s to 110 s, during which n4 accepts 33 blocks.
func TestQuorumFollowsTheChainsRoster(t *testing.T) {
	killNodes := func(n *fakeNetwork) { n.addEvents([]timedEvent{{90_000, events.Kill, "n1 n2"}}) }
	for name, test := range map[string]struct {
		change   func(*fakeNetwork)
		cutNodes string
		expected finding.Verdict
		text     string
	}{
		"attached, majority":     {func(n *fakeNetwork) { n.keepLoggedNodes(0) }, "n0", finding.Pass, ""},
		"attached, minority":     {func(n *fakeNetwork) { n.keepLoggedNodes(0) }, "n3 n4", finding.Fail, "a side of 2 nodes"},
		"hand-started, majority": {func(n *fakeNetwork) { n.keepLoggedNodes(3) }, "n0 n1", finding.Pass, ""},
		"hand-started, minority": {func(n *fakeNetwork) { n.keepLoggedNodes(3) }, "n0 n1 n2", finding.Fail, "a side of 2 nodes"},
		"no early eviction":      {killNodes, "n3 n4", finding.Fail, "a side of 2 nodes"},
		"early evictions": {func(n *fakeNetwork) {
			killNodes(n)
			n.addRosterChange(1, 94_000, "evict", "n1")
			n.addRosterChange(1, 94_000, "evict", "n2")
		}, "n3 n4", finding.Pass, ""},
		"early evictions possible in pruned blocks": {func(n *fakeNetwork) {
			killNodes(n)
			for _, node := range n.nodes {
				node.historyFrom = 2
			}
		}, "n3 n4", finding.Pass, ""},
		"attached, uncertain roster": {func(n *fakeNetwork) {
			n.keepLoggedNodes(0)
			for _, node := range n.nodes {
				node.historyFrom = 2
			}
		}, "n3 n4", finding.Unchecked, "which side of a partition had a quorum"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 5)
			for nonce := range uint64(40) {
				n.appendBlock(n.nodes, newTransfer(0, 1, 1, nonce, ""))
			}
			test.change(n)
			nodes := strings.Fields(test.cutNodes)
			n.addEvent(100_000, events.Event{Action: events.Partition, Nodes: nodes, Cut: 1, Heights: map[string]uint64{"n0": 1, "n4": 1}})
			n.addEvent(110_000, events.Event{Action: events.Heal, Nodes: nodes, Heights: map[string]uint64{"n0": 1, "n4": 34}})
			checkVerdict(t, n.runAudit(), partitioning, test.expected, test.text)
		})
	}
}

func TestPendingRowsWaitIsNotTheFilesAge(t *testing.T) {
	n := newHealthyNetwork(t)
	row := n.addRow(4000, newTransfer(3, 0, 1, 0, ""), 0, results.KindFree)
	row.Status, row.AnsweredUnixMilli, n.omitsAbandonedColumn = results.Pending, 0, true
	checkIncomplete(t, n.runAudit(), latency, "did not wait")
	row.AbandonedUnixMilli = row.SentUnixMilli + 1900
	checkIncomplete(t, n.runAudit(), latency, "did not wait")
	row.AbandonedUnixMilli = row.SentUnixMilli + 2100
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "stayed pending")
	row.AbandonedUnixMilli = 0
	n.addRow(7000, n.nodes[0].blocks[0].Transfers[0], 1, results.KindRetry)
	checkVerdict(t, n.runAudit(), latency, finding.Fail, "stayed pending")
}

func TestFollowChecksFirstReadAfterUnrecordedStart(t *testing.T) {
	for name, catchesUp := range map[string]bool{"caught up": true, "stale": false} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			auditor, restarted := n.newAuditor(Options{}), n.nodes[4]
			for _, change := range []func(){
				func() {},
				func() {
					restarted.isDown = true
					n.appendBlock(n.nodes[:4])
				},
				func() {},
			} {
				n.runLocked(change)
				if err := auditor.pollAllNodes(t.Context()); err != nil {
					t.Fatal(err)
				}
				polledUnixMs := time.Now().UnixMilli()
				n.waitUntil(func() bool { return time.Now().UnixMilli() > polledUnixMs+2 })
			}
			n.runLocked(func() {
				if restarted.isDown, restarted.startedAtUnixMs = false, time.Now().UnixMilli(); catchesUp {
					restarted.blocks = n.nodes[0].blocks
				}
			})
			if auditor.followUnixMs = n.baseUnixMs + 1; catchesUp {
				checkVerdict(t, runAuditor(t, auditor), freshness, finding.Pass, "1 of them the first after a start")
			} else {
				checkVerdict(t, runAuditor(t, auditor), freshness, finding.Fail, "but height 4 was acknowledged")
			}
		})
	}
}
