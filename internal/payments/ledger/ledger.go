// Package ledger holds every account's balance and used nonces, and executes transfers on them.
//
// Execution is deterministic: equal genesis accounts and equal transfers give equal outcomes and
// equal encodings, however the transfers are split into blocks. The total supply never changes.
// Callers check signatures and that account indexes are in range. Apply needs exclusive access;
// all other methods may run concurrently with each other, except Clone with another Clone.
//
// The encoding is canonical. Fields marked (v) are unsigned varints of minimal length:
//
//	ledger  version(1) bodyLength(4) account... range...    the ranges fill the rest of the body
//	account balance(v) nextNonce(v)                         one for each account, in index order
//	range   accountDelta(v) state(v) offset(v) length-1(v)  sorted by account, then by nonce
//
// A range's offset is its first nonce minus the last nonce of the account's previous range, if any.
package ledger

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
)

// effectSize is the input that one transfer adds to the effects hash:
// outcome(1) senderBalance(8) receiverBalance(8).
const effectSize = 17

// account holds all that a transfer with the next nonce reads, within one cache line.
type account struct {
	balance uint64
	// nextNonce is the highest used nonce plus one, saturated at maxNonce.
	nextNonce uint64
}

// Ledger is the state of all accounts.
type Ledger struct {
	accounts pagedArray[account]
	ranges   rangeTable
}

// New returns the ledger at genesis. The opening balances must add up to at most 2^64-1.
func New(accounts chain.Accounts) *Ledger {
	ledger := newEmptyLedger(accounts.Count())
	for index := range ledger.accounts.length {
		ledger.accounts.getWritable(index).balance = accounts.GetOpeningBalance(uint32(index))
	}
	return ledger
}

func newEmptyLedger(accountCount int) *Ledger {
	return &Ledger{accounts: newPagedArray[account](accountCount), ranges: newRangeTable(accountCount)}
}

// Clone returns an independent copy. Accounts and nonce ranges are shared until either ledger changes them.
func (l *Ledger) Clone() *Ledger {
	return &Ledger{accounts: l.accounts.clone(), ranges: l.ranges.clone()}
}

// GetBalance returns the balance of the account at index.
func (l *Ledger) GetBalance(index uint32) uint64 { return l.accounts.getValue(int(index)).balance }

// Apply executes transfers in order. It returns their outcomes, and a hash of each outcome with
// the balances of the sender and the receiver after it.
func (l *Ledger) Apply(transfers []chain.Transfer) (outcomes []chain.Outcome, effects chain.Hash) {
	outcomes = make([]chain.Outcome, len(transfers))
	encoded := make([]byte, 0, len(transfers)*effectSize)
	for i := range transfers {
		payment := transfers[i].Payment
		outcomes[i] = l.applyPayment(payment)
		encoded = append(encoded, byte(outcomes[i]))
		encoded = binary.BigEndian.AppendUint64(encoded, l.GetBalance(payment.From))
		encoded = binary.BigEndian.AppendUint64(encoded, l.GetBalance(payment.To))
	}
	return outcomes, chain.ComputeHash(encoded)
}

func (l *Ledger) applyPayment(payment chain.Payment) chain.Outcome {
	switch previousState := l.useNonce(payment.NonceKey()); {
	case previousState == NonceUsed:
		return chain.NonceUsed
	case previousState == NonceExpired:
		return chain.NonceExpired
	case l.GetBalance(payment.From) < payment.Amount:
		return chain.InsufficientFunds
	}
	l.accounts.getWritable(int(payment.From)).balance -= payment.Amount
	receiver := l.accounts.getWritable(int(payment.To))
	receiver.balance += payment.Amount
	if receiver.balance < payment.Amount {
		panic("ledger: a balance overflowed, so the total supply exceeds 2^64-1")
	}
	return chain.Accepted
}
