package forward

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// A backlog takes an account's transfers out of order, and each one that stays behind is a nonce gap. At its gap limit the
// account would proceed only through the proposer's pool. So during a backlog, an account with many gaps must close some first.
const (
	// An account has many gaps from maxBacklogGaps on, or from maxExcessGaps for a transfer that could not be answered in time anyway.
	maxBacklogGaps, maxExcessGaps = 3 * ledger.MaxAccountGaps / 4, ledger.MaxAccountGaps / 4
	// It may still use the nonces below its next one, and maxNonceLead above it.
	maxNonceLead = 256
)

// runsAheadOfGaps reports whether a client's transfer with key must wait until its account has closed some gaps.
func (f *Forwarder) runsAheadOfGaps(key chain.NonceKey, isRecent bool) bool {
	accounts, maxGaps := f.chain.GetState().Ledger, maxBacklogGaps
	if !f.chain.GetTip().GetHeader().Flags.Has(chain.FlagBacklog) {
		return false
	}
	if f.admission.isExcess(isRecent) {
		maxGaps = maxExcessGaps
	}
	nextNonce := accounts.GetNextNonce(key.Account)
	return key.Nonce > nextNonce && key.Nonce-nextNonce > maxNonceLead && accounts.GetGapCount(key.Account) >= maxGaps && !f.followsInOrder(key)
}
