package forward

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/peers"
)

const (
	// maxInclusionTimeout bounds the doubling of a transfer's timeout.
	maxInclusionTimeout = 4 * time.Second
	// Entries that wait for earlier nonces are checked again and again. The more there are, the less often, so the cost stays constant.
	checkIntervalPerEntry = 20 * time.Microsecond
	// After a full block, drainingBlockCount with room have taken what the collectors had held back.
	drainingBlockCount = 3
	// poolLifetime is how long the pool keeps a transfer that is not decided, although blocks have room.
	poolLifetime = 30 * time.Second
)

// getInclusionTimeout returns how long after its acknowledgement a transfer should be in a block.
func (f *Forwarder) getInclusionTimeout(l *link, entry *mempool.Entry) time.Duration {
	timeout := 3*f.peers.GetBlockInterval()/2 + 3*f.peers.GetAnswerTimeout()/2
	if l == &f.pending {
		timeout += timeout / 2 // The collector has its turn first.
		if f.verifier.IsOverBudget() {
			timeout += f.step.Timing.VerdictBatchInterval + f.peers.GetAnswerTimeout()
		}
	}
	if entry.IsOverdue(f.step.Now) {
		timeout = max(timeout, mempool.OverdueAge)
	}
	return min(timeout<<min(entry.Route.ResendCount, 4), maxInclusionTimeout)
}

// parkEntry sets aside a transfer that is in a preferred block, or that waits for earlier nonces or for its key.
func (f *Forwarder) parkEntry(l *link, entry *mempool.Entry, state ledger.NonceState) {
	delay := time.Second
	if state == ledger.NonceWaiting || state == ledger.NonceBarred {
		delay = f.peers.GetBlockInterval()
	}
	l.mayHoldBarred = l.mayHoldBarred || state == ledger.NonceBarred
	entry.Route = mempool.Route{IsProposed: entry.Route.IsProposed, AwaitsNonces: state == ledger.NonceWaiting}
	l.scheduleCheck(entry, f.step.Now+delay)
}

// getRoomTime returns for how long the chain has had a quorum, and room for overdue transfers.
func (f *Forwarder) getRoomTime() time.Duration {
	if !f.peers.HasQuorum() {
		return 0
	}
	return min(f.peers.GetQuorumTime(), f.step.Now-f.crowdedAt)
}

// isCrowdedOut reports whether entry waits for room in a block, so that a resend would only add work.
// An entry validator still resends after poolLifetime, in case its collector has restarted.
func (f *Forwarder) isCrowdedOut(l *link, entry *mempool.Entry) bool {
	switch {
	case !f.peers.HasQuorum():
		return true
	case l == &f.pending && f.step.Now-entry.Route.SentAt > poolLifetime:
		return false
	}
	return f.step.Now < f.fullUntil || entry.IsOverdue(f.step.Now) && f.getRoomTime() < mempool.OverdueAge
}

// isQueuedAtCollector reports whether a client's transfer may be slow only because a backlog keeps every collector busy.
func (f *Forwarder) isQueuedAtCollector(l *link, entry *mempool.Entry) bool {
	return l == &f.pending && f.HadBacklog(mempool.OverdueAge) && f.step.Now-entry.Route.SentAt < f.step.Timing.BacklogInclusionTimeout
}

// isOverloaded reports whether the network has both a backlog and no spare CPU. An overdue transfer then
// causes no work that only saves time: no early resend, and no further queries.
func (f *Forwarder) isOverloaded() bool {
	return f.HadBacklog(maxInclusionTimeout) && f.peers.IsSaturated()
}

// isQueuedInOverload reports whether an overdue entry may be missing only because saturated machines pass it on, or
// its block to this node, late. A second copy would add to the blocks.
func (f *Forwarder) isQueuedInOverload(entry *mempool.Entry) bool {
	return f.isOverloaded() && entry.IsOverdue(f.step.Now) && f.step.Now-entry.Route.SentAt < maxInclusionTimeout
}

