// Package forward owns the undecided transfers of one validator, and their route to the proposer.
//
// A transfer goes from its entry validator to a collector in the same site, and on to the proposer in a batch.
// Entry validators and collectors order transfers by age and account. The proposer only queues batches.
// Every holder keeps it until its nonce is decided, and sends it again only if its route changes or
// one timeout expires: that for the next hop's acknowledgement, or that for its appearance in a block.
// A window bounds the unacknowledged packets, so lateness never makes a holder send faster.
package forward

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

// Errors of Submit.
var (
	ErrPoolFull     = errors.New("the node holds its limit of pending transfers")
	ErrNonceSettled = errors.New("the transfer's nonce is already used or expired")
	// ErrAccountFull is an ErrPoolFull after which the node still takes transfers that open no gap.
	ErrAccountFull = fmt.Errorf("%w that wait for earlier nonces, a key or a rival", ErrPoolFull)
)

// Forwarder holds transfers for clients and for peers.
type Forwarder struct {
	step     *step.Context
	chain    *consensus.Chain
	peers    *peers.View
	verifier *verification.Verifier

	// pending is the node's promise to its clients. pool holds verified transfers for the proposer,
	// which may be this node. It may drop them, since their entry validators send them again.
	pending, pool link
	admission     admission
	activeRuns    activeRuns
	displacement  displacement
	inbox         inbox
	batches       batchQueue
	streams       streamList
	delegation    delegation
	gaps          blockGaps

	datagramLimits datagramLimits

	// inOrderKeys holds keys that a crowded pool has admitted, and that open no gap together with the others.
	inOrderKeys map[chain.NonceKey]bool
	// reorderedUntil has the time until which each account counts as reordered.
	reorderedUntil map[uint32]time.Duration
	// detoured holds pooled entries that went to a backup instead of the proposer.
	detoured []*mempool.Entry
	// proposers are those that pool was last routed to.
	proposers []chain.ValidatorID
	// nextHeight is the block for which this node promises the transfers that it acknowledges, or 0.
	nextHeight uint64
	// crowdedHeight is the last height whose proposer had more transfers than it took. Its block arrived at crowdedAt.
	crowdedHeight uint64
	crowdedAt     time.Duration
	// Until fullUntil, recent transfers may be waiting for room too, since the block at fullHeight had none.
	fullUntil  time.Duration
	fullHeight uint64
	// workSince is when the pool got its oldest transfer that the preferred chain lacks, if hasWork.
	workSince        time.Duration
	hasWork          bool
	omission         omission
	omissionEvidence chain.Transfer
	lastRefusalAt    time.Duration
}

// New returns a Forwarder without transfers.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, verifier *verification.Verifier) *Forwarder {
	return &Forwarder{
		batches: batchQueue{limits: [classCount]int{recentClass: context.Parameters.BlockTransfers}},
		step:    context, chain: blocks, peers: view, verifier: verifier, datagramLimits: datagramLimits{}, reorderedUntil: map[uint32]time.Duration{},
		pending: link{Queue: mempool.NewQueue(mempool.MaxPending)}, pool: link{Queue: mempool.NewQueue(mempool.MaxPooled), listsWork: true},
	}
}

// Submit takes a client's transfer, which the client first sent age ago.
func (f *Forwarder) Submit(transfer *chain.Transfer, age time.Duration) error {
	now, tip := f.step.Now, f.chain.GetTip()
	state, isRecent := f.getTransferState(tip, transfer), age < mempool.OverdueAge
	// The nonce comes before the key, or the retry of a paid transfer would look unpaid.
	if (state == ledger.NonceUsed || state == ledger.NonceExpired) && f.isSettled(transfer.NonceKey()) {
		return ErrNonceSettled
	} else if err := f.checkKey(transfer); err != nil || f.updateSignature(&f.pending, transfer) {
		return err
	}
	if err := f.checkRoom(transfer, state, isRecent); err != nil {
		f.noteRefusal()
		return err
	}
	entry := f.pending.Add(now, transfer, now-age)
	entry.IsInOrder, entry.NonceCache = f.followsInOrder(transfer.NonceKey()), mempool.NonceCache{BlockTag: getBlockTag(tip), State: state}
	if state == ledger.NonceUsed {
		f.chain.MarkUrgent(tip.Height)
	}
	return nil
}

// noteRefusal counts a client's transfer for which the node had no room.
func (f *Forwarder) noteRefusal() {
	f.step.Counters.RefusedTransfers++
	f.lastRefusalAt = f.step.Now
}

// IsPending reports whether payment was submitted here and has no answer yet.
func (f *Forwarder) IsPending(payment chain.Payment) bool { return f.pending.Contains(payment) }

// CountPending returns the number of transfers that clients wait for.
func (f *Forwarder) CountPending() int { return f.pending.Len() }

// CountPooled returns the number of transfers that the node holds for the proposer.
func (f *Forwarder) CountPooled() int { return f.pool.Len() + f.batches.countReady() }

// GetLastRefusalAt returns when Submit last returned ErrPoolFull, or 0.
func (f *Forwarder) GetLastRefusalAt() time.Duration { return f.lastRefusalAt }

// GetUnackedTime returns for how long before now no peer has acknowledged the node's transfers.
func (f *Forwarder) GetUnackedTime(now time.Duration) time.Duration {
	return max(f.pending.getUnackedTime(now), f.pool.getUnackedTime(now))
}

