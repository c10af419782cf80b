package forward

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// Every block has room for minOverdueCount overdue transfers, and one more for every backlogDivisor recent
// ones. So a backlog also drains in a network whose decisions are always slow.
const minOverdueCount, backlogDivisor = 128, 8

// PromiseHeight sets the height of the block that will hold the transfers which arrive now, or 0 if
// the node is not a proposer.
func (f *Forwarder) PromiseHeight(height uint64) { f.nextHeight = height }

// GetWork reports whether the node holds a transfer that the preferred chain lacks, and since when.
func (f *Forwarder) GetWork() (since time.Duration, hasWork bool) {
	since, hasWork = f.workSince, f.hasWork
	if !f.isProposer() {
		return since, hasWork
	}
	for class := range f.batches.ready {
		if batches := f.batches.ready[class].batches; len(batches) > 0 && (!hasWork || batches[0].addedAt < since) {
			since, hasWork = batches[0].addedAt, true
		}
	}
	if !hasWork && f.CountUnverified() > 0 {
		return f.step.Now, true
	}
	return since, hasWork
}

// Selection is the transfers for one block.
type Selection struct {
	Batches []chain.Batch
	// Loose are those of the pool: of the node's own clients, or near their account's gap limit.
	Loose []chain.Transfer
	// TransferCount counts both.
	TransferCount int
	// Flags say which kinds of transfers did not fit.
	Flags chain.BlockFlags
	// IsStarved says that the winners of a race have left some of the transfers out more than once.
	IsStarved bool

	queued []*queuedBatch
}

// SelectTransfers returns the transfers for a child of parent. Recent ones fill it up to sizeLimit, and a backlog up to
// targetSize. It returns false until those that had arrived by its first call are verified. After true, call NoteProposal.
func (f *Forwarder) SelectTransfers(parent *consensus.Node, targetSize, sizeLimit int) (selection Selection, isReady bool) {
	q := &f.batches
	if selection.Flags, isReady = f.awaitSeal(); !isReady {
		return Selection{}, false
	}
	f.sendPooled(true) // The other racers need what this one has collected.
	f.refreshBatches(parent)
	f.requeuePool(parent, func(route *mempool.Route) bool { return route.BatchID == 0 || !f.isProposer() }) // A backup that steps in has no copy of its batches.
	// The room is two blocks, so that the next one is full even if the collectors hear of it a block interval late.
	blockLimit := f.step.Parameters.BlockTransfers
	q.limits = [classCount]int{min(2*sizeLimit, blockLimit), min(max(2*targetSize, sizeLimit/2), blockLimit)}

	var entries []*mempool.Entry
	var states []ledger.NonceState
	looseLimit := f.getLooseLimit()
	takeLoose := func(limit, overdueLimit int) {
		entries = append(entries, f.pool.Take(f.step.Now, min(limit, looseLimit-len(entries)), overdueLimit, math.MaxInt, func(entry *mempool.Entry) bool {
			state, isSelected := f.checkUsable(&f.pool, parent, entry)
			if isSelected {
				states = append(states, state)
			} else {
				f.parkEntry(&f.pool, entry, state)
			}
			return isSelected
		})...)
	}
	// The batches leave an eighth of the block to the pool, and each of the two leaves room for one overdue batch.
	var selected batchList
	recentLimit := min(sizeLimit, blockLimit-min(q.ready[overdueClass].transferCount, message.TransfersPerMessage))
	takeLoose(recentLimit-min(q.ready[recentClass].transferCount, recentLimit-recentLimit/backlogDivisor), minOverdueCount)
	q.ready[recentClass].moveTo(&selected, sizeLimit-len(entries), max(recentLimit-len(entries), min(message.TransfersPerMessage, blockLimit-len(entries))))
	recentCount := len(entries) + selected.transferCount
	size := max(targetSize, recentCount+(recentCount-minOverdueCount)/backlogDivisor)
	q.ready[overdueClass].moveTo(&selected, max(size, recentCount+minOverdueCount)-len(entries), blockLimit-len(entries))
	spareCount := min(size, sizeLimit) - len(entries) - selected.transferCount
	takeLoose(spareCount, spareCount)

	selection.queued, selection.TransferCount = selected.batches, len(entries)+selected.transferCount
	for _, batch := range selected.batches {
		selection.Batches = append(selection.Batches, batch.Batch)
	}
	for i, entry := range entries {
		selection.Loose = append(selection.Loose, entry.Transfer)
		// A selected entry is parked only now, or its neighbor would release it a second time.
		f.parkEntry(&f.pool, entry, states[i])
		// The block skips the entry if earlier transfers take the last gaps, and may close one after it.
		f.pool.scheduleCheck(entry, f.step.Now+f.peers.GetBlockInterval())
	}
	if len(f.proposers) > 1 && !parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		selection.IsStarved = f.shareStarved(entries, selected.batches)
	}
	selection.Flags |= getLeftoverFlags(f.pool.HasWaiting(f.step.Now)) | getLeftoverFlags(len(q.ready[recentClass].batches) > 0, len(q.ready[overdueClass].batches) > 0)
	f.hasWork, f.pool.nextCheckAt, f.displacement.triedCount = false, 0, 0
	return selection, true
}

// NoteProposal follows each Selection. block was built from it, or is nil, and need not be published. waiting are the
// transfers of its batches that were outside their nonce window. The pool takes them, within its limits.
// The node issues verdicts on what it has pooled, so it first verifies those that it may have left to other verdicts.
func (f *Forwarder) NoteProposal(selection Selection, block *chain.Block, waiting []chain.Transfer) {
	included := includedBatches{batches: selection.queued, height: f.chain.GetTip().Height + 1}
	if block != nil {
		included.blockID, included.height = block.ID, block.Height
		f.verifier.SpendPlainAllowance(countPlainTransfers(block, selection.Batches))
	}
	if len(included.batches) > 0 {
		f.batches.included = append(f.batches.included, included)
	}
	for i := range waiting {
		transfer, unverifiedCount := &waiting[i], f.inbox.countTransfers()
		if f.pool.containsSigned(transfer) || !f.pool.HasRoom(transfer.From, unverifiedCount, false) || !f.admitToPool(transfer.NonceKey(), f.pool.Len()+unverifiedCount) {
			continue
		}
		if arrived := (arrival{Transfer: *transfer, bornAt: f.step.Now}); f.verifier.CountsVerdicts() {
			f.inbox.recent = append(f.inbox.recent, arrived)
		} else {
			f.addToPool(&arrived)
		}
	}
}

// shareStarved sends the other racers some of the transfers that have waited here for two heights, since
// their own copies may have been lost. It reports whether there are any.
func (f *Forwarder) shareStarved(entries []*mempool.Entry, batches []*queuedBatch) bool {
	addedBy := f.step.Now - 2*f.peers.GetBlockInterval()
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *mempool.Entry) bool { return entry.AddedAt > addedBy })
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch *queuedBatch) bool { return batch.addedAt > addedBy })
	f.sendWindowOfCopies(entries, f.proposers)
	for _, batch := range batches[:min(len(batches), minWindow)] {
		f.sendCopies(f.buildCopy(batch), f.proposers, 0)
	}
	return len(entries)+len(batches) > 0
}

// CancelSelection ends the wait of a SelectTransfers whose block is no longer due.
func (f *Forwarder) CancelSelection() { f.inbox.seal = seal{} }
