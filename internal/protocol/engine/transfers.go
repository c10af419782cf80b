package engine

import (
	"errors"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
)

// Errors of Submit.
var (
	ErrPoolFull     = errors.New("the node holds its limit of pending transfers")
	ErrNonceSettled = errors.New("the transfer's nonce is already used or expired")
)

// A node without a quorum leaves a quarter of its pending set free for when the stall ends.
const maxPendingInStall = mempool.MaxPending * 3 / 4

type transferState struct {
	pending mempool.Pending
	// pool holds what this node has collected or may propose, and backlog what it proposes after that.
	pool, backlog             mempool.Pool
	toCollectors, toProposers outbox
	unverified, verifying     []unverifiedBatch
	// waitingSince is when this collector sent its first batch after the newest block arrived, and
	// standbySince when it last began to copy its batches to the backups.
	waitingSince, standbySince time.Duration

	// resendCredit pays for resends of recent transfers, and backlogCredit for those of the backlog.
	resendCredit, backlogCredit float64
	// Transfers sent before rerouteBefore may have gone to a collector that is now suspected.
	rerouteBefore time.Duration
}

// Submit takes a client's transfer, whose accounts and signature the caller has checked, and keeps
// it until Output.Decided lists it. Submitting a pending transfer again changes nothing.
func (e *Engine) Submit(now time.Duration, transfer chain.Transfer) error {
	e.setTime(now)
	t := &e.transfers
	switch {
	case e.isSettled(transfer.NonceKey()):
		return ErrNonceSettled
	case t.pending.Contains(transfer.Payment):
	case (e.peers.hasQuorum || t.pending.Len() < maxPendingInStall) && t.pending.Add(e.now, transfer):
		t.toCollectors.transfers = append(t.toCollectors.transfers, transfer)
	default:
		e.counters.RefusedTransfers++
		return ErrPoolFull
	}
	return nil
}

// IsPending reports whether payment was submitted here and has no answer yet.
func (e *Engine) IsPending(payment chain.Payment) bool { return e.transfers.pending.Contains(payment) }

func (e *Engine) isSettled(key chain.NonceKey) bool {
	return e.state.Ledger.GetNonceState(key) != ledger.NonceUnused
}

// unverifiedBatch is the transfers of one packet, before their signatures are checked.
type unverifiedBatch struct {
	kind      packetKind
	transfers []chain.Transfer
}

// receiveTransfers queues a peer's transfers for verification. The peer's release may have admitted
// an invalid signature, which would make every block that holds it invalid.
func (e *Engine) receiveTransfers(kind packetKind, transfers []chain.Transfer) {
	if t := &e.transfers; len(t.unverified) < mempool.MaxPooled/transfersPerDatagram {
		t.unverified = append(t.unverified, unverifiedBatch{kind, slices.Clone(transfers)})
	} else {
		e.counters.DroppedTransfers += uint64(len(transfers))
	}
}

func (e *Engine) requestVerification() {
	if t := &e.transfers; len(t.verifying) == 0 {
		t.verifying, t.unverified = t.unverified, nil
		for _, batch := range t.verifying {
			e.output.VerifyTransfers = append(e.output.VerifyTransfers, batch.transfers...)
		}
	}
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers.
func (e *Engine) ConfirmTransfers(now time.Duration, invalidIndexes []int) {
	e.setTime(now)
	e.counters.InvalidTransfers += uint64(len(invalidIndexes))
	index := -1
	for _, batch := range e.transfers.verifying {
		e.poolTransfers(batch.kind, slices.DeleteFunc(batch.transfers, func(chain.Transfer) bool {
			index++
			_, isInvalid := slices.BinarySearch(invalidIndexes, index)
			return isInvalid
		}))
	}
	e.transfers.verifying = nil
}

// poolTransfers pools verified transfers. A collector also passes them on, and pools them only so that it
// can send them again if the proposer fails.
func (e *Engine) poolTransfers(kind packetKind, transfers []chain.Transfer) {
	t, pool := &e.transfers, &e.transfers.pool
	if kind == backlogPacket {
		pool = &t.backlog
	}
	for i := range transfers {
		if !pool.Add(e.now, &transfers[i]) && pool.IsFull() {
			e.counters.DroppedTransfers++
		}
	}
	if kind != collectPacket {
		e.noteWork()
	} else if len(t.toProposers.transfers) < mempool.MaxPooled {
		t.toProposers.transfers = append(t.toProposers.transfers, transfers...)
	}
}

// markProposed notes which pending transfers a newly preferred block would decide.
func (e *Engine) markProposed(node *treeNode) {
	t := &e.transfers
	for i := 0; t.pending.Len() > 0 && i < len(node.block.Transfers); i++ {
		for _, entry := range t.pending.Find(node.block.Transfers[i].NonceKey()) {
			if entry.BlockHeight == 0 {
				e.recordStage(StagePropose, entry.SubmittedAt)
			}
			t.earnCredit(entry)
			entry.BlockHeight, entry.BlockID = node.height, node.id
		}
	}
}

// settleTransfers answers the pending transfers whose nonce a durably accepted block has used.
func (e *Engine) settleTransfers(block chain.ExecutedBlock) {
	for i := 0; e.transfers.pending.Len() > 0 && i < len(block.Transfers); i++ {
		if !block.Outcomes[i].UsesNonce() {
			continue
		}
		use := chain.NonceUse{Payment: block.Transfers[i].Payment, Height: block.Height, Outcome: block.Outcomes[i]}
		for _, entry := range e.transfers.pending.Remove(use.Payment.NonceKey()) {
			e.output.Decided = append(e.output.Decided, Decision{entry.Payment, use})
			e.recordStage(StageTotal, entry.SubmittedAt)
		}
	}
}

// expireTransfers answers transfers whose nonce is settled although no block used it.
func (e *Engine) expireTransfers(key chain.NonceKey) {
	for _, entry := range e.transfers.pending.Remove(key) {
		use := chain.NonceUse{Payment: entry.Payment, Outcome: chain.NonceExpired}
		e.output.Decided = append(e.output.Decided, Decision{entry.Payment, use})
	}
}
