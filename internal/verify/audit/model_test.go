package audit

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/keys"
)

func TestNonceSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set nonceSet
		expected := map[uint64]bool{}
		for _, offset := range rapid.SliceOf(rapid.Uint64Range(0, 15)).Draw(t, "offsets") {
			nonce := offset - 8 // Half of the nonces wrap to the top of the range.
			if set.contains(nonce) != expected[nonce] {
				t.Fatalf("contains(%d) = %t in %v", nonce, !expected[nonce], set)
			}
			if !expected[nonce] {
				set, expected[nonce] = set.add(nonce), true
			}
		}
		for index := 1; index < len(set); index++ {
			if set[index-1].last+1 >= set[index].first {
				t.Fatalf("ranges %d and %d of %v are not separate", index-1, index, set)
			}
		}
	})
}

// TestModelAcceptsOnlyRightOutcomes flips at most one outcome of a random history. The model must
// notice at once if it started at genesis, and otherwise when it reads the true balances.
func TestModelAcceptsOnlyRightOutcomes(t *testing.T) {
	accounts := keys.Seed{}.BuildAccounts(accountCount, func(uint32) uint64 { return openingBalance })
	rapid.Check(t, func(t *rapid.T) {
		m, balances := newModel(accounts, accountCount*openingBalance), slices.Repeat([]uint64{openingBalance}, accountCount)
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
