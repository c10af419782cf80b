package forward

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
)

// Every block has room for minOverdueCount overdue transfers, and one more for every backlogDivisor recent
// ones. So a backlog also drains in a network whose decisions are always slow.
const minOverdueCount, backlogDivisor = 128, 8

// PromiseHeight sets the height of the block that will hold the transfers which arrive now, or 0 if
// the node is not a proposer.
func (f *Forwarder) PromiseHeight(height uint64) { f.nextHeight = height }

// GetWork reports whether the node holds a transfer that the preferred chain lacks, and since when.
func (f *Forwarder) GetWork() (since time.Duration, hasWork bool) {
	if !f.hasWork && f.isProposer() && f.CountUnverified() > 0 {
		return f.step.Now, true
	}
	return f.workSince, f.hasWork
}

// Selection is the transfers for one block.
type Selection struct {
	Transfers []chain.Transfer
	// Flags say which kinds of transfers did not fit.
	Flags chain.BlockFlags
	// IsStarved says that the winners of a race have left some of Transfers out more than once.
	IsStarved bool
}

// SelectTransfers returns the transfers for a child of parent. Recent ones fill it up to sizeLimit, and a backlog up to targetSize.
// It returns false until those that had arrived by its first call are verified.
func (f *Forwarder) SelectTransfers(parent *consensus.Node, targetSize, sizeLimit int) (selection Selection, isReady bool) {
	box := &f.inbox
	if !box.seal.isSet {
		box.seal = seal{isSet: true, needsBatch: box.countWaiting() > 0, awaitsBatch: len(box.verifying) > 0}
		f.requestVerification()
	}
	if box.seal.needsBatch || box.seal.awaitsBatch {
		return Selection{}, false
	}
	selection.Flags, box.seal = box.seal.flags, seal{}
	f.requeuePool(parent)
	var states []ledger.NonceState
	isUsable := func(entry *mempool.Entry) bool {
		state, isSelected := f.checkUsable(&f.pool, parent, entry)
		if isSelected {
			states = append(states, state)
		} else {
			f.parkEntry(&f.pool, entry, state)
		}
		return isSelected
	}
	entries := f.pool.Take(f.step.Now, sizeLimit, minOverdueCount, math.MaxInt, isUsable)
	spareCount := min(max(targetSize-len(entries), (len(entries)-minOverdueCount)/backlogDivisor), sizeLimit-len(entries))
	entries = append(entries, f.pool.Take(f.step.Now, spareCount, spareCount, math.MaxInt, isUsable)...)
	selection.Transfers = make([]chain.Transfer, len(entries))
	for i, entry := range entries {
		selection.Transfers[i] = entry.Transfer
		// A selected entry is parked only now, or its neighbor would release it a second time.
		f.parkEntry(&f.pool, entry, states[i])
		// The block skips the entry if earlier transfers take the last gaps, and may close one after it.
		f.pool.scheduleCheck(entry, f.step.Now+f.peers.GetBlockInterval())
	}
	if len(f.proposers) > 1 && !parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		selection.IsStarved = f.shareStarved(entries)
	}
	selection.Flags |= getLeftoverFlags(f.pool.HasWaiting(f.step.Now))
	f.hasWork, f.pool.nextCheckAt, f.displacement.triedCount = false, 0, 0
	return selection, true
}

// shareStarved sends the other racers some of the entries that have waited here for two heights, since
// their own copies may have been lost. It reports whether there are any.
func (f *Forwarder) shareStarved(entries []*mempool.Entry) bool {
	addedBy := f.step.Now - 2*f.peers.GetBlockInterval()
	starved := slices.DeleteFunc(slices.Clone(entries), func(entry *mempool.Entry) bool { return entry.AddedAt > addedBy })
	f.sendWindowOfCopies(&f.pool, starved, f.proposers)
	return len(starved) > 0
}

// CancelSelection ends the wait of a SelectTransfers whose block is no longer due.
func (f *Forwarder) CancelSelection() { f.inbox.seal = seal{} }
