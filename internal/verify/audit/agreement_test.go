package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// newHealthyNetwork returns five nodes with three blocks, and rows with each kind of answer.
func newHealthyNetwork(t *testing.T) *fakeNetwork {
	t.Helper()
	n := newFakeNetwork(t, 5)
	free, winner := newTransfer(0, 1, 10, 0, ""), newTransfer(1, 2, 20, 0, "")
	overdraft := newTransfer(2, 3, 121, 0, client.ReasonInsufficientFunds)
	n.appendBlock(n.nodes, free)
	n.appendBlock(n.nodes, winner)
	n.appendBlock(n.nodes, overdraft)
	n.addRow(1000, free, 1, results.KindFree)
	n.addRow(2000, winner, 2, results.KindNonceConflict)
	n.addRow(2000, newTransfer(1, 3, 20, 0, client.ReasonNonceConflict), 2, results.KindNonceConflict).WinnerID = n.rows[1].ID
	n.addRow(3000, overdraft, 3, results.KindOverdraft)
	return n
}

func TestHealthyNetworkPasses(t *testing.T) {
	n := newHealthyNetwork(t)
	n.nodes[4].blocks = n.nodes[4].blocks[:1]
	n.nodes[4].health = client.HealthLagging
	report := n.runAudit()
	for index, expected := range []finding.Verdict{finding.Pass, finding.Pass, finding.Pass, finding.Unchecked, finding.Unchecked} {
		checkVerdict(t, report, promiseIndex(index), expected, "")
	}
	if coverage := report.Coverage; report.Verdict != finding.Pass || coverage.ComparedNodeCount != 5 || coverage.ToHeight != 3 || coverage.AnswerCount != 4 {
		t.Errorf("expected a pass over 5 nodes, 3 heights and 4 answers, got %+v", report)
	}
}

// forkNode replaces the last block of n4.
func forkNode(n *fakeNetwork) *fakeNode {
	n.nodes[4].blocks = n.nodes[4].blocks[:2]
	n.appendBlock(n.nodes[4:], newTransfer(3, 0, 1, 0, ""))
	return n.nodes[4]
}

func TestAgreementViolations(t *testing.T) {
	appendTransfer := func(transfer client.BlockTransfer) func(*fakeNetwork) {
		return func(n *fakeNetwork) { n.appendBlock(n.nodes, transfer) }
	}
	for name, test := range map[string]struct {
		change   func(*fakeNetwork)
		expected string
	}{
		"serving fork":          {func(n *fakeNetwork) { forkNode(n) }, "n4"},
		"longer serving fork":   {func(n *fakeNetwork) { forkNode(n); n.appendBlock(n.nodes[4:]) }, "forked"},
		"fork refuses to serve": {func(n *fakeNetwork) { forkNode(n).health = client.HealthCatchingUp }, "n4 has forked"},
		"unmanaged fork":        {func(n *fakeNetwork) { forkNode(n).isUnmanaged = true }, "n4"},
		"stopped fork":          {func(n *fakeNetwork) { forkNode(n).isDown = true }, "n4 has forked"},
		"diverged":              {func(n *fakeNetwork) { n.nodes[1].health = client.HealthDiverged }, "n1 reports that it has diverged"},
		"digest":                {func(n *fakeNetwork) { n.nodes[1].digestSuffix = "0" }, "different execution digests"},
		"balance":               {func(n *fakeNetwork) { n.nodes[2].balanceOffset = 1 }, "n2 reports a balance of 101"},
		"second winner":         {appendTransfer(newTransfer(0, 2, 1, 0, "")), "already has a winner"},
		"negative balance":      {appendTransfer(newTransfer(0, 2, 91, 1, "")), "would be negative"},
		"wrong rejection":       {appendTransfer(newTransfer(0, 2, 90, 1, client.ReasonInsufficientFunds)), "has at least 90"},
		"conflict of nothing":   {appendTransfer(newTransfer(0, 2, 1, 1, client.ReasonNonceConflict)), "nonce is unused"},
		"highest nonce expired": {appendTransfer(newTransfer(0, 2, 1, 1, client.ReasonNonceExpired)), "no higher nonce"},
		"unknown reason":        {appendTransfer(newTransfer(0, 2, 1, 1, "other")), "reason is unknown"},
		"unknown account": {func(n *fakeNetwork) {
			n.appendBlock(n.nodes, newTransfer(0, accountCount, 1, 1, client.ReasonInsufficientFunds))
		}, "only 4 accounts exist"},
		"undecided transfer": {appendTransfer(client.BlockTransfer{Payment: client.Payment{Nonce: 1}, Status: client.StatusPending}), "must be accepted or rejected"},
		"short account table": {func(n *fakeNetwork) {
			n.nodes[1].editPage = func(page client.AccountPage) any { page.Balances = page.Balances[1:]; return page }
		}, "n1 lists 3 balances"},
		"next nonce": {func(n *fakeNetwork) {
			n.nodes[1].editPage = func(page client.AccountPage) any { page.NextNonces[2] = "0"; return page }
		}, "n1 reports a next nonce of 0 for account 2"},
		"stored outcome": {func(n *fakeNetwork) {
			n.nodes[3].blocks[2].Transfers = []client.BlockTransfer{newTransfer(2, 3, 122, 0, client.ReasonInsufficientFunds)}
		}, "report different transfers or outcomes at height 3"},
		"malformed balance": {func(n *fakeNetwork) {
			n.nodes[1].editPage = func(page client.AccountPage) any { page.Balances[2] = "-1"; return page }
		}, `a balance of "-1"`},
		"supply lost after pruning": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.historyFrom, node.balanceOffset = 2, math.MaxUint64
			}
		}, "1 less than the supply"},
		"broken link": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.blocks[2].ParentID = strings.Repeat("0", 64)
			}
		}, "with parent 0000"},
		"supply after pruning": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.historyFrom, node.balanceOffset = 2, 1
			}
		}, "more than the supply"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			test.change(n)
			report := n.runAudit()
			checkVerdict(t, report, agreement, finding.Fail, test.expected)
			if report.Verdict != finding.Fail {
				t.Errorf("expected the audit to fail, got %s", report.Verdict)
			}
		})
	}
}

