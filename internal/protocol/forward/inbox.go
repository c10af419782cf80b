package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// collectorInterval is the least time between a collector's batches, unless one is full.
	collectorInterval = 25 * time.Millisecond
	// A proposer verifies proposerBatchSize transfers at a time, and the rest just before its block.
	proposerBatchSize = 192
	// maxInboxSize caps the unverified transfers. Past it, they are refused.
	maxInboxSize = 2 * chain.MaxBlockTransfers
)

// arrival is how an unverified transfer came.
type arrival struct {
	bornAt     time.Duration
	omittedBy  chain.ValidatorID
	isFirstHop bool
}

// inbox holds the transfers of peers until their signatures are checked. A peer's release may have
// admitted an invalid one, which would make every block that holds it invalid.
type inbox struct {
	transfers []chain.Transfer
	arrivals  []arrival
	// The driver is checking the first verifyingCount of them, since flushedAt.
	verifyingCount int
	flushedAt      time.Duration
	// sealedCount of them must be verified before the node's next block.
	sealedCount int
	isSealed    bool
}

// ReceiveTransfers takes a peer's packet, whose accounts the caller has checked.
func (f *Forwarder) ReceiveTransfers(from chain.ValidatorID, batch *message.Transfers) {
	if ack := f.admitTransfers(batch); ack.Stamp != 0 {
		f.step.SendPacket(from, message.KindAck, ack.AppendEncoded)
	}
}

func (f *Forwarder) admitTransfers(batch *message.Transfers) message.Ack {
	box, ack := &f.inbox, message.Ack{Stamp: batch.Stamp, NextHeight: f.nextHeight}
	if box.isSealed && ack.NextHeight != 0 {
		ack.NextHeight++
	}
	for i := range batch.Transfers {
		transfer := &batch.Transfers[i]
		switch {
		case f.pool.Contains(transfer.Payment):
			if batch.OmittedBy != 0 {
				f.noteOmission(transfer, batch.OmittedBy)
			}
		case f.isSettled(transfer.NonceKey()):
		case len(box.transfers) >= maxInboxSize || !f.pool.HasRoom(transfer.From, batch.Ages[i] < mempool.OverdueAge):
			ack.Refused |= 1 << i
		default:
			box.transfers = append(box.transfers, *transfer)
			box.arrivals = append(box.arrivals, arrival{f.step.Now - batch.Ages[i], batch.OmittedBy, batch.IsFirstHop})
		}
	}
	return ack
}

func (f *Forwarder) noteOmission(verified *chain.Transfer, accused chain.ValidatorID) {
	if f.getNonceState(f.chain.GetTip(), verified.NonceKey()) == ledger.NonceUnused {
		f.omittedBy = accused
	}
}

// TakeOmission returns a proposer that was shown to omit a valid transfer since the last call, or 0.
func (f *Forwarder) TakeOmission() (accused chain.ValidatorID) {
	accused, f.omittedBy = f.omittedBy, 0
	return accused
}

func (f *Forwarder) requestVerification() {
	box := &f.inbox
	if len(box.transfers) == 0 || box.verifyingCount > 0 {
		return
	}
	isDue := box.sealedCount > 0 || len(box.transfers) >= proposerBatchSize
	if !isDue && (!f.isProposer() || len(f.proposers) > 1 && slices.ContainsFunc(box.arrivals, func(a arrival) bool { return a.isFirstHop })) {
		isDue = len(box.transfers) >= message.TransfersPerDatagram || f.step.AwaitDeadline(box.flushedAt+collectorInterval)
	}
	if isDue {
		box.verifyingCount, box.flushedAt = len(box.transfers), f.step.Now
		f.step.Output.VerifyTransfers = slices.Clone(box.transfers)
	}
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers.
func (f *Forwarder) ConfirmTransfers(invalidIndexes []int) {
	box, now := &f.inbox, f.step.Now
	f.step.Counters.InvalidTransfers += uint64(len(invalidIndexes))
	var firstHops []*mempool.Entry
	for index := range box.verifyingCount {
		transfer, arrived := &box.transfers[index], box.arrivals[index]
		if _, isInvalid := slices.BinarySearch(invalidIndexes, index); isInvalid || f.pool.Contains(transfer.Payment) || f.isSettled(transfer.NonceKey()) {
			continue
		}
		if !f.pool.HasRoom(transfer.From, true) {
			f.step.Counters.DroppedTransfers++
			continue
		}
		if entry := f.pool.Add(now, transfer, arrived.bornAt); arrived.isFirstHop && f.isProposer() && len(f.proposers) > 1 {
			firstHops = append(firstHops, entry)
		}
		if arrived.omittedBy != 0 {
			f.noteOmission(transfer, arrived.omittedBy)
		}
		if !f.hasWork && f.getNonceState(f.chain.GetTip(), transfer.NonceKey()) == ledger.NonceUnused {
			f.hasWork, f.workSince = true, now
		}
	}
	// A racer's own blocks may all lose, so the others get what it has collected.
	for entries := range slices.Chunk(firstHops, message.TransfersPerDatagram) {
		f.sendCopies(f.buildBatch(&f.pool, entries, 0), f.proposers, 0)
	}
	box.transfers, box.arrivals = slices.Delete(box.transfers, 0, box.verifyingCount), slices.Delete(box.arrivals, 0, box.verifyingCount)
	box.sealedCount, box.verifyingCount = max(0, box.sealedCount-box.verifyingCount), 0
}

// PromiseHeight sets the height of the block that will hold the transfers which arrive now, or 0 if
// the node is not the only proposer.
func (f *Forwarder) PromiseHeight(height uint64) { f.nextHeight = height }

// GetWork reports whether the node holds a transfer that the preferred chain lacks, and since when.
func (f *Forwarder) GetWork() (since time.Duration, hasWork bool) {
	if !f.hasWork && f.isProposer() && len(f.inbox.transfers) > 0 {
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

// SelectTransfers returns the transfers for a child of parent, at most overdueLimit of them overdue.
// It returns false until those that had arrived by its first call are verified.
func (f *Forwarder) SelectTransfers(parent *consensus.Node, overdueLimit int) (selection Selection, isReady bool) {
	box := &f.inbox
	if !box.isSealed {
		box.isSealed, box.sealedCount = true, len(box.transfers)
		f.requestVerification()
	}
	if box.sealedCount > 0 {
		return Selection{}, false
	}
	box.isSealed = false
	f.requeuePool(parent)
	entries := f.pool.Take(f.step.Now, chain.MaxBlockTransfers, overdueLimit, func(entry *mempool.Entry) bool {
		state := f.getNonceState(parent, entry.NonceKey())
		f.parkEntry(&f.pool, entry, state)
		return state == ledger.NonceUnused
	})
	selection.Transfers = make([]chain.Transfer, len(entries))
	for i, entry := range entries {
		selection.Transfers[i] = entry.Transfer
	}
	if len(f.proposers) > 1 && !parent.GetHeader().Flags.Has(chain.FlagBacklog) {
		selection.IsStarved = f.shareStarved(entries)
	}
	if hasRecent, hasOverdue := f.pool.HasWaiting(f.step.Now); hasRecent {
		selection.Flags = chain.FlagFull | chain.FlagBacklog
	} else if hasOverdue {
		selection.Flags = chain.FlagBacklog
	}
	f.hasWork, f.pool.nextCheckAt = false, 0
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
func (f *Forwarder) CancelSelection() { f.inbox.isSealed = false }
