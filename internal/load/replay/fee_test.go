package replay

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestGeneratedLoadCallsAFeeWrongOnlyUnderABuiltInRuleVersion(t *testing.T) {
	t.Parallel()
	const fee = 400
	for _, ruleVersion := range []chain.RuleVersion{chain.Rules2, chain.Rules2 + 1} {
		network := startFakeNetwork(t, 1, 20, 1000)
		network.mutex.Lock()
		network.ruleVersion, network.pay = ruleVersion, func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
			if accounts.GetBalance(payment.From) < payment.Amount+fee {
				return chain.InsufficientFunds
			}
			accounts.MoveFunds(payment.From, payment.To, payment.Amount)
			accounts.MoveFunds(payment.From, 0, fee)
			return chain.Accepted
		}
		network.mutex.Unlock()
		summary, rows := network.runLoad(t.Context(), Options{Rate: 1000, Duration: 200 * time.Millisecond, DoubleSpend: 0.2})
		require.Positive(t, countRows(rows, func(row results.Row) bool {
			return row.Kind == results.KindFree && row.Reason == client.ReasonInsufficientFunds
		}))
		require.Equal(t, ruleVersion == chain.Rules2, summary.ViolationCount > 0, "rule version %d: %q", ruleVersion, summary.Violations)
		require.Equal(t, ruleVersion > chain.Rules2, strings.Contains(strings.Join(summary.Warnings, "\n"), "audit --rules"))
	}
}

func TestFeeExplainsNoAnswerBeforeItsActivationAndNoOtherRejection(t *testing.T) {
	const activationHeight = 10
	tracked := newTracker(chain.Hash{}, &generatedLoad{}, 0, nil)
	recordRejection := func(account uint32, height uint64, reason string) {
		row := &trackedRow{}
		row.From, row.Height, row.Status, row.Reason = account, height, results.Rejected, reason
		tracked.recordUnexpected(row, reason)
	}
	recordRejection(0, activationHeight, client.ReasonInsufficientFunds)
	recordRejection(0, activationHeight+1, client.ReasonInsufficientFunds)
	recordRejection(0, activationHeight+2, client.ReasonNonceConflict)
	recordRejection(1, activationHeight-1, client.ReasonInsufficientFunds)
	require.EqualValues(t, 2, tracked.explainFees(func(height uint64) bool { return height >= activationHeight }))
	require.Equal(t, []suspicionKey{{1, true}, {0, false}}, tracked.listSuspicionKeys())
}

func TestStatusGivesTheRuleVersionOfAnUnreadableBlock(t *testing.T) {
	t.Parallel()
	for _, ruleVersion := range []chain.RuleVersion{chain.Rules2, chain.Rules2 + 1} {
		network := startFakeNetwork(t, 1, 20, 1000)
		network.mutex.Lock()
		network.ruleVersion = ruleVersion
		network.mutex.Unlock()
		r := &run{ledger: openLedger(t, network)}
		_, err := r.ledger.OpenReader(t.Context())
		require.NoError(t, err)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.Equal(t, ruleVersion > chain.Rules2, r.hasOwnRules(ended, 1))
	}
}
