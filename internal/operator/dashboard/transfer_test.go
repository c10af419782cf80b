package dashboard

import (
	"fmt"
	"net/http"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

func TestLookupExplainsEveryOutcome(t *testing.T) {
	source, network, winnerID, loserID := newAPISource(t, 3)
	overdraftID := submitTransfer(t, network, network.Sign(4, 5, apitest.OpeningBalance+1, 0))
	network.AcceptBlock()
	pendingID := submitTransfer(t, network, network.Sign(6, 7, 1, 0))
	unknownID := chain.Payment{From: 8}.FormatID(network.Genesis.Hash)
	network.Nodes[2].Stop()
	url := startDashboard(t, New(source, pollOnceOptions)) + "api/transfer?query="

	describe := func(outcome *ledgerclient.TransferOutcome) string {
		if outcome == nil {
			return ""
		}
		return fmt.Sprint(outcome.ID, " ", outcome.Status, " ", outcome.Reason, " ", outcome.Height)
	}
	winner := winnerID + " accepted  1"
	for query, expected := range map[string]struct {
		subject, winner string
		hasBlock        bool
	}{
		winnerID:    {winner, "", true},
		"1:7":       {winner, "", true},
		loserID:     {loserID + " rejected nonce_conflict 1", winner, true},
		overdraftID: {overdraftID + " rejected insufficient_funds 2", "", true},
		"4:0":       {overdraftID + " rejected insufficient_funds 2", "", true},
		pendingID:   {pendingID + " pending  0", "", false},
		unknownID:   {unknownID + " unknown  0", "", false},
		"1:8":       {"", "", false},
	} {
		report, status := fetchJSON[ledgerclient.TransferReport](t, url+query)
		if status != http.StatusOK || describe(report.Subject) != expected.subject || describe(report.Winner) != expected.winner || (report.Block != nil) != expected.hasBlock {
			t.Fatalf("%s: got status %d, subject %q, winner %q and block %v, expected %+v", query, status, describe(report.Subject), describe(report.Winner), report.Block, expected)
		}
		if report.HasDisagreement || report.Answers[2].Status != ledgerclient.StatusUnavailable {
			t.Errorf("%s: got answers %+v, expected agreement and a failure at the stopped node", query, report.Answers)
		}
	}
}

func TestLookupReportsDisagreement(t *testing.T) {
	source, _, winnerID, _ := newAPISource(t, 2)
	fork := apitest.StartForTest(t, 1) // It has the same genesis.
	submitTransfer(t, fork, fork.Sign(1, 9, 1, 7))
	fork.AcceptBlock()
	source.report.Nodes[1].APIURL = fork.Nodes[0].URL
	report, _ := fetchJSON[ledgerclient.TransferReport](t, startDashboard(t, New(source, pollOnceOptions))+"api/transfer?query="+winnerID)
	if !report.HasDisagreement {
		t.Errorf("answers %+v were not reported as a disagreement", report.Answers)
	}
}