func TestStoppedForkAheadOfNetworkFails(t *testing.T) {
	n := newHealthyNetwork(t)
	for forkNode(n).isDown = true; len(n.nodes[4].blocks) < 100; {
		n.appendBlock(n.nodes[4:])
	}
	auditor := n.newAuditor(Options{})
	if err := auditor.compareAllChains(t.Context()); err != nil {
		t.Fatal(err)
	}
	n.runLocked(func() { n.appendBlock(n.nodes[:4]) })
	auditor.comparisonTimeout = time.Millisecond
	checkVerdict(t, runAuditor(t, auditor), agreement, finding.Fail, "n4 has forked: it had accepted height 100")
}

func TestStoredHeadThatAdvancedSinceThePollIsCompared(t *testing.T) {
	n := newHealthyNetwork(t)
	n.nodes[3].isDown = true
	n.beforeStoredHead = func() { n.appendBlock(n.nodes) }
	checkVerdict(t, n.runAudit(), agreement, finding.Pass, "5 of 5 nodes")

	n.beforeStoredHead = func() {
		n.appendBlock(n.nodes[3:4], newTransfer(0, 1, 1, 900, ""))
		n.appendBlock(slices.Concat(n.nodes[:3], n.nodes[4:]))
	}
	checkVerdict(t, n.runAudit(), agreement, finding.Fail, "n3 has forked")
}

func TestUnreachableNode(t *testing.T) {
	n := newHealthyNetwork(t)
	n.nodes[3].isDown = true
	checkVerdict(t, n.runAudit(), agreement, finding.Pass, "5 of 5 nodes")

	n.nodes[3].hasNoDisk = true
	report := n.runAudit()
	checkVerdict(t, report, agreement, finding.Unchecked, "the chain of n3")
	if report.Verdict != finding.Unchecked {
		t.Errorf("expected the audit to be unchecked, got %s", report.Verdict)
	}

	n.addEvent(5000, events.Event{Action: events.Kill, Nodes: []string{"n3"}})
	checkVerdict(t, n.runAudit(), agreement, finding.Pass, "4 of 5 nodes")
}

func TestStoppedNetworkIsUnchecked(t *testing.T) {
	n := newHealthyNetwork(t)
	for _, node := range n.nodes {
		node.isDown = true
	}
	report := n.runAudit()
	checkVerdict(t, report, agreement, finding.Unchecked, "no node answers")
	checkVerdict(t, report, durability, finding.Unchecked, "4 answers are outside")
}

