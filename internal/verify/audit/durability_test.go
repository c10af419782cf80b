package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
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
		"node lost its tail": {func(n *fakeNetwork) { n.nodes[0].blocks = n.nodes[0].blocks[:2] }, "n0 gave an answer at height 3"},
		"look-up changed": {func(n *fakeNetwork) {
			for _, node := range n.nodes {
				node.hasNoIndex = true
			}
		}, "does not know it"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newHealthyNetwork(t)
			test.change(n)
			checkVerdict(t, n.runAudit(), durability, Fail, test.expected)
		})
	}
}

func TestTwoAcceptedAnswersViolateAgreement(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows[2].Status, n.rows[2].Reason = results.Accepted, ""
	checkVerdict(t, n.runAudit(), agreement, Fail, "were both accepted")
}

func TestResultsOfAnotherNetworkAreUnchecked(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows[0].ID = n.rows[0].FormatID(chain.Hash{0xff})
	checkVerdict(t, n.runAudit(), durability, Fail, "its ID is")
	for index, row := range n.rows {
		n.rows[index].ID = row.FormatID(chain.Hash{0xff})
	}
	report := n.runAudit()
	checkVerdict(t, report, durability, Unchecked, "is from another network")
	if report.Verdict != Unchecked {
		t.Errorf("expected the verdict %s, got:\n%s", Unchecked, report.Format())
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
		durability, latency Verdict
	}{
		"required columns": {header + formatRow(0, 2000) + formatRow(1, 5000) + formatRow(2, 5000), Pass, Pass},
		"late":             {header + formatRow(0, 2001), Pass, Fail},
		"no rows":          {header, Unchecked, Unchecked},
		"malformed row":    {header + formatRow(0, 5) + "1,accepted,x\n", Unchecked, Pass},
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
	if report := runAuditor(t, n.newAuditor(Options{ResultsFile: filepath.Join(t.TempDir(), "missing.csv")})); report.Verdict != Unchecked {
		t.Errorf("expected a missing file to leave the audit unchecked, got:\n%s", report.Format())
	}
}
