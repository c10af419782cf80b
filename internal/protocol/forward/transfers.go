// Package forward owns pending and pooled transfers and their route to the proposer.
package forward

import (
	"errors"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/step"
)

// Forwarder is not safe for concurrent use.
type Forwarder struct {
	step   *step.Context
	chain  *consensus.Chain
	peers  *peers.View
	poller *poll.Poller

	transfers     transferState
	hasCandidates bool
	workSince     time.Duration
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, poller *poll.Poller) *Forwarder {
	return &Forwarder{step: context, chain: blocks, peers: view, poller: poller}
}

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
func (e *Forwarder) Submit(transfer chain.Transfer) error {
	t := &e.transfers
	switch {
	case e.isSettled(transfer.NonceKey()):
		return ErrNonceSettled
	case t.pending.Contains(transfer.Payment):
	case (e.peers.HasQuorum() || t.pending.Len() < maxPendingInStall) && t.pending.Add(e.step.Now, transfer):
		t.toCollectors.transfers = append(t.toCollectors.transfers, transfer)
	default:
		e.step.Counters.RefusedTransfers++
		return ErrPoolFull
	}
	return nil
}

// IsPending reports whether payment was submitted here and has no answer yet.
func (e *Forwarder) IsPending(payment chain.Payment) bool {
	return e.transfers.pending.Contains(payment)
}

func (e *Forwarder) isSettled(key chain.NonceKey) bool {
	return e.chain.GetState().Ledger.GetNonceState(key) != ledger.NonceUnused
}

// unverifiedBatch is the transfers of one packet, before their signatures are checked.
type unverifiedBatch struct {
	kind      message.Kind
	transfers []chain.Transfer
}

// ReceiveTransfers queues a peer's transfers for verification. The peer's release may have admitted
// an invalid signature, which would make every block that holds it invalid.
func (e *Forwarder) ReceiveTransfers(kind message.Kind, transfers []chain.Transfer) {
	if t := &e.transfers; len(t.unverified) < mempool.MaxPooled/message.TransfersPerDatagram {
		t.unverified = append(t.unverified, unverifiedBatch{kind, slices.Clone(transfers)})
	} else {
		e.step.Counters.DroppedTransfers += uint64(len(transfers))
	}
}

func (e *Forwarder) RequestVerification() {
	if t := &e.transfers; len(t.verifying) == 0 {
		t.verifying, t.unverified = t.unverified, nil
		for _, batch := range t.verifying {
			e.step.Output.VerifyTransfers = append(e.step.Output.VerifyTransfers, batch.transfers...)
		}
	}
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers.
func (e *Forwarder) ConfirmTransfers(invalidIndexes []int) {
	e.step.Counters.InvalidTransfers += uint64(len(invalidIndexes))
	index := -1
	for _, batch := range e.transfers.verifying {
		e.PoolTransfers(batch.kind, slices.DeleteFunc(batch.transfers, func(chain.Transfer) bool {
			index++
			_, isInvalid := slices.BinarySearch(invalidIndexes, index)
			return isInvalid
		}))
	}
	e.transfers.verifying = nil
}

// PoolTransfers pools verified transfers. A collector also passes them on, and pools them only so that it
// can send them again if the proposer fails.
func (e *Forwarder) PoolTransfers(kind message.Kind, transfers []chain.Transfer) {
	t, pool := &e.transfers, &e.transfers.pool
	if kind == message.KindBacklog {
		pool = &t.backlog
	}
	for i := range transfers {
		if !pool.Add(e.step.Now, &transfers[i]) && pool.IsFull() {
			e.step.Counters.DroppedTransfers++
		}
	}
	if kind != message.KindCollect {
		e.NoteWork()
	} else if len(t.toProposers.transfers) < mempool.MaxPooled {
		t.toProposers.transfers = append(t.toProposers.transfers, transfers...)
	}
}

// MarkProposed notes which pending transfers a newly preferred block would decide.
func (e *Forwarder) MarkProposed(node *consensus.Node) {
	t := &e.transfers
	for i := 0; t.pending.Len() > 0 && i < len(node.Block.Transfers); i++ {
		for _, entry := range t.pending.Find(node.Block.Transfers[i].NonceKey()) {
			if entry.BlockHeight == 0 {
				e.step.RecordStage(step.StagePropose, entry.SubmittedAt)
			}
			t.addTokens(entry)
			entry.BlockHeight, entry.BlockID = node.Height, node.ID
		}
	}
}

// SettleTransfers answers the pending transfers whose nonce a durably accepted block has used.
func (e *Forwarder) SettleTransfers(block chain.ExecutedBlock) {
	for i := 0; e.transfers.pending.Len() > 0 && i < len(block.Transfers); i++ {
		if !block.Outcomes[i].UsesNonce() {
			continue
		}
		use := chain.NonceUse{Payment: block.Transfers[i].Payment, Height: block.Height, Outcome: block.Outcomes[i]}
		for _, entry := range e.transfers.pending.Remove(use.Payment.NonceKey()) {
			e.step.Output.Decided = append(e.step.Output.Decided, step.Decision{Payment: entry.Payment, Use: use})
			e.step.RecordStage(step.StageTotal, entry.SubmittedAt)
		}
	}
}

// expireTransfers answers transfers whose nonce is settled although no block used it.
func (e *Forwarder) expireTransfers(key chain.NonceKey) {
	for _, entry := range e.transfers.pending.Remove(key) {
		use := chain.NonceUse{Payment: entry.Payment, Outcome: chain.NonceExpired}
		e.step.Output.Decided = append(e.step.Output.Decided, step.Decision{Payment: entry.Payment, Use: use})
	}
}

func (e *Forwarder) Start() {
	e.transfers.backlogCredit = e.step.Random.Float64() * message.TransfersPerDatagram
}

func (e *Forwarder) Reroute() { e.transfers.rerouteBefore = e.step.Now }

func (e *Forwarder) ClearPool() { e.transfers.pool = mempool.Pool{} }

func (e *Forwarder) SetHasWork(hasWork bool) { e.hasCandidates = hasWork }

func (e *Forwarder) HasWork() bool { return e.hasCandidates }

func (e *Forwarder) GetWorkSince() time.Duration { return e.workSince }

func (e *Forwarder) CountPending() int { return e.transfers.pending.Len() }

func (e *Forwarder) CountPooled() int { return e.transfers.pool.Len() + e.transfers.backlog.Len() }

func (e *Forwarder) CountBacklog() int { return e.transfers.backlog.Len() }
