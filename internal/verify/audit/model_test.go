package audit

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestNonceTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, expected := newNonceTable(2), map[chain.NonceKey]bool{}
		for _, value := range rapid.SliceOfN(rapid.Uint64Range(0, 31), 0, 60).Draw(t, "values") {
			key := chain.NonceKey{Account: uint32(value % 2), Nonce: value/2 - 8} // Half of the nonces wrap to the top of the range.
			if table.contains(key.Account, key.Nonce) != expected[key] {
				t.Fatalf("contains(%v) = %t", key, !expected[key])
			}
			if !expected[key] {
				table.addNonce(key.Account, key.Nonce)
				expected[key] = true
			}
		}
		for _, lower := range table.lowerRanges.Items() {
			if table.contains(lower.account, lower.last+1) {
				t.Fatalf("the range %v was not merged with the next", lower)
			}
		}
	})
}

// BenchmarkMostGaps opens 2^20 gaps in one account, each below all others, and then fills them.
func BenchmarkMostGaps(b *testing.B) {
	const gapCount = 1 << 20
	for b.Loop() {
		table := newNonceTable(1)
		for index := range uint64(gapCount) {
			table.addNonce(0, 2*(gapCount-index))
		}
		for index := range uint64(gapCount) {
			table.addNonce(0, 2*index+1)
		}
		if count := table.lowerRanges.Len(); count != 0 {
			b.Fatalf("%d gaps are left", count)
		}
	}
}

// TestModelAcceptsOnlyRightOutcomes flips at most one outcome of a random history. The model must
// notice at once if it started at genesis, and otherwise when it reads the true balances.
func TestModelAcceptsOnlyRightOutcomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances := slices.Repeat([]uint64{openingBalance}, accountCount)
		m := newModel(balances, &chain.Genesis{AccountCount: accountCount, Supply: accountCount * openingBalance})
		if rapid.Bool().Draw(t, "isPruned") {
			m.forgetBalances(0)
		}
		const transferCount = 12
		flippedNonce, isDetected := rapid.Uint64Range(0, 2*transferCount).Draw(t, "flippedNonce"), false
		for nonce := range uint64(transferCount) {
			account := rapid.Uint32Range(0, accountCount-1)
			transfer := newTransfer(account.Draw(t, "from"), account.Draw(t, "to"), rapid.Uint64Range(0, 2*openingBalance).Draw(t, "amount"), nonce, "")
			if (balances[transfer.From] >= transfer.Amount) == (nonce != flippedNonce) {
				balances[transfer.From] -= transfer.Amount
				balances[transfer.To] += transfer.Amount
			} else {
				transfer.Status, transfer.Reason = client.StatusRejected, client.ReasonInsufficientFunds
			}
			isDetected = m.applyTransfer(1, transfer) != nil || isDetected
		}
		for index, balance := range balances {
			_, err := m.checkBalance(uint32(index), 1, balance)
			isDetected = isDetected || err != nil
		}
		if isDetected = isDetected || m.checkSupply() != nil; isDetected != (flippedNonce < transferCount) {
			t.Fatalf("detected = %t with the outcome of nonce %d flipped", isDetected, flippedNonce)
		}
	})
}
