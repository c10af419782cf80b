package forward

import (
	"maps"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// A backlog takes an account's transfers out of order, and each one that stays behind is a nonce gap. At its gap limit the
// account would proceed only through the proposer's pool. So during a backlog, an account with many gaps must close some first.
// The backlog of one account need not fill any block, so it counts as lasting while blocks use nonces far below its next one.
const (
	// An account has many gaps from maxBacklogGaps on, or from maxExcessGaps for a transfer that could not be answered in time anyway.
	maxBacklogGaps, maxExcessGaps = 3 * ledger.MaxAccountGaps / 4, ledger.MaxAccountGaps / 4
	// It may still use the nonces below its next one, and maxNonceLead above it.
	maxNonceLead = 256
	// With fewer gaps, a reordered account may lead by leadPerGap more for each one. Transfers in flight show as gaps
	// only later, and at most every fourth nonce begins one in a random order.
	leadPerGap = 8
	// An account is reordered for reorderMemory after a block has used a nonce over minNonceLag below its next one.
	// About lagSampleCount transfers of each block are examined.
	minNonceLag, lagSampleCount, reorderMemory = 4096, 128, 4 * time.Second
	// That needs minReorderedGaps, and a block with a backlog within maxBacklogAge. Workers that lease ranges of nonces
	// lag without end, but have one gap each.
	minReorderedGaps, maxBacklogAge = 256, 30 * time.Second
)

// noteNonceLags records the accounts that an accepted block shows to be reordered.
func (f *Forwarder) noteNonceLags(transfers []chain.Transfer) {
	accounts, now := f.chain.GetState().Ledger, f.step.Now
	maps.DeleteFunc(f.reorderedUntil, func(_ uint32, until time.Duration) bool { return now >= until })
	for index := 0; f.HadBacklog(maxBacklogAge) && index < len(transfers); index += 1 + len(transfers)/lagSampleCount {
		transfer := &transfers[index]
		nextNonce := accounts.GetNextNonce(transfer.From)
		if nextNonce > minNonceLag && transfer.Nonce < nextNonce-minNonceLag && accounts.GetGapCount(transfer.From) >= minReorderedGaps {
			f.reorderedUntil[transfer.From] = now + reorderMemory
		}
	}
}

// runsAheadOfGaps reports whether a client's transfer with key must wait until its account has closed some gaps.
func (f *Forwarder) runsAheadOfGaps(key chain.NonceKey, isRecent bool) bool {
	accounts, maxGaps, isReordered := f.chain.GetState().Ledger, maxBacklogGaps, false
	if f.admission.isExcess(isRecent) {
		maxGaps, isReordered = maxExcessGaps, f.step.Now < f.reorderedUntil[key.Account]
	}
	if !isReordered && (!f.chain.GetTip().GetHeader().Flags.Has(chain.FlagBacklog) || accounts.GetGapCount(key.Account) < maxGaps) {
		return false
	}
	nextNonce, maxLead := accounts.GetNextNonce(key.Account), maxNonceLead+leadPerGap*max(maxGaps-accounts.GetGapCount(key.Account), 0)
	return key.Nonce > nextNonce && key.Nonce-nextNonce > uint64(maxLead) && !f.followsInOrder(key)
}