// checkEntries acts on the taken transfers that should be in a block by now.
func (f *Forwarder) checkEntries(l *link) {
	if l.Len() == 0 {
		f.hasWork, l.unackedSince, l.checks, l.unproposed, l.reusable = f.hasWork && l != &f.pool, 0, nil, nil, nil
		return
	}
	if !f.step.AwaitDeadline(l.nextCheckAt) {
		return
	}
	now, tip, isPool, waitingCount := f.step.Now, f.chain.GetTip(), l == &f.pool, 0
	if isPool {
		f.dropOldEntries()
	}
	// A node that has not yet executed a block for a whole interval cannot tell what the chain lacks.
	isBehind := f.chain.HasUncheckedChild(tip) && now-tip.ArrivedAt > 2*f.peers.GetBlockInterval()
	var omitted, delayed, late []*mempool.Entry
	if l.budgetTipID != tip.ID || now-l.budgetSince >= f.peers.GetBlockInterval() {
		l.budget, l.budgetTipID, l.budgetSince = gapBudget{}, tip.ID, now
	}
	for _, entry := range l.takeDueEntries(now, tip.Height) {
		route, state := &entry.Route, f.getEntryState(tip, entry)
		isPromised := route.PromisedHeight != 0 && route.PromisedHeight <= tip.Height
		switch {
		case !entry.IsTaken():
		case state == ledger.NonceExpired && f.isSettled(entry.NonceKey()):
			f.expireTransfers(entry.NonceKey())
		case entry.NextSignature != nil && (state == ledger.NonceBarred || state == ledger.NonceWaiting):
			f.replaceSignature(l, entry, entry.NextSignature)
		case state == ledger.NonceBarred:
			waitingCount++
			f.handleBarred(l, entry)
		case state == ledger.NonceWaiting || state == ledger.NonceUnused && !f.reserveGap(l, &l.budget, tip, entry):
			waitingCount++
			if f.parkEntry(l, entry, ledger.NonceWaiting); f.isLookaheadDue(entry) && f.forwardsWaiting(l) {
				l.Requeue(now, entry)
			}
		case state != ledger.NonceUnused:
			f.parkEntry(l, entry, state)
		case route.To == 0:
			l.Requeue(now, entry)
		case isPromised && isPool && route.To == tip.GetHeader().Proposer && route.PromisedHeight > f.crowdedHeight && f.isOmittedFromTip(&entry.Transfer):
			if route.IsDisplaceable { // Only the promise for a usable transfer is binding.
				l.Requeue(now, entry)
				continue
			}
			route.PromisedHeight, omitted = 0, append(omitted, entry)
			l.scheduleCheck(entry, route.CheckAt)
		case now < route.CheckAt:
			if route.PromisedHeight = 0; len(f.proposers) > 1 && isPool { // A racer's promise holds for whichever of its later blocks wins.
				route.PromisedHeight = tip.Height + 1
			}
			l.scheduleCheck(entry, route.CheckAt)
		case f.hasCollectorFailed(l, entry) && !f.isQueuedInOverload(entry): // A saturated collector is suspected while it still forwards.
			late = append(late, entry)
		case f.isCrowdedOut(l, entry) || f.isQueuedInOverload(entry):
			route.PromisedHeight = 0
			l.scheduleCheck(entry, now+f.getInclusionTimeout(l, entry))
		case isBehind || f.isQueuedAtCollector(l, entry):
			route.PromisedHeight = 0
			l.scheduleCheck(entry, now+f.peers.GetBlockInterval())
		case f.isDelayedByGap(l, entry):
			route.PromisedHeight, delayed = 0, append(delayed, entry)
			l.scheduleCheck(entry, now+f.peers.GetBlockInterval())
		default:
			late = append(late, entry)
		}
	}
	f.reportOmission(omitted, tip.GetHeader().Proposer)
	f.resendLate(l, late)
	if isPool {
		if len(delayed) > 0 && f.isInGap() {
			f.sendWindowOfCopies(delayed[:1], f.listWitnesses(delayed[0]))
		}
		f.updateWork()
	}
	if l.nextCheckAt != never {
		l.nextCheckAt = max(l.nextCheckAt, now+max(f.step.Timing.CollectorInterval, time.Duration(waitingCount)*checkIntervalPerEntry))
		f.step.WakeAt(l.nextCheckAt)
	}
}

// dropOldEntries removes the pooled transfers for which blocks have had room for poolLifetime.
func (f *Forwarder) dropOldEntries() {
	for entry := range f.pool.All() {
		if min(f.step.Now-entry.AddedAt, f.getRoomTime()) <= poolLifetime {
			return
		}
		f.step.Counters.DroppedTransfers += uint64(f.pool.Remove(entry.NonceKey()))
	}
}

// updateWork finds the oldest pooled transfer that a child of the tip could hold, and that is not parked.
func (f *Forwarder) updateWork() {
	l := &f.pool
	for f.hasWork = false; len(l.unproposed) > 0; l.unproposed[0], l.unproposed = nil, l.unproposed[1:] {
		entry := l.unproposed[0]
		isParked := entry.IsTaken() && entry.Route.To == 0
		if !entry.IsRemoved() && !isParked && f.getEntryState(f.chain.GetTip(), entry) == ledger.NonceUnused {
			f.hasWork, f.workSince = true, entry.AddedAt
			return
		}
		entry.IsListed = false
	}
}

// resendLate sends again the transfers that were acknowledged and are in no block. A collector that
// took them is avoided. The first of the pool's also go to backups, which then have reason to step in.
func (f *Forwarder) resendLate(l *link, late []*mempool.Entry) {
	if len(late) == 0 {
		return
	}
	var copied []chain.ValidatorID
	if l == &f.pending && late[0].Route.To == f.step.Self.ID && !f.pool.Contains(late[0].Payment) {
		copied = f.proposers // The node is its own collector, and has no other one to turn to.
	} else if l == &f.pool {
		copied = f.listWitnesses(late[0])
	}
	f.sendWindowOfCopies(late, copied)
	for _, entry := range late {
		if l == &f.pending && entry.Route.To != f.step.Self.ID {
			f.peers.Avoid(entry.Route.To)
		}
		entry.Route.ResendCount++
		f.step.Counters.ResentTransfers++
		l.Requeue(f.step.Now, entry)
	}
}

// listWitnesses returns the backups that get a copy of a late entry.
func (f *Forwarder) listWitnesses(entry *mempool.Entry) (ids []chain.ValidatorID) {
	backups := f.peers.GetRoles().Backups
	for index := range min(peers.StandbyCount, len(backups)) {
		ids = append(ids, f.peers.GetID(backups[(index+peers.StandbyCount*entry.Route.ResendCount)%len(backups)]))
	}
	return ids
}

// requeuePool makes every pooled transfer wait that a child of parent could hold, perhaps after its predecessor.
// It skips those for whose route isIncluded is false.
func (f *Forwarder) requeuePool(parent *consensus.Node, isIncluded func(*mempool.Route) bool) {
	var budget gapBudget
	for entry := range f.pool.All() {
		if entry.IsTaken() && isIncluded(&entry.Route) && f.isForwardable(entry, f.getEntryState(parent, entry)) && f.reserveGap(&f.pool, &budget, parent, entry) {
			entry.Route.ResendCount = 0
			f.pool.Requeue(f.step.Now, entry)
		}
	}
}
