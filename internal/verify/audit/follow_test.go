package audit

import (
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// followWhile runs an audit with Follow until script returns.
func (n *fakeNetwork) followWhile(probeRate float64, script func()) *Report {
	stop := make(chan struct{})
	auditor := n.newAuditor(Options{Follow: true, Stop: stop, ProbeRate: probeRate})
	go func() {
		defer close(stop)
		script()
	}()
	report := runAuditor(n.t, auditor)
	<-stop
	return report
}

// waitUntil polls condition under the network's lock.
func (n *fakeNetwork) waitUntil(condition func() bool) {
	for deadline, isMet := time.Now().Add(time.Minute), false; !isMet; time.Sleep(5 * time.Millisecond) {
		if n.runLocked(func() { isMet = condition() }); time.Now().After(deadline) {
			n.t.Error("the condition was not met within a minute")
			return
		}
	}
}

// waitForRead returns once the audit has received the answer to a read that node serves from now on.
func (n *fakeNetwork) waitForRead(node *fakeNode) {
	var readCount int
	n.runLocked(func() { readCount = node.readCount })
	n.waitUntil(func() bool { return node.readCount >= readCount+2 })
}

func TestFollowChecksProbes(t *testing.T) {
	t.Parallel()
	n := newFakeNetwork(t, 3)
	report := n.followWhile(20, func() { n.waitUntil(func() bool { return len(n.nodes[0].blocks) >= 5 }) })
	for _, index := range []promiseIndex{durability, agreement, freshness} {
		checkVerdict(t, report, index, finding.Pass, "")
	}
	if report.Promises[latency].Verdict == finding.Unchecked {
		t.Errorf("expected the probes to be evidence for P3, got:\n%s", report.Format())
	}
}

func TestFollowChecksFirstReadAfterStart(t *testing.T) {
	for name, catchesUp := range map[string]bool{"caught up": true, "stale": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newHealthyNetwork(t)
			restarted := n.nodes[4]
			report := n.followWhile(0, func() {
				n.waitForRead(restarted)
				n.runLocked(func() {
					restarted.isDown = true
					n.appendBlock(n.nodes[:4])
				})
				n.waitForRead(n.nodes[0])
				n.runLocked(func() {
					n.addEvent(time.Now().UnixMilli()-n.baseUnixMs, events.Event{Action: events.Start, Nodes: []string{"n4"}})
					if restarted.isDown = false; catchesUp {
						restarted.blocks = n.nodes[0].blocks
					}
				})
				n.waitForRead(restarted)
			})
			if catchesUp {
				checkVerdict(t, report, freshness, finding.Pass, "1 of them the first after a start")
			} else {
				checkVerdict(t, report, freshness, finding.Fail, "but height 4 was acknowledged")
			}
		})
	}
}

// TestFollowChecksLatencyBeforeUnrecordedRestart restarts every node without an event, an hour after the recorded start.
func TestFollowChecksLatencyBeforeUnrecordedRestart(t *testing.T) {
	nowMs := time.Hour.Milliseconds()
	for name, test := range map[string]struct {
		sentAtMs int64
		expected finding.Verdict
	}{
		"before the last status":   {100_000, finding.Fail},
		"before the first read":    {nowMs + 610_000, finding.Unchecked},
		"4 s after the first read": {nowMs + 624_000, finding.Fail},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithLateTransfer(t, test.sentAtMs)
			report := n.followWhile(0, func() {
				for _, node := range n.nodes {
					n.waitForRead(node)
				}
				n.runLocked(func() {
					for _, node := range n.nodes {
						node.startedAtUnixMs, node.firstServedAtUnixMs = n.baseUnixMs+nowMs+600_000, n.baseUnixMs+nowMs+620_000
					}
				})
				for _, node := range n.nodes {
					n.waitForRead(node)
				}
			})
			checkVerdict(t, report, latency, test.expected, "")
		})
	}
}

func TestFollowSeesTransientViolations(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fakeNetwork)
		index    promiseIndex
		expected string
	}{
		"height goes back": {func(n *fakeNetwork) { n.nodes[4].blocks = n.nodes[4].blocks[:2] }, freshness, "n4 served a read at height 2 after one at height 3"},
		"fork":             {func(n *fakeNetwork) { forkNode(n).health = client.HealthLagging }, agreement, "n4 has forked"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newHealthyNetwork(t)
			report := n.followWhile(0, func() {
				n.waitForRead(n.nodes[4])
				n.runLocked(func() { test.change(n) })
				for range 3 {
					n.waitForRead(n.nodes[4])
				}
				n.runLocked(func() { n.nodes[4].blocks = n.nodes[0].blocks })
			})
			checkVerdict(t, report, test.index, finding.Fail, test.expected)
		})
	}
}

// TestFollowForgetsDeletedNode gives the address of a deleted node to a node at height 0.
func TestFollowForgetsDeletedNode(t *testing.T) {
	t.Parallel()
	n := newHealthyNetwork(t)
	deleted := n.nodes[4]
	waitForPolls := func() {
		for range 3 {
			n.waitForRead(n.nodes[0])
		}
	}
	report := n.followWhile(0, func() {
		n.waitForRead(deleted)
		n.runLocked(func() { n.nodes = n.nodes[:4] })
		waitForPolls()
		n.runLocked(func() { deleted.blocks = nil })
		waitForPolls()
	})
	checkVerdict(t, report, freshness, finding.Pass, "")
	checkVerdict(t, report, agreement, finding.Pass, "5 of 5 nodes")
}
