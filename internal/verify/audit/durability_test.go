package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/verify/finding"
)

func TestDurabilityViolations(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fakeNetwork)
		expected string
	}{
		"height":             {func(n *fakeNetwork) { n.rows[0].Height++ }, "the chain has it accepted at height 1"},
		"height above chain": {func(n *fakeNetwork) { n.rows[0].Height = 1000 }, "the chain has it accepted at height 1"},
		"no height":          {func(n *fakeNetwork) { n.rows[0].Height = 0 }, "the chain has it accepted at height 1"},
		"amount":             {func(n *fakeNetwork) { n.rows[0].Amount++ }, "its ID is"},
		"winner rejected":    {func(n *fakeNetwork) { n.rows[1].Status = results.Rejected }, "the chain has it accepted"},
		"loser accepted":     {func(n *fakeNetwork) { n.rows[2].Status, n.rows[2].Reason = results.Accepted, "" }, "rejected/nonce_conflict"},
		"overdraft accepted": {func(n *fakeNetwork) { n.rows[3].Status, n.rows[3].Reason = results.Accepted, "" }, "rejected/insufficient_funds"},
		"reason":             {func(n *fakeNetwork) { n.rows[3].Reason = client.ReasonNonceExpired }, "rejected/insufficient_funds"},
		"winner ID":          {func(n *fakeNetwork) { n.rows[2].WinnerID = n.rows[0].ID }, "the winner is not"},
		"lost transfer":      {func(n *fakeNetwork) { n.addRow(0, newTransfer(3, 0, 1, 5, ""), 2, "") }, "no block from height 1 to 3"},
		"lost block":         {func(n *fakeNetwork) { n.addRow(0, newTransfer(3, 0, 1, 5, ""), 4, "") }, "no block from height 1 to 3"},
		"wrong expiry":       {func(n *fakeNetwork) { n.addRow(0, newTransfer(3, 0, 1, 5, client.ReasonNonceExpired), 2, "") }, "no higher nonce"},
		"expiry under rule version 2": {func(n *fakeNetwork) {
			n.ruleVersion = 2
			for _, node := range n.nodes {
				node.blocks = nil
			}
			n.rows = nil
			n.appendBlock(n.nodes, newTransfer(1, 2, 20, 0, ""), newTransfer(1, 2, 1, 1, ""))
			n.addRow(1000, newTransfer(1, 3, 20, 0, client.ReasonNonceExpired), 1, results.KindNonceConflict)
		}, "the chain has it rejected/nonce_conflict"},
		"node lost its tail":     {func(n *fakeNetwork) { n.nodes[0].blocks = n.nodes[0].blocks[:2] }, "n0 gave an answer at height 3"},
		"pruned although stored": {func(n *fakeNetwork) { n.rows[0].Status, n.rows[0].Height = results.Pruned, 0 }, "was answered pruned by n0, but the block at height 1"},
		"look-up pruned": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.lookupStatus, node.isArchive = client.StatusPruned, true
			}
		}, "answers pruned for"},
		"look-up pending": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.lookupStatus = client.StatusPending
			}
		}, "now answers pending"},
		"look-up changed": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.hasNoIndex = true
			}
		}, "does not know it"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			test.change(n)
			checkVerdict(t, n.runAudit(), durability, finding.Fail, test.expected)
		})
	}
}

func TestTwoAcceptedAnswersViolateAgreement(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows[2].Status, n.rows[2].Reason = results.Accepted, ""
	checkVerdict(t, n.runAudit(), agreement, finding.Fail, "were both accepted")
}

func TestResultsOfAnotherNetworkAreUnchecked(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows[0].ID = n.rows[0].FormatID(chain.Hash{0xff})
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "its ID is")
	for index, row := range n.rows {
		n.rows[index].ID = row.FormatID(chain.Hash{0xff})
	}
	report := n.runAudit()
	checkVerdict(t, report, durability, finding.Unchecked, "is from another network")
	if report.Verdict != finding.Unchecked {
		t.Errorf("expected the verdict %s, got:\n%s", finding.Unchecked, report.Format())
	}
}

func TestResultsFileFormats(t *testing.T) {
	n := newHealthyNetwork(t)
	const header = "row,status,height,latency_ms,id,from,to,amount,nonce,reason,node\n"
	formatRow := func(index int, latencyMs int) string {
		row := n.rows[index]
		return fmt.Sprintf("%d,%s,%d,%d,%s,%d,%d,%d,%d,%s,n0\n", index, row.Status, row.Height, latencyMs, row.ID, row.From, row.To, row.Amount, row.Nonce, row.Reason)
	}
	for name, test := range map[string]struct {
		contents            string
		durability, latency finding.Verdict
	}{
		"required columns": {header + formatRow(0, 2000) + formatRow(1, 2000) + formatRow(2, 2000), finding.Pass, finding.Pass},
		"late conflict":    {header + formatRow(0, 2000) + formatRow(1, 5000) + formatRow(2, 5000), finding.Pass, finding.Unchecked},
		"late":             {header + formatRow(0, 2001), finding.Pass, finding.Fail},
		"no rows":          {header, finding.Unchecked, finding.Unchecked},
		"malformed row":    {header + formatRow(0, 5) + "1,accepted,x\n", finding.Unchecked, finding.Pass},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "results.csv")
			if err := os.WriteFile(path, []byte(test.contents), 0o600); err != nil {
				t.Fatal(err)
			}
			report := runAuditor(t, n.newAuditor(Options{ResultsFile: path}))
			checkVerdict(t, report, durability, test.durability, "")
			checkVerdict(t, report, latency, test.latency, "")
		})
	}
	if report := runAuditor(t, n.newAuditor(Options{ResultsFile: filepath.Join(t.TempDir(), "missing.csv")})); report.Verdict != finding.Unchecked {
		t.Errorf("expected a missing file to leave the audit unchecked, got:\n%s", report.Format())
	}
}
