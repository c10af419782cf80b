package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
)

// Above the signature budget, the network has little capacity to spare for the backlog of a failed proposer. So the failure
// must add no work: collectors go on sealing batches, those only change their destination, and no holder
// takes the gap for a loss. journal/takeover-at-the-peak.md has the measurements.

// followProposers sends the pool again if it has a new destination. A backup keeps the batches that it has got already.
func (f *Forwarder) followProposers() {
	l, slots := &f.pool, f.peers.GetRoles().Proposers
	if slices.EqualFunc(f.proposers, slots, func(id chain.ValidatorID, slot roster.Slot) bool { return id == f.peers.GetID(slot) }) {
		return
	}
	f.proposers = f.proposers[:0]
	for _, slot := range slots {
		f.proposers = append(f.proposers, f.peers.GetID(slot))
	}
	f.dropStreams(f.peers.GetNextRoles())
	// On saturated machines a slow racer drops out and returns again and again, while the others take turns.
	isKeptRacer := func(id chain.ValidatorID) bool {
		return len(f.proposers) > 1 && f.peers.IsSaturated() && id != f.step.Self.ID && slices.Contains(f.proposers, id)
	}
	f.resealBatches(func(batch *sealedBatch) bool {
		isKept := len(f.proposers) == 1 && batch.to == f.proposers[0] && batch.to != f.step.Self.ID && f.step.Now-batch.sentAt <= mempool.OverdueAge/2
		return !isKept && !isKeptRacer(batch.to)
	})
	isDelivered := map[uint64]bool{}
	for _, batch := range l.reusable {
		isDelivered[batch.id], isDelivered[batch.stamp] = true, true
	}
	l.unacked = slices.DeleteFunc(l.unacked, func(sent packet) bool {
		isLost := !isDelivered[sent.stamp] && !isKeptRacer(sent.to)
		if isLost {
			f.abandonPacket(sent)
		}
		return isLost
	})
	l.unackedSince, l.recentAt, l.overdueAt, l.nextSendAt = 0, 0, 0, 0
	f.requeuePool(f.chain.GetTip(), func(route *mempool.Route) bool {
		return !isSealed(route) && !isDelivered[route.BatchID] && !isKeptRacer(route.To) // A sealed batch takes the new route.
	})
	f.relayBatches()
	f.batches.restartWaits(f.step.Now)
	f.batches.limits = [classCount]int{recentClass: f.step.Parameters.BlockTransfers}
}

// abandonPacket ends the wait for an acknowledgement. The entries need a check instead, even those in the tip, which a rival may still replace.
func (f *Forwarder) abandonPacket(sent packet) {
	for _, entry := range sent.entries {
		if entry.IsTaken() && entry.Route.Stamp == sent.stamp {
			f.parkEntry(&f.pool, entry, f.getEntryState(f.chain.GetTip(), entry))
		}
	}
}

// restartWaits keeps the time that batches have waited at a backup from counting as the queue of the proposer that it becomes.
func (q *batchQueue) restartWaits(now time.Duration) {
	for _, batch := range slices.Concat(q.unverified[recentClass].batches, q.ready[recentClass].batches) {
		batch.addedAt = now
	}
}

// isTakingOverBacklog reports whether the node's next block replaces a failed proposer's, and has enough transfers without a wait for more.
func (f *Forwarder) isTakingOverBacklog() bool {
	return f.isSoleProposer() && f.chain.GetTip().GetHeader().Successor != f.step.Self.ID && f.batches.countReady() >= minRoom
}

// findStreamRoute returns a backup through which batches stay whole, if the stream to a sole proposer has failed.
func (f *Forwarder) findStreamRoute() (id chain.ValidatorID, found bool) {
	if !f.verifier.HasHighRate() || len(f.proposers) != 1 || !f.streams.hasFailed(f.proposers[0]) {
		return 0, false
	}
	for _, slot := range listStandby(f.peers.GetRoles()) {
		if id = f.peers.GetID(slot); id != f.step.Self.ID && f.peers.IsResponsive(id) && !f.streams.hasFailed(id) {
			return id, true
		}
	}
	return 0, false
}

// blockGaps follows the arrival of blocks.
type blockGaps struct {
	// The block at height arrived at arrivedAt. resumedAt is the arrival of the last one that followed a gap.
	height               uint64
	arrivedAt, resumedAt time.Duration
	// probedCollectors have been probed since that block. checkCollectors last ran at checkedAt.
	probedCollectors []chain.ValidatorID
	checkedAt        time.Duration
}

// isInGap reports whether the next block is late, but no later than a takeover makes it.
func (f *Forwarder) isInGap() bool {
	delay := f.step.Now - f.gaps.arrivedAt - f.peers.GetBlockInterval()
	return f.verifier.HasHighRate() && delay > f.peers.GetBlockInterval()/2 && delay < f.step.Timing.MaxTakeoverTime
}

func (f *Forwarder) noteBlockArrival(node *consensus.Node) {
	if node.Height <= f.gaps.height {
		return
	}
	if f.isInGap() && f.step.Now-f.gaps.arrivedAt > f.peers.GetBlockInterval()+f.step.Timing.MaxLateness {
		f.gaps.resumedAt = f.step.Now
	}
	f.gaps.height, f.gaps.arrivedAt, f.gaps.probedCollectors = node.Height, f.step.Now, nil
}

// isDelayedByGap reports whether a gap between blocks explains why entry is in none.
func (f *Forwarder) isDelayedByGap(l *link, entry *mempool.Entry) bool {
	return f.isInGap() || entry.Route.SentAt < f.gaps.resumedAt && f.step.Now < f.gaps.resumedAt+f.getInclusionTimeout(l, entry)
}

// checkCollectors uses a gap to find the collectors that have failed together with the proposer, so that their transfers reach
// the backup with the others. Each one that has acknowledged a transfer which is in no block gets it again as a probe.
func (f *Forwarder) checkCollectors() {
	l, gaps, interval := &f.pending, &f.gaps, f.step.Timing.CollectorInterval
	dueAt := max(gaps.arrivedAt+3*f.peers.GetBlockInterval()/2, gaps.checkedAt) + interval
	if l.Len() == 0 || !f.verifier.HasHighRate() || !f.step.AwaitDeadline(dueAt) || !f.isInGap() {
		return
	}
	gaps.checkedAt = f.step.Now
	f.step.WakeAt(f.step.Now + interval)
	for entry := range l.All() {
		switch route := &entry.Route; {
		case !entry.IsTaken() || route.To == 0 || route.To == f.step.Self.ID || route.Stamp != 0 || route.IsProposed || f.isCrowdedOut(l, entry):
		case !f.peers.IsResponsive(route.To):
			f.step.Counters.ResentTransfers++
			l.Requeue(f.step.Now, entry)
		case !slices.Contains(gaps.probedCollectors, route.To):
			gaps.probedCollectors = append(gaps.probedCollectors, route.To)
			f.sendEntries(l, []*mempool.Entry{entry}, route.To, nil)
		}
	}
}

// hasCollectorFailed reports whether entry was acknowledged by a collector that is now suspected.
func (f *Forwarder) hasCollectorFailed(l *link, entry *mempool.Entry) bool {
	slot, isMember := f.peers.GetRoster().FindSlot(entry.Route.To)
	return l == &f.pending && f.peers.HasQuorum() && (!isMember || !f.peers.IsHeard(slot))
}
