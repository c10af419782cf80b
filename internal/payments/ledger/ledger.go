// Package ledger holds every account's balance and used nonces, and executes transfers on them.
//
// Execution is deterministic: equal genesis accounts and equal transfers give equal outcomes and
// equal encodings, however the transfers are split into blocks. The total supply never changes.
// Callers check signatures, and that the accounts of the transfers exist.
//
// Transfers execute on an Overlay, under the Rules of one version, and Commit writes the overlay
// to the Ledger. Commit and Apply need exclusive access, but a Snapshot may be read meanwhile.
//
// The encoding is canonical. Fields marked (v) are unsigned varints of minimal length:
//
//	stream  (length(4) page)...                             a page for every 256 accounts
//	page    account... range...                             the ranges fill the rest of the page
//	account balance(v) nextNonce(v)                         one for each account, in index order
//	range   accountDelta(v) state(v) offset(v) length-1(v)  sorted by account, then by nonce
//
// A range's offset is its first nonce minus the last nonce of the account's previous range, if any. The first
// accountDelta counts from the page's first account. The state's commitment hashes each page, so its encoding is a
// consensus rule. A state under chain.Format0 has version(1) length(4) and one page with all accounts instead.
package ledger

import (
	"math/big"
	"math/bits"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// account holds all that a transfer with the next nonce reads, within one cache line.
type account struct {
	balance uint64
	// nextNonce is the highest used nonce plus one, saturated at maxNonce.
	nextNonce uint64
}

// initialVersion is the version of the pages that no Commit has changed.
const initialVersion = 1

// Ledger is the state of all accounts.
type Ledger struct {
	accounts []account
	ranges   rangeTable
	// pageVersions holds the value that version had when each page last changed. Each Snapshot raises version.
	pageVersions []uint32
	version      uint32
	registry     *snapshotRegistry
	// supplyHigh and supplyLow are the 128-bit sum of the balances, which setBalance keeps. A faulty
	// rule that mints money or wraps a balance below zero changes it.
	supplyHigh, supplyLow uint64
}

// New returns the ledger at genesis. The opening balances must add up to at most 2^64-1.
func New(accounts chain.Accounts) *Ledger {
	ledger := newEmptyLedger(accounts.Count())
	for index := range ledger.accounts {
		ledger.setBalance(index, accounts.GetOpeningBalance(uint32(index)))
	}
	return ledger
}

func newEmptyLedger(accountCount int) *Ledger {
	pageCount := countPages(accountCount)
	return &Ledger{
		accounts: allocateAccounts(accountCount), ranges: newRangeTable(),
		pageVersions: slices.Repeat([]uint32{initialVersion}, pageCount), version: initialVersion + 1,
		registry: &snapshotRegistry{digests: make([]pageDigest, pageCount)},
	}
}

// Clone returns an independent copy, at the cost of copying every account.
func (l *Ledger) Clone() *Ledger {
	clone := newEmptyLedger(len(l.accounts))
	copy(clone.accounts, l.accounts)
	clone.ranges, clone.supplyHigh, clone.supplyLow = l.ranges.clone(), l.supplyHigh, l.supplyLow
	return clone
}

// GetBalance returns the balance of the account at index.
func (l *Ledger) GetBalance(index uint32) uint64 { return l.accounts[index].balance }

func (l *Ledger) setBalance(index int, balance uint64) {
	l.addToSupply(l.accounts[index].balance, balance)
	l.accounts[index].balance = balance
}

// addToSupply records that a balance has changed from previous to current.
func (l *Ledger) addToSupply(previous, current uint64) {
	low, borrow := bits.Sub64(l.supplyLow, previous, 0)
	low, carry := bits.Add64(low, current, 0)
	l.supplyHigh, l.supplyLow = l.supplyHigh-borrow+carry, low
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
