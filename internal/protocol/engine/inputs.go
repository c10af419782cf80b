package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
)

// Submit takes a client's transfer, whose accounts and signature the caller has checked, and keeps
// it until Output.Decided lists it. Submitting a pending transfer again changes nothing.
func (e *Engine) Submit(now time.Duration, transfer chain.Transfer) error {
	e.SetTime(now)
	return e.forwarder.Submit(transfer)
}

// ConfirmTransfers reports the indexes, in rising order, of the invalid signatures in the last
// Output.VerifyTransfers.
func (e *Engine) ConfirmTransfers(now time.Duration, invalidIndexes []int) {
	e.SetTime(now)
	e.forwarder.ConfirmTransfers(invalidIndexes)
}

// ConfirmVerified reports whether every signature of a block from Output.Verify is valid.
func (e *Engine) ConfirmVerified(now time.Duration, blockID chain.Hash, valid bool) {
	e.SetTime(now)
	if block := e.chain.ConfirmVerified(blockID, valid); block != nil {
		e.proposer.PoolRivalTransfers(block)
	}
}

// ImportAccepted accepts consecutive blocks that the driver has confirmed the network accepted.
// Their signatures are not checked again. Blocks at decided heights are skipped.
func (e *Engine) ImportAccepted(now time.Duration, blocks []*chain.Block) error {
	e.SetTime(now)
	if e.gates.IsHalted() {
		return nil
	}
	defer e.applyChainChanges()
	return e.chain.ImportAccepted(blocks)
}

// BeginDrain makes the node finish its transfers and leave the roster. Status.CanExit reports the end.
func (e *Engine) BeginDrain(now time.Duration) {
	e.SetTime(now)
	e.membership.BeginDrain()
}

// BeginShutdown makes the node finish its transfers and lets its peers route around it. It stays in
// the roster. Status.CanExit reports the end.
func (e *Engine) BeginShutdown(now time.Duration) {
	e.SetTime(now)
	e.membership.BeginShutdown()
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (e *Engine) SubmitChange(now time.Duration, change chain.RosterChange) {
	e.SetTime(now)
	e.membership.SubmitChange(change)
}

// ConfirmSynced reports that the records of batchNumber and of every earlier batch are on disk.
func (e *Engine) ConfirmSynced(now time.Duration, batchNumber uint64) {
	e.SetTime(now)
	if first := len(e.step.Output.Executed); e.chain.ConfirmSynced(batchNumber) {
		for _, executed := range e.step.Output.Executed[first:] {
			e.forwarder.SettleTransfers(executed)
		}
		e.adoptRoster()
		e.gates.NoteProgress()
	}
	e.poller.ObserveSelf()
}

// IsPending reports whether payment was submitted here and has no answer yet.
func (e *Engine) IsPending(payment chain.Payment) bool { return e.forwarder.IsPending(payment) }

// ConfirmSnapshot reports the hashes of the snapshot at height. The node diverges if an accepted
// block carries another.
func (e *Engine) ConfirmSnapshot(height uint64, commitments execution.Commitments) {
	e.chain.ConfirmSnapshot(height, commitments)
}
