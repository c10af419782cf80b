package replay

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// sequentialModel executes a trace one row at a time, which defines each row's expected outcome.
type sequentialModel struct {
	// The slices are indexed by account.
	openingBalances, balances []uint64
	// An account's used nonces are those below its nextNonces, and those in usedAbove. So memory
	// grows only with the nonces that the trace uses out of order.
	nextNonces []uint64
	usedAbove  map[chain.NonceKey]bool
	// unusedBelow has the exceptions: the trace's nonces that lie in a gap below nextNonces.
	unusedBelow map[chain.NonceKey]bool
}

func newSequentialModel(balances, nextNonces []uint64) *sequentialModel {
	return &sequentialModel{
		openingBalances: balances, balances: slices.Clone(balances), nextNonces: slices.Clone(nextNonces),
		usedAbove: map[chain.NonceKey]bool{}, unusedBelow: map[chain.NonceKey]bool{},
	}
}

func (m *sequentialModel) executePayment(payment chain.Payment) results.Expectation {
	expectation := results.Expectation{
		Outcome: results.ExpectAccepted, FromOpening: m.openingBalances[payment.From], ToOpening: m.openingBalances[payment.To],
	}
	switch {
	case !m.useNonce(payment.NonceKey()):
		expectation.Outcome = results.ExpectUsedNonce
	case payment.Amount > m.balances[payment.From]:
		expectation.Outcome = results.ExpectInsufficientFunds
	default:
		m.balances[payment.From] -= payment.Amount
		m.balances[payment.To] += payment.Amount
	}
	return expectation
}

func (m *sequentialModel) isNonceUsed(key chain.NonceKey) bool {
	return key.Nonce < m.nextNonces[key.Account] && !m.unusedBelow[key] || m.usedAbove[key]
}

// useNonce reports whether key was unused.
func (m *sequentialModel) useNonce(key chain.NonceKey) bool {
	if m.unusedBelow[key] {
		delete(m.unusedBelow, key)
		return true
	}
	next := chain.NonceKey{Account: key.Account, Nonce: m.nextNonces[key.Account]}
	if m.isNonceUsed(key) {
		return false
	}
	for m.usedAbove[key] = true; m.usedAbove[next] && next.Nonce+1 != 0; next.Nonce++ {
		delete(m.usedAbove, next)
	}
	m.nextNonces[key.Account] = next.Nonce
	return true
}
