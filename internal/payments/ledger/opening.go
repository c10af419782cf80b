package ledger

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// CountAccounts returns the number of accounts, the opened ones included.
func (l *Ledger) CountAccounts() int { return len(l.accounts) }

// getAccount returns an empty account for an index that is not opened yet.
func (l *Ledger) getAccount(index uint32) account {
	if int(index) >= len(l.accounts) {
		return account{}
	}
	return l.accounts[index]
}

// growAccounts appends empty accounts until there are count. A Snapshot keeps its shorter array.
func (l *Ledger) growAccounts(count int) {
	if addedCount := count - len(l.accounts); addedCount > 0 {
		l.accounts = slices.Grow(l.accounts, addedCount)[:count]
		l.pageVersions = append(l.pageVersions, make([]uint32, countPages(count)-len(l.pageVersions))...)
	}
}

// OpenAccount executes an opening as a payment to index, which is the number of accounts so far. That account exists
// afterwards if the outcome is chain.Accepted.
func (o *Overlay) OpenAccount(opening chain.Payment, index uint32) chain.Outcome {
	opening.To = index
	outcome := o.Apply(opening)
	if outcome == chain.Accepted {
		o.accountCount = int(index) + 1
	}
	return outcome
}

// Reject is Apply for a transaction that has outcome if it can use its nonce, and moves no funds.
func (o *Overlay) Reject(key chain.NonceKey, outcome chain.Outcome) chain.Outcome {
	pay := o.rules.Pay
	o.rules.Pay = func(*Overlay, chain.Payment) chain.Outcome { return outcome }
	defer func() { o.rules.Pay = pay }()
	return o.Apply(chain.Payment{From: key.Account, To: key.Account, Nonce: key.Nonce})
}
