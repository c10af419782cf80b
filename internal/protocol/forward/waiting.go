package forward

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
)

// A pending transfer waits if no next block can hold it: it is outside its nonce window, or its key is not in force.
// Waiting transfers share one set of limits, whatever they wait for. They never count against a transfer that opens no gap
// and whose key is in force, and they leave room for overdue ones.
const (
	maxWaitingPerAccount = 4915
	maxWaiting           = 5120
	// Past those limits, the likelier a transfer is to proceed, the longer the queue that still takes it. So those that
	// stay cannot keep out those that would not. The rest of the queue's twofold capacity is for those that open no gap.
	maxPendingNearGapLimit = 12 * mempool.MaxPending / 8
	maxPendingWithGaps     = 14 * mempool.MaxPending / 8
	maxPendingGuaranteed   = 15 * mempool.MaxPending / 8
	maxPendingInOrder      = 31 * mempool.MaxPending / 16
	// An account with fewer than minSpareGaps left may use them up through other nodes before its transfers here are in a block.
	minSpareGaps = ledger.MaxAccountGaps / 2
	// maxRivals caps the transfers in one state that a queue holds for one nonce. One of them uses the nonce, and operations on a nonce visit them all.
	maxRivals = 32
	// waitingCountInterval is the least time between two counts, each of which may visit every entry of a queue.
	waitingCountInterval = 250 * time.Millisecond
)

// waitingCounts counts the entries of a queue that waited at countedAt, or when checkRoom admitted them since.
type waitingCounts struct {
	total     int
	byAccount map[uint32]int
	countedAt time.Duration
}

func (w *waitingCounts) add(account uint32) {
	w.total++
	w.byAccount[account]++
}

func (f *Forwarder) countWaiting(l *link) *waitingCounts {
	counts := &l.waitingCounts
	if counts.byAccount == nil || f.step.Now-counts.countedAt >= waitingCountInterval {
		*counts = waitingCounts{byAccount: map[uint32]int{}, countedAt: f.step.Now}
		accounts := f.chain.GetState().Ledger
		if !l.mayHoldBarred && !accounts.IsAnyNearGapLimit() {
			return counts
		}
		l.mayHoldBarred = false
		for entry := range l.All() {
			isBarred := f.isStillBarred(entry)
			if l.mayHoldBarred = l.mayHoldBarred || isBarred; isBarred || accounts.IsNearGapLimit(entry.From) && f.isAwaitingNonces(entry) {
				counts.add(entry.From)
			}
		}
	}
	return counts
}

// isStillBarred reports whether entry's key was not in force at its last check, and is not now. It reads no ledger for other entries.
func (f *Forwarder) isStillBarred(entry *mempool.Entry) bool {
	return entry.NonceCache.State == ledger.NonceBarred && f.getEntryState(f.chain.GetTip(), entry) == ledger.NonceBarred
}

// hasRivalLimit reports whether l holds maxRivals transfers that compete with transfer and are in its state.
func (f *Forwarder) hasRivalLimit(l *link, transfer *chain.Transfer) bool {
	if l.FindFirst(transfer.NonceKey()) == nil {
		return false
	}
	tip, count := f.chain.GetTip(), 0
	state := f.getTransferState(tip, transfer)
	for rival := range l.Find(transfer.NonceKey()) {
		if f.getEntryState(tip, rival) == state {
			count++
		}
	}
	return count >= maxRivals
}

// isAwaitingNonces reports whether entry is outside its nonce window, or was and has not been released since.
// One free gap makes all of an account's waiting transfers usable until the next block takes it.
func (f *Forwarder) isAwaitingNonces(entry *mempool.Entry) bool {
	wasWaiting := entry.Route.AwaitsNonces || entry.LookaheadAt != 0
	return f.isOutsideWindow(entry.NonceKey()) || wasWaiting && f.getEntryState(f.chain.GetTip(), entry) == ledger.NonceUnused
}

