package replay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// The replay starts at height 100, and a recovery lowers the chain before its row is accepted at height 5.
func TestNewRowBelowTheKnownHeightIsNoRetry(t *testing.T) {
	for expectedOutcome, expectedKind := range map[results.ExpectedOutcome]results.Kind{results.ExpectAccepted: results.KindFree, results.ExpectUsedNonce: results.KindRetry} {
		tracker := newTracker(chain.Hash{}, &recordedLoad{}, 100, nil)
		planned := plannedRow{payment: chain.Payment{To: 1, Amount: 5}, expected: results.Expectation{Outcome: expectedOutcome, NonceSource: results.NonceFromReplay}}
		tracker.addStep(step{rows: []plannedRow{planned}}, func(*trackedRow) {})
		row := tracker.unanswered.findRow(0)
		answer := client.Result{ID: planned.payment.FormatID(chain.Hash{}), Status: client.StatusAccepted, Height: 5}
		tracker.endJobs(delivery{outcomes: []outcome{{Result: answer}}})
		assert.Equal(t, expectedKind, row.Kind)
		assert.Equal(t, expectedKind == results.KindFree, tracker.freeLatencies.summarize().Count == 1)
	}
}
