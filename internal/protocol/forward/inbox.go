package forward

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

const (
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
	bornAt      time.Duration
	omittedBy   chain.ValidatorID
	isDelegated bool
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

// seal is the wait of the node's next block for the transfers that had arrived when it was due. It ends after one
// more batch or at deadline, so that a proposer that is short of CPU is not late as well.
type seal struct {
	isSet, needsBatch, awaitsBatch bool
	deadline                       time.Duration
	// flags say which kinds of transfers did not fit in that batch.
	flags chain.BlockFlags
}

// awaitSeal returns the flags for the transfers that the next block leaves unverified, once it need not wait any longer.
func (f *Forwarder) awaitSeal() (flags chain.BlockFlags, hasEnded bool) {
	box, timing := &f.inbox, &f.step.Timing
	if !box.seal.isSet {
		box.seal = seal{isSet: true, awaitsBatch: f.isVerifying(), deadline: f.step.Now + timing.MaxSealWait}
		box.seal.needsBatch = f.countUnflushed() > 0
		if f.isTakingOverBacklog() {
			box.seal.deadline = f.step.Now
		}
		f.requestVerification()
	}
	if flags = box.seal.flags; box.seal.needsBatch || box.seal.awaitsBatch {
		// A proposer whose verification has stalled stays silent, so that it is replaced.
		if !f.step.AwaitDeadline(box.seal.deadline) || f.step.Now > box.flushedAt+timing.MaxVerifyTime {
			return 0, false
		}
		flags = chain.FlagFull | chain.FlagBacklog
	}
	box.seal = seal{}
	return flags, true
}

func (b *inbox) countTransfers() int { return len(b.recent) + len(b.overdue) + len(b.verifying) }

// needsBatches reports whether the node is a proposer, or a backup that is stepping in.
func (f *Forwarder) needsBatches() bool { return f.isProposer() || f.inbox.seal.isSet }

// countUnflushed returns the number of transfers that the node needs verified, and has not yet given to the driver.
func (f *Forwarder) countUnflushed() int {
	count := len(f.inbox.recent) + len(f.inbox.overdue)
	if f.needsBatches() {
		count += f.batches.countUnverified()
	}
	return count
}

func (f *Forwarder) isVerifying() bool {
	return len(f.inbox.verifying)+len(f.batches.verifying.batches) > 0
}

// CountUnverified returns the number of transfers from peers whose signatures are not yet checked.
func (f *Forwarder) CountUnverified() int {
	return f.countUnflushed() + len(f.inbox.verifying) + f.batches.verifying.transferCount
}

// flushInbox gives the driver about maxBatchSize recent transfers at most, and fills up to size with overdue ones.
// Whole batches come first in Output.VerifyTransfers.
func (f *Forwarder) flushInbox(size int) {
	box, q := &f.inbox, &f.batches
	recentCount := min(len(box.recent), maxBatchSize)
	if f.needsBatches() {
		q.unverified[recentClass].moveTo(&q.verifying, maxBatchSize, math.MaxInt)
		q.unverified[overdueClass].moveTo(&q.verifying, size-recentCount, math.MaxInt)
	}
	overdueCount := min(len(box.overdue), max(size-recentCount-q.verifying.transferCount, 0))
	box.verifying = slices.Concat(box.recent[:recentCount], box.overdue[:overdueCount])
	box.recent, box.overdue = box.recent[recentCount:], box.overdue[overdueCount:]
	transfers := make([]chain.Transfer, 0, q.verifying.transferCount+len(box.verifying))
	for _, batch := range q.verifying.batches {
		transfers = append(transfers, batch.Transfers...)
		f.step.Output.VerifyParts = append(f.step.Output.VerifyParts, chain.Part{Count: len(batch.Transfers), Verdicts: batch.Verdicts})
	}
	for i := range box.verifying {
		transfers = append(transfers, box.verifying[i].Transfer)
	}
	f.step.Output.VerifyTransfers, box.flushedAt = transfers, f.step.Now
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
	var ack message.Ack
	switch isBatch := batch.IsBatch && len(batch.Transfers) > 0; {
	case isBatch && f.isProposer():
		ack = f.admitBatch(batch, false)
	case isBatch && (len(batch.Verdicts) > 0 || f.verifier.HasHighRate() || batch.Stamp != 0 && f.step.Now < f.batches.relaysUntil):
		ack = f.detourBatch(batch)
	default:
		ack = f.admitTransfers(batch, false)
		if _, isLimited := f.verifier.GetPlainAllowance(); isLimited {
			ack.NextHeight = 0 // They wait for verdicts or for the allowance.
		}
	}
	if f.stateRoom(&ack); ack.Stamp != 0 {
		f.step.SendPacket(from, message.KindAck, ack.AppendEncoded)
	}
}

func (f *Forwarder) newAck(batch *message.Transfers) message.Ack {
	ack := message.Ack{Stamp: batch.Stamp, NextHeight: f.nextHeight, NeedsVerdicts: f.verifier.NeedsVerdicts()}
	if f.inbox.seal.isSet && ack.NextHeight != 0 {
		ack.NextHeight++
	}
	return ack
}

// admitTransfers takes transfers for the pool one by one. Those of the node's own clients are verified already.
func (f *Forwarder) admitTransfers(batch *message.Transfers, isVerified bool) message.Ack {
	box, ack, inboxLimit := &f.inbox, f.newAck(batch), maxInboxSize
	// An entry validator's stream gets only the next verification, so that its backlog delays no other sender for longer.
	if !isVerified && !batch.IsBatch && !f.isProposer() && len(batch.Transfers) > message.TransfersPerDatagram {
		inboxLimit = maxBatchSize
	}
	for i := range batch.Transfers {
		transfer, isRecent, class := &batch.Transfers[i], batch.Ages[i] < mempool.OverdueAge, &box.overdue
		unverifiedCount := box.countTransfers()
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
		case !isVerified && f.isSettled(transfer.NonceKey()):
		case len(*class) >= inboxLimit || !f.pool.HasRoom(transfer.From, unverifiedCount, isRecent),
			!isRecent && f.isProposer() && f.isBacklogFull(),
			!f.admitToPool(transfer.NonceKey(), f.pool.Len()+unverifiedCount):
			ack.Refused = append(ack.Refused, uint16(i))
		case isVerified:
			f.addToPool(&arrival{Transfer: *transfer, bornAt: f.step.Now - batch.Ages[i]})
		default:
			*class = append(*class, arrival{Transfer: *transfer, bornAt: f.step.Now - batch.Ages[i], omittedBy: batch.OmittedBy})
		}
	}
	return ack
}