func (f *Forwarder) isSettled(key chain.NonceKey) bool {
	return f.chain.GetState().Ledger.GetNonceState(key) != ledger.NonceUnused
}

func (f *Forwarder) getNonceState(parent *consensus.Node, key chain.NonceKey) ledger.NonceState {
	return f.chain.GetState().GetNonceState(parent.Result, key)
}

func (f *Forwarder) getTransferState(parent *consensus.Node, transfer *chain.Transfer) ledger.NonceState {
	return f.chain.GetState().GetTransferState(parent.Result, transfer)
}

// getEntryState is getTransferState for entry. A look-up in an account with many gaps costs as much as an execution.
func (f *Forwarder) getEntryState(parent *consensus.Node, entry *mempool.Entry) ledger.NonceState {
	if tag := getBlockTag(parent); entry.NonceCache.BlockTag != tag {
		entry.NonceCache = mempool.NonceCache{BlockTag: tag, State: f.getTransferState(parent, &entry.Transfer)}
	}
	return entry.NonceCache.State
}

func getBlockTag(node *consensus.Node) uint64 { return binary.LittleEndian.Uint64(node.ID[:]) | 1 }

// NoteChanges follows the chain.
func (f *Forwarder) NoteChanges(changes *consensus.Changes) {
	for _, node := range changes.Held {
		f.noteBlockArrival(node)
		if f.admission.noteBlock(node.GetHeader(), f.step.Now, f.peers.GetBlockInterval()); f.admission.isFull {
			f.fullUntil, f.fullHeight = f.step.Now+mempool.OverdueAge, max(f.fullHeight, node.Height)
		} else if node.Height >= f.fullHeight+drainingBlockCount {
			f.fullUntil = 0
		}
		f.noteProposed(node)
	}
	// A node that missed the flag would accuse the proposer of omitting the transfers for which it had no room.
	for _, node := range slices.Concat(changes.Held, changes.Imported) {
		if node.Block.Flags.Has(chain.FlagBacklog) {
			f.crowdedHeight, f.crowdedAt = max(f.crowdedHeight, node.Height), f.step.Now
		}
	}
	for _, node := range changes.Committed {
		pendingCount := f.pending.Len()
		f.settleTransfers(node.Result.ExecutedBlock)
		f.noteNonceLags(node.Result.Transfers)
		f.batches.commitBatches(node)
		f.pool.dropDecidedBatches()
		f.admission.noteCommit(f.step.Now, pendingCount-f.pending.Len())
	}
	if changes.HasNewTip || changes.IsReorganized {
		f.pool.nextCheckAt = 0
		f.noteActiveRuns(f.chain.GetTip())
	}
	if (changes.HasNewTip || changes.IsReorganized || len(changes.Committed) > 0) && f.isProposer() {
		f.refreshBatches(f.chain.GetTip())
	}
	if changes.IsReorganized {
		f.pending.checkAtOnce()
		f.pool.checkAtOnce()
	}
}

// noteProposed makes node's height urgent if it would decide a pending transfer.
func (f *Forwarder) noteProposed(node *consensus.Node) {
	for i := 0; f.pending.Len() > 0 && i < len(node.Block.Transfers); i++ {
		for entry := range f.pending.Find(node.Block.Transfers[i].NonceKey()) {
			if !entry.IsOverdue(f.step.Now) || !f.isOverloaded() {
				f.chain.MarkUrgent(node.Height)
			}
			if !entry.Route.IsProposed {
				entry.Route.IsProposed = true
				f.step.RecordStage(step.StagePropose, entry.AddedAt)
			}
		}
	}
}

// settleTransfers answers the pending transfers whose nonce a durably accepted block has used.
func (f *Forwarder) settleTransfers(block chain.ExecutedBlock) {
	for i := 0; f.pending.Len()+f.pool.Len() > 0 && i < len(block.Transfers); i++ {
		if !block.Outcomes[i].UsesNonce() {
			continue
		}
		key := block.Transfers[i].NonceKey()
		if f.pool.Remove(key); f.pending.FindFirst(key) == nil {
			continue
		}
		use := block.GetNonceUse(i)
		for entry := range f.pending.Find(key) {
			f.step.Output.Decided = append(f.step.Output.Decided, step.Decision{Payment: entry.Payment, Use: use})
			f.step.RecordStage(step.StageTotal, entry.AddedAt)
		}
		f.pending.Remove(key)
	}
}

// expireTransfers answers the transfers whose nonce a version-1 block has expired.
func (f *Forwarder) expireTransfers(key chain.NonceKey) {
	f.pool.Remove(key)
	for entry := range f.pending.Find(key) {
		use := chain.NonceUse{Payment: entry.Payment, Outcome: chain.NonceExpired}
		f.step.Output.Decided = append(f.step.Output.Decided, step.Decision{Payment: entry.Payment, Use: use})
	}
	f.pending.Remove(key)
}

// Step sends what is due.
func (f *Forwarder) Step() {
	f.followProposers()
	f.releaseRegathered()
	f.dropOldBatches()
	for _, l := range [...]*link{&f.pending, &f.pool} {
		f.expirePackets(l)
		f.checkEntries(l)
	}
	f.checkCollectors()
	f.sendPending()
	f.prepareStreams()
	f.sendPooled(false)
	f.pending.resetIfIdle(f.step.Now)
	f.pool.resetIfIdle(f.step.Now)
	f.delegateWaiting()
	f.requestVerification()
}
