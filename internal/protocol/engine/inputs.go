package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/membership"
)

// Submit takes a client's transfer, whose signature the caller has checked, and keeps
// it until Output.Decided or Output.Refused lists it. age is the time since the client first sent it to any node.
// Submitting a pending transfer again changes nothing.
func (e *Engine) Submit(now time.Duration, transfer chain.Transfer, age time.Duration) error {
	e.setTime(now)
	return e.forwarder.Submit(&transfer, age)
}

// CheckThrottle returns the error with which Submit would refuse payment because of congestion, so that its signature
// need not be checked. It counts a refusal.
func (e *Engine) CheckThrottle(payment chain.Payment, age time.Duration) error {
	return e.forwarder.CheckThrottle(payment, age)
}

// ConfirmJob takes one of Output.Jobs, which the driver has run.
func (e *Engine) ConfirmJob(now time.Duration, job *verdict.Job) {
	e.setTime(now)
	if e.verifier.ConfirmJob(job) {
		return
	}
	e.forwarder.AddVerdicts(job.Issued)
	notices, hasRefutedNotice := e.forwarder.ConfirmTransfers(job.InvalidIndexes)
	if hasRefutedNotice {
		e.proposer.NoteRefutedNotice()
	}
	for _, notice := range notices {
		e.proposer.ReceiveNotice(notice)
	}
}

// ImportAccepted accepts consecutive blocks that the driver has confirmed the network accepted.
// Their signatures are not checked again. Blocks at decided heights are skipped.
func (e *Engine) ImportAccepted(now time.Duration, blocks []*chain.Block) error {
	e.setTime(now)
	if e.gates.IsHalted() {
		return nil
	}
	return e.chain.ImportAccepted(blocks)
}

// SetRosterUnverified says why the stored roster may be obsolete, or with "" that the driver has compared it
// with the peers outside it. Meanwhile, members that are all starting cannot confirm each other's disks.
func (e *Engine) SetRosterUnverified(reason string) { e.gates.SetRosterUnverified(reason) }

// IsDiskUnverified returns what the driver stores for the next Config.IsDiskUnverified.
func (e *Engine) IsDiskUnverified() bool { return e.gates.IsDiskUnverified() }

// BeginDrain makes the node finish its transfers and leave the roster. Status.CanExit reports the end.
func (e *Engine) BeginDrain(now time.Duration) {
	e.setTime(now)
	e.membership.SetMode(membership.Draining)
	e.forwarder.BeginDrain()
}

// BeginShutdown makes the node finish its transfers and lets its peers route around it. It stays in
// the roster. Status.CanExit reports the end.
func (e *Engine) BeginShutdown(now time.Duration) {
	e.setTime(now)
	if e.gates.IsFit() && e.membership.GetMode() != membership.ShuttingDown {
		e.peers.PublishLastBeat()
	}
	e.membership.SetMode(membership.ShuttingDown)
	e.forwarder.BeginDelegation(shutdownDelegationTimeout)
}

// SubmitChange sends change to the proposers once. The caller repeats it until a block applies it.
func (e *Engine) SubmitChange(now time.Duration, change chain.RosterChange) {
	e.setTime(now)
	e.membership.SubmitChange(change)
}

// ConfirmSynced reports that the records of batchNumber and of every earlier batch are on disk.
func (e *Engine) ConfirmSynced(now time.Duration, batchNumber uint64) {
	e.setTime(now)
	e.chain.ConfirmSynced(batchNumber)
	e.applyChanges()
	e.poller.ObserveSelf()
}

// IsPending reports whether payment was submitted here and has no answer yet.
func (e *Engine) IsPending(payment chain.Payment) bool { return e.forwarder.IsPending(payment) }

// CountKeys is keytable.View.CountKeys for the end of the preferred chain.
func (e *Engine) CountKeys(account uint32) int {
	return e.GetState().GetKeys(e.chain.GetTip().Result).CountKeys(account)
}

// AwaitsKey reports whether payment is pending with a key that is not in force yet.
func (e *Engine) AwaitsKey(payment chain.Payment) bool { return e.forwarder.AwaitsKey(payment) }

// ConfirmSnapshot reports the hashes of the snapshot at height. The node diverges if an accepted
// block carries another.
func (e *Engine) ConfirmSnapshot(height uint64, commitments execution.Commitments) {
	e.chain.ConfirmSnapshot(height, commitments)
}
