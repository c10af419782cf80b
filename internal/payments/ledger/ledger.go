// Package ledger holds every account's balance and used nonces, and executes transfers on them.
//
// Execution is deterministic: equal genesis accounts and equal transfers give equal outcomes and
// equal encodings, however the transfers are split into blocks. The total supply never changes.
// Callers check signatures and that account indexes are in range.
//
// Transfers execute on an Overlay, under the Rules of one version, and Commit writes the overlay
// to the Ledger. Commit and Apply need exclusive access. A Ledger's getters may run concurrently
// with everything else.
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
	"math/big"
	"math/bits"

	"rowena.example/snownet/internal/chain"
)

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
	// supplyHigh and supplyLow are the 128-bit sum of the balances, which setBalance keeps. A faulty
	// rule that mints money or wraps a balance below zero changes it.
	supplyHigh, supplyLow uint64
}

// New returns the ledger at genesis. The opening balances must add up to at most 2^64-1.
func New(accounts chain.Accounts) *Ledger {
	ledger := newEmptyLedger(accounts.Count())
	for index := range ledger.accounts.length {
		ledger.setBalance(index, accounts.GetOpeningBalance(uint32(index)))
	}
	return ledger
}

func newEmptyLedger(accountCount int) *Ledger {
	return &Ledger{accounts: newPagedArray[account](accountCount), ranges: newRangeTable(accountCount)}
}

// Clone returns an independent copy. Accounts and nonce ranges are shared until either ledger changes them.
func (l *Ledger) Clone() *Ledger {
	return &Ledger{accounts: l.accounts.clone(), ranges: l.ranges.clone(), supplyHigh: l.supplyHigh, supplyLow: l.supplyLow}
}

// GetBalance returns the balance of the account at index.
func (l *Ledger) GetBalance(index uint32) uint64 { return l.accounts.getValue(int(index)).balance }

func (l *Ledger) setBalance(index int, balance uint64) {
	target := l.accounts.getWritable(index)
	low, borrow := bits.Sub64(l.supplyLow, target.balance, 0)
	low, carry := bits.Add64(low, balance, 0)
	target.balance, l.supplyHigh, l.supplyLow = balance, l.supplyHigh-borrow+carry, low
}

// GetSupply returns the sum of all balances, in constant time.
func (l *Ledger) GetSupply() *big.Int {
	supply := new(big.Int).SetUint64(l.supplyHigh)
	return supply.Lsh(supply, 64).Add(supply, new(big.Int).SetUint64(l.supplyLow))
}

// Apply executes transfers in order under version 2's rules, outside any chain. It returns their outcomes and the
// hash of their effects.
func (l *Ledger) Apply(transfers []chain.Transfer) (outcomes []chain.Outcome, effects chain.Hash) {
	overlay := l.NewOverlay(nil, DefaultRuleTable()[chain.Rules2], len(transfers))
	outcomes = overlay.ApplyAll(transfers)
	effects = overlay.Seal()
	l.Commit(overlay)
	return outcomes, effects
}
