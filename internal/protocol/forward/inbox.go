package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// collectorInterval is the least time between a collector's batches, unless one reaches minBatchSize.
	collectorInterval = 25 * time.Millisecond
	// A proposer verifies minBatchSize to maxBatchSize transfers at a time, and the rest just before its block.
	minBatchSize, maxBatchSize = 192, 4096
	// maxInboxSize caps the unverified transfers of each class. Past it, they are refused.
	maxInboxSize = chain.DefaultBlockTransfers
	// A proposer leaves a backlog beyond its next few blocks with the collectors.
	maxProposerBacklog = chain.DefaultBlockTransfers
)

// arrival is an unverified transfer, and how it came.
type arrival struct {
	chain.Transfer
	bornAt                  time.Duration
	omittedBy               chain.ValidatorID
	isFirstHop, isDelegated bool
	// notice, unless it is nil, carries the transfer as its evidence.
	notice *chain.Header
}

// inbox holds the transfers of peers until their signatures are checked. A peer's release may have
// admitted an invalid one, which would make every block that holds it invalid.
type inbox struct {
	// The recent transfers are checked before the overdue ones.
	recent, overdue []arrival
	// The driver has been checking verifying since flushedAt.
	verifying []arrival
	flushedAt time.Duration
	seal      seal
}

// seal is the wait of the node's next block for the transfers that had arrived when it was due. It ends
// after one more batch, so that a proposer that is short of CPU is not late as well.
type seal struct {
	isSet, needsBatch, awaitsBatch bool
	// flags say which kinds of transfers did not fit in that batch.
	flags chain.BlockFlags
}

func (b *inbox) countWaiting() int { return len(b.recent) + len(b.overdue) }

// CountUnverified returns the number of transfers from peers whose signatures are not yet checked.
func (f *Forwarder) CountUnverified() int { return f.inbox.countWaiting() + len(f.inbox.verifying) }

// takeBatch moves up to maxBatchSize recent transfers to verifying, and fills up to size with overdue ones.
func (b *inbox) takeBatch(size int) (transfers []chain.Transfer) {
	recentCount := min(len(b.recent), maxBatchSize)
	overdueCount := min(len(b.overdue), max(size-recentCount, 0))
	b.verifying = slices.Concat(b.recent[:recentCount], b.overdue[:overdueCount])
	b.recent, b.overdue = b.recent[recentCount:], b.overdue[overdueCount:]
	transfers = make([]chain.Transfer, len(b.verifying))
	for i := range transfers {
		transfers[i] = b.verifying[i].Transfer
	}
	return transfers
}

func getLeftoverFlags(hasRecent, hasOverdue bool) chain.BlockFlags {
	switch {
	case hasRecent:
		return chain.FlagFull | chain.FlagBacklog
	case hasOverdue:
		return chain.FlagBacklog
	}
	return 0
}

// ReceiveTransfers takes a peer's packet, whose accounts the caller has checked.
func (f *Forwarder) ReceiveTransfers(from chain.ValidatorID, batch *message.Transfers) {
	if ack := f.admitTransfers(batch); ack.Stamp != 0 {
		f.step.SendPacket(from, message.KindAck, ack.AppendEncoded)
	}
}

func (f *Forwarder) admitTransfers(batch *message.Transfers) message.Ack {
	box, ack := &f.inbox, message.Ack{Stamp: batch.Stamp, NextHeight: f.nextHeight}
	if box.seal.isSet && ack.NextHeight != 0 {
		ack.NextHeight++
	}
	for i := range batch.Transfers {
		transfer, isRecent, class := &batch.Transfers[i], batch.Ages[i] < mempool.OverdueAge, &box.overdue
		unverifiedCount := f.CountUnverified()
		if isRecent {
			class = &box.recent
		}
		switch {
		case batch.IsDelegated:
			if !f.admitDelegated(transfer, batch.Ages[i]) {
				ack.Refused = append(ack.Refused, uint16(i))
			}
		case f.pool.containsSigned(transfer):
			if batch.OmittedBy != 0 {
				f.noteOmission(transfer, batch.OmittedBy)
			}
		case f.isSettled(transfer.NonceKey()):
		case len(*class) >= maxInboxSize || !f.pool.HasRoom(transfer.From, unverifiedCount, isRecent),
			!isRecent && f.isProposer() && f.isBacklogFull(),
			!f.admitToPool(transfer.NonceKey(), f.pool.Len()+unverifiedCount):
			ack.Refused = append(ack.Refused, uint16(i))
		default:
			*class = append(*class, arrival{*transfer, f.step.Now - batch.Ages[i], batch.OmittedBy, batch.IsFirstHop, false, nil})
		}
	}
	return ack
}

// isBacklogFull reports whether the node holds maxProposerBacklog transfers that do not await earlier nonces.
func (f *Forwarder) isBacklogFull() bool {
	count := f.pool.Len() + f.CountUnverified()
	return count >= maxProposerBacklog && count-f.countWaiting(&f.pool).total >= maxProposerBacklog
}

func (f *Forwarder) requestVerification() {
	box := &f.inbox
	if box.countWaiting() == 0 || len(box.verifying) > 0 {
		return
	}
	if box.seal.needsBatch {
		f.step.Output.VerifyTransfers = box.takeBatch(minBatchSize)
		box.seal = seal{isSet: true, awaitsBatch: true, flags: getLeftoverFlags(len(box.recent) > 0, len(box.overdue) > 0)}
		return
	}
	isCollector := !f.isProposer() || len(f.proposers) > 1 && slices.ContainsFunc(box.recent, func(a arrival) bool { return a.isFirstHop })
	hasNotice := len(box.recent) > 0 && box.recent[0].notice != nil
	if hasNotice || box.countWaiting() >= minBatchSize || isCollector && f.step.AwaitDeadline(box.flushedAt+collectorInterval) {
		f.step.Output.VerifyTransfers, box.flushedAt = box.takeBatch(maxBatchSize), f.step.Now
	}
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers. It returns the notices whose evidence is valid.
func (f *Forwarder) ConfirmTransfers(invalidIndexes []int) (notices []*chain.Header) {
	box, now := &f.inbox, f.step.Now
	f.step.Counters.InvalidTransfers += uint64(len(invalidIndexes))
	var firstHops []*mempool.Entry
	for index, arrived := range box.verifying {
		transfer := &box.verifying[index].Transfer
		if arrived.isDelegated {
			f.delegation.unverifiedCount--
		}
		switch _, isInvalid := slices.BinarySearch(invalidIndexes, index); {
		case isInvalid:
			continue
		case arrived.notice != nil:
			notices = append(notices, arrived.notice)
			continue
		case arrived.isDelegated:
			f.AdoptPending(&PendingTransfer{Transfer: *transfer, Age: now - arrived.bornAt, IsAdopted: true})
			continue
		case f.updateSignature(&f.pool, transfer) || f.isSettled(transfer.NonceKey()):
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
	batchSize := message.MinTransfersPerDatagram
	if f.chain.GetTip().GetHeader().Flags.Has(chain.FlagBacklog) {
		batchSize = message.TransfersPerMessage
	}
	for entries := range slices.Chunk(firstHops, batchSize) {
		f.sendCopies(f.buildBatch(&f.pool, entries, 0), f.proposers, 0)
	}
	box.verifying, box.seal.awaitsBatch = nil, false
	return notices
}