func TestPrunedHistory(t *testing.T) {
	n := newHealthyNetwork(t)
	for _, node := range n.nodes[:4] {
		node.historyFrom = 2
	}
	checkVerdict(t, n.runAudit(), durability, finding.Pass, "4 answers")

	n.nodes[4].historyFrom = 2
	report := n.runAudit()
	checkVerdict(t, report, agreement, finding.Pass, "heights 2 to 3")
	checkVerdict(t, report, durability, finding.Unchecked, "1 answers are outside")
}

func TestLongChainIsReplayedInPart(t *testing.T) {
	n := newFakeNetwork(t, 1)
	for nonce := range uint64(2 * minReplayedBlocks) {
		n.appendBlock(n.nodes, newTransfer(uint32(nonce%2), uint32(1-nonce%2), 7, nonce, ""))
	}
	n.addRow(1000, n.nodes[0].blocks[199].Transfers[0], 200, results.KindFree)
	for _, test := range []struct {
		options            Options
		replayedFromHeight uint64
	}{{Options{}, 200}, {Options{ReplayAll: true}, 1}} {
		auditor := n.newAuditor(test.options)
		auditor.optionalTransferLimit, auditor.indexedDecisionLimit = 10, 100
		report := runAuditor(t, auditor)
		if coverage := report.Coverage; report.Verdict != finding.Pass || coverage.FromHeight != 1 || coverage.ReplayedFromHeight != test.replayedFromHeight || coverage.AnswerCount != 1 {
			t.Errorf("expected a pass with a replay from height %d, got:\n%s", test.replayedFromHeight, report.Format())
		}
	}
}

// BenchmarkAuditOf2000Nodes measures the audit's own cost for each node. The fake nodes share its process.
func BenchmarkAuditOf2000Nodes(b *testing.B) {
	n := newFakeNetwork(b, 2000)
	n.appendBlock(n.nodes, newTransfer(0, 1, 1, 0, ""))
	for b.Loop() {
		if report := n.runAudit(); report.Verdict != finding.Pass || report.Coverage.ComparedNodeCount != len(n.nodes) {
			b.Fatal(report.Format())
		}
	}
}

func TestNoNonceExpiresUnderVersion2(t *testing.T) {
	for version, expected := range map[uint8]finding.Verdict{1: finding.Pass, 2: finding.Fail} {
		n := newFakeNetwork(t, 1)
		n.ruleVersion = version
		n.appendBlock(n.nodes, newTransfer(0, 1, 1, 9, ""), newTransfer(0, 1, 1, 5, client.ReasonNonceExpired))
		checkVerdict(t, n.runAudit(), agreement, expected, "")
	}
}

func TestUnknownRuleVersion(t *testing.T) {
	newNetworkWithFee := func() *fakeNetwork {
		n := newHealthyNetwork(t)
		n.ruleVersion = 3
		unaffordable, frozen := newTransfer(3, 0, openingBalance, 0, client.ReasonInsufficientFunds), newTransfer(3, 0, 1, 1, "account_frozen")
		n.appendBlock(n.nodes, unaffordable, frozen, newTransfer(2, 0, 1, 1000, ""))
		n.addRow(4000, unaffordable, 4, results.KindOverdraft)
		n.addRow(4000, frozen, 4, results.KindOverdraft)
		for _, node := range n.nodes {
			node.fee = 1
		}
		return n
	}
	report := newNetworkWithFee().runAudit()
	checkIncomplete(t, report, agreement, "funds and balances from height 4 on")

	for message, mintMoney := range map[string]func(*fakeNode){
		"the balances that n1 lists":   func(node *fakeNode) { node.balanceOffset = 1 },
		"n1 reports that the balances": func(node *fakeNode) { node.supplyOffset = 1 },
	} {
		n := newNetworkWithFee()
		mintMoney(n.nodes[1])
		checkVerdict(t, n.runAudit(), agreement, finding.Fail, message)
	}

	n := newNetworkWithFee()
	n.appendBlock(n.nodes, newTransfer(0, 2, 1, 0, ""))
	checkVerdict(t, n.runAudit(), agreement, finding.Fail, "already has a winner")
	n = newNetworkWithFee()
	n.rows[4].Status, n.rows[4].Reason = results.Accepted, ""
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "the chain has it rejected/insufficient_funds")
	n = newNetworkWithFee()
	forkNode(n).health = client.HealthLagging
	checkVerdict(t, n.runAudit(), agreement, finding.Fail, "n4 has forked")
}