// isBacklogFull reports whether the node holds maxProposerBacklog transfers that do not wait.
func (f *Forwarder) isBacklogFull() bool {
	count := f.pool.Len() + f.inbox.countTransfers()
	return count >= maxProposerBacklog && count-f.countWaiting(&f.pool).total >= maxProposerBacklog
}

func (f *Forwarder) requestVerification() {
	box, q, count := &f.inbox, &f.batches, f.countUnflushed()
	if count == 0 || f.isVerifying() {
		box.seal.needsBatch = box.seal.needsBatch && count > 0
		return
	}
	if box.seal.needsBatch {
		f.flushInbox(minBatchSize)
		hasRecent, hasOverdue := len(box.recent)+len(q.unverified[recentClass].batches) > 0, len(box.overdue)+len(q.unverified[overdueClass].batches) > 0
		box.seal = seal{isSet: true, awaitsBatch: true, deadline: box.seal.deadline, flags: getLeftoverFlags(hasRecent, hasOverdue)}
		return
	}
	isCollector := !f.isSoleProposer() && len(box.recent)+len(box.overdue) > 0
	hasNotice := len(box.recent) > 0 && box.recent[0].notice != nil
	if hasNotice || count >= minBatchSize || f.hasDelegatedReceiverKey() || isCollector && f.step.AwaitDeadline(box.flushedAt+f.getSealInterval()) {
		f.flushInbox(maxBatchSize)
	}
}

// hasDelegatedReceiverKey reports whether the inbox has a delegated transfer that release 4 cannot decode. The driver records
// that when it verifies one, which must not wait for a block: the chain may be stalled, and the delegating peer has exited.
func (f *Forwarder) hasDelegatedReceiverKey() bool {
	return f.delegation.unverifiedCount > 0 &&
		slices.ContainsFunc(f.inbox.overdue, func(arrived arrival) bool { return arrived.isDelegated && arrived.HasReceiverKey() })
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers. It returns the notices whose evidence is valid, and whether any had invalid evidence.
func (f *Forwarder) ConfirmTransfers(invalidIndexes []int) (notices []*chain.Header, hasRefutedNotice bool) {
	box, offset := &f.inbox, f.batches.verifying.transferCount
	f.step.Counters.InvalidTransfers += uint64(len(invalidIndexes))
	f.confirmBatches(invalidIndexes)
	for index := range box.verifying {
		arrived := &box.verifying[index]
		if arrived.isDelegated {
			f.delegation.unverifiedCount--
		}
		switch _, isInvalid := slices.BinarySearch(invalidIndexes, offset+index); {
		case isInvalid:
			hasRefutedNotice = hasRefutedNotice || arrived.notice != nil
		case arrived.notice != nil:
			notices = append(notices, arrived.notice)
		case arrived.isDelegated:
			f.AdoptPending(&PendingTransfer{Transfer: arrived.Transfer, Age: f.step.Now - arrived.bornAt, IsAdopted: true})
		case !f.isSettled(arrived.NonceKey()):
			f.addToPool(arrived)
			f.pool.nextSendAt = 0 // They have waited for their batch already.
		}
	}
	box.verifying, box.seal.awaitsBatch = nil, false
	return notices, hasRefutedNotice
}

// addToPool adds a verified transfer, for which the pool has room. It drops one beyond maxRivals, whose sender
// waits only for the nonce's decision.
func (f *Forwarder) addToPool(arrived *arrival) {
	if f.updateSignature(&f.pool, &arrived.Transfer) || f.hasRivalLimit(&f.pool, &arrived.Transfer) {
		return
	}
	entry := f.pool.Add(f.step.Now, &arrived.Transfer, arrived.bornAt)
	if own := f.pending.FindPayment(arrived.Payment); own != nil && own.SenderKey == arrived.SenderKey {
		entry.NonceCache = own.NonceCache
	}
	if f.pool.listWork(entry); arrived.omittedBy != 0 {
		f.noteOmission(&arrived.Transfer, arrived.omittedBy)
	}
	if !f.hasWork && f.getEntryState(f.chain.GetTip(), entry) == ledger.NonceUnused {
		f.hasWork, f.workSince = true, f.step.Now
	}
}
