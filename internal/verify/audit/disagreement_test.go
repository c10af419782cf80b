package audit

import (
	"fmt"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/platform/knownissue"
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

	var violation error
	if promise := n.runAudit().Promises[latency]; promise.Verdict == finding.Fail {
		violation = fmt.Errorf("P3 fails with 60%% of the nodes up: %v", promise.Findings)
	}
	knownissue.ExpectFailure(t, "audit-counts-faulty-release-as-up", violation)
}