// checkRoom returns nil if the node takes a client's transfer, which has state.
func (f *Forwarder) checkRoom(transfer *chain.Transfer, state ledger.NonceState, isRecent bool) error {
	key, account, isTimely := transfer.NonceKey(), transfer.From, isRecent && f.peers.HasQuorum()
	if f.hasRivalLimit(&f.pending, transfer) || (state == ledger.NonceUnused || state == ledger.NonceWaiting) && f.runsAheadOfGaps(key, isRecent) {
		return ErrAccountFull
	}
	if isBarred := state == ledger.NonceBarred; isBarred || state == ledger.NonceWaiting {
		waiting := f.countWaiting(&f.pending)
		// Past maxWaiting, an account's transfers that overtake each other in flight still find room.
		count := waiting.byAccount[account]
		isFull := count >= maxWaitingPerAccount || count >= ledger.GuaranteedGaps && waiting.total >= maxWaiting || !f.pending.HasRoom(account, 0, false)
		if isFull && (isBarred || !f.hasReservedRoom(key)) {
			return ErrAccountFull
		}
		f.pending.mayHoldBarred = f.pending.mayHoldBarred || isBarred
		waiting.add(account)
		return nil
	}
	if !f.pending.HasRoom(account, 0, isTimely) {
		if waiting := f.countWaiting(&f.pending); !f.pending.HasRoomWithout(account, waiting.byAccount[account], waiting.total, isTimely) {
			return ErrPoolFull
		}
		if state == ledger.NonceUnused && f.opensGap(key) && !f.hasReservedRoom(key) {
			return ErrAccountFull // It could become a waiting one too.
		}
	}
	if state == ledger.NonceUnused && !f.admitSubmission(account, isRecent) {
		return ErrPoolFull
	}
	return nil
}

// hasReservedRoom reports whether key, which opens a gap, is likely to proceed and fits beside the waiting transfers.
// Its account gets only a share of the room that the other accounts leave.
func (f *Forwarder) hasReservedRoom(key chain.NonceKey) bool {
	count, length := f.pending.CountAccountEntries(key.Account), f.pending.Len()-f.pending.CountExempt()
	switch {
	case f.isInOrder(key):
		return count < 2*(maxPendingInOrder-length)
	case f.chain.GetState().HasGapMargin(f.chain.GetTip().Result, key.Account, count, math.MaxInt32/2): // No gap is left to borrow.
		return length < maxPendingGuaranteed
	case count >= 2*(maxPendingWithGaps-length):
		return false
	case f.chain.GetState().HasGapMargin(f.chain.GetTip().Result, key.Account, count+minSpareGaps, count+minSpareGaps):
		return true
	}
	return count < 4*(maxPendingNearGapLimit-length) && (f.hasGapForEachEntry(&f.pending, key.Account) || f.isNearActiveRun(key, 0))
}

// isInOrder reports whether key opens no gap once the pending transfers with lower nonces are decided.
func (f *Forwarder) isInOrder(key chain.NonceKey) bool {
	return f.followsInOrder(key) || !f.opensGap(key)
}

// followsInOrder reports whether the nonce before key is pending and in order. Without one it reads no ledger.
func (f *Forwarder) followsInOrder(key chain.NonceKey) bool {
	predecessor := f.pending.FindFirst(chain.NonceKey{Account: key.Account, Nonce: key.Nonce - 1})
	return predecessor != nil && (predecessor.IsInOrder || !f.opensGap(predecessor.NonceKey()))
}

func (f *Forwarder) opensGap(key chain.NonceKey) bool {
	isUnused := func(nonce uint64) bool {
		state := f.getNonceState(f.chain.GetTip(), chain.NonceKey{Account: key.Account, Nonce: nonce})
		return state == ledger.NonceUnused || state == ledger.NonceWaiting
	}
	return key.Nonce > 0 && isUnused(key.Nonce-1) && (key.Nonce == math.MaxUint64 || isUnused(key.Nonce+1))
}
