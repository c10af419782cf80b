package forward

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/verification"
)

// sealedBatch is a batch of the pool whose transfers are fixed.
type sealedBatch struct {
	class     ageClass
	entries   []*mempool.Entry
	transfers []chain.Transfer
	// gathering is nil once the batch has all the verdicts that it will get.
	gathering *verification.Gathering
	verdicts  []chain.Verdict
	// id is the BatchID of the entries that have not left the batch, and their Stamp until it is sent to a peer in the packet stamp.
	id, stamp uint64
	to        chain.ValidatorID
	// bornAt is that of its youngest transfer.
	bornAt, sentAt time.Duration
}

// getSealInterval returns the least time between two batches that are not full. Verdicts cost four messages for each.
func (f *Forwarder) getSealInterval() time.Duration {
	if f.verifier.IsOverBudget() {
		return f.step.Timing.VerdictBatchInterval
	}
	return f.step.Timing.CollectorInterval
}

// splitEntries divides pooled entries into a batch of each class, and the loose ones. Those are of accounts near their
// gap limit, and the proposer must order them by nonce. While it may propose only few of them, those
// that open no gap after the earlier ones of their batch are not loose.
func (f *Forwarder) splitEntries(entries []*mempool.Entry) (batches [classCount][]*mempool.Entry, loose []*mempool.Entry) {
	accounts := f.chain.GetState().Ledger
	var gaplessKeys [classCount]map[chain.NonceKey]bool
	for _, entry := range entries {
		class, key := getAgeClass(f.step.Now-entry.BornAt), entry.NonceKey()
		if accounts.IsNearGapLimit(entry.From) && !f.hasGapForEachEntry(&f.pool, entry.From) {
			lower, higher := getAdjacentKeys(key)
			if _, isLimited := f.verifier.GetPlainAllowance(); !isLimited || !gaplessKeys[class][lower] && !gaplessKeys[class][higher] && f.opensGap(key) {
				loose = append(loose, entry)
				continue
			}
			if gaplessKeys[class] == nil {
				gaplessKeys[class] = map[chain.NonceKey]bool{}
			}
			gaplessKeys[class][key] = true
		}
		batches[class] = append(batches[class], entry)
	}
	return batches, loose
}

// sealBatch fixes the transfers of a batch. Verdicts need a stream, and a batch beyond the window does not wait for any.
// The proposer then gathers them.
func (f *Forwarder) sealBatch(entries []*mempool.Entry, class ageClass, hasStream bool) {
	if len(entries) == 0 {
		return
	}
	batch := &sealedBatch{class: class, entries: entries, transfers: make([]chain.Transfer, len(entries)), id: f.step.NewStamp(), bornAt: entries[0].BornAt}
	f.noteSent(entries, f.step.Self.ID, batch.id)
	for index, entry := range entries {
		batch.transfers[index], batch.bornAt, entry.Route.BatchID = entry.Transfer, max(batch.bornAt, entry.BornAt), batch.id
	}
	if hasStream && f.pool.getFreeWindow(class) >= message.TransfersPerDatagram {
		batch.gathering = f.verifier.Gather(batch.transfers)
	}
	f.pool.sealed, f.pool.classSentAt[class] = append(f.pool.sealed, batch), f.step.Now
}

func isSealed(route *mempool.Route) bool { return route.BatchID != 0 && route.Stamp == route.BatchID }

// resealBatches makes the reusable batches wait to be sent again for which isLost holds, if most of their transfers still
// need a block. Their receiver could not recognize new batches as duplicates, and those would need new verdicts.
func (f *Forwarder) resealBatches(isLost func(*sealedBatch) bool) {
	l, tip := &f.pool, f.chain.GetTip()
	l.reusable = slices.DeleteFunc(l.reusable, func(batch *sealedBatch) bool {
		if !isLost(batch) {
			return false
		}
		needed := slices.DeleteFunc(slices.Clone(batch.entries), func(entry *mempool.Entry) bool {
			return !entry.IsTaken() || entry.Route.BatchID != batch.id || f.getEntryState(tip, entry) != ledger.NonceUnused
		})
		if 2*len(needed) > len(batch.entries) && getAgeClass(f.step.Now-batch.bornAt) == batch.class && (len(batch.verdicts) > 0 || f.hasStreamRoute()) {
			f.noteSent(needed, f.step.Self.ID, batch.id)
			for _, entry := range needed {
				entry.Route.BatchID, entry.Route.PromisedHeight = batch.id, 0
			}
			l.sealed = append(l.sealed, batch)
			f.step.Counters.ResentTransfers += uint64(len(needed))
		}
		return true
	})
	slices.SortStableFunc(l.sealed, func(a, b *sealedBatch) int { return cmp.Compare(a.id, b.id) })
}

// hasStreamRoute reports whether the pool's route carries whole batches.
func (f *Forwarder) hasStreamRoute() bool {
	if len(f.proposers) == 0 {
		return false
	}
	to, _ := f.choosePoolRoute()
	return to == f.step.Self.ID || f.usesStream(to)
}

// dropDecidedBatches forgets the reusable batches whose entries have all left the pool, which frees those too.
func (l *link) dropDecidedBatches() {
	l.reusable = slices.DeleteFunc(l.reusable, func(batch *sealedBatch) bool {
		return !slices.ContainsFunc(batch.entries, func(entry *mempool.Entry) bool { return !entry.IsRemoved() })
	})
}

// sendSealed sends the batches that have their verdicts to one peer, which may be this node, and copies of them to others.
// A racer also queues its own batches.
func (f *Forwarder) sendSealed(to chain.ValidatorID, others []chain.ValidatorID) {
	l := &f.pool
	l.sealed = slices.DeleteFunc(l.sealed, func(sealed *sealedBatch) bool {
		if sealed.gathering != nil {
			verdicts, isDone := sealed.gathering.Poll()
			if !isDone {
				return false
			}
			sealed.gathering, sealed.verdicts = nil, verdicts
		}
		// A batch that is sent again was not counted against the window.
		if window := l.windows[sealed.class]; sealed.stamp != 0 && window != 0 && l.countUnacked(sealed.class) >= window {
			return false
		}
		sealed.to, sealed.stamp = to, f.step.NewStamp()
		batch := message.Transfers{Stamp: sealed.stamp, IsBatch: true, Verdicts: sealed.verdicts, Transfers: sealed.transfers, Ages: make([]time.Duration, len(sealed.entries))}
		var ownAck message.Ack
		for index, entry := range sealed.entries {
			batch.Ages[index] = f.step.Now - entry.BornAt
		}
		if f.isProposer() {
			ownAck = f.admitBatch(&batch, true)
		}
		for _, entry := range sealed.entries {
			if route := &entry.Route; route.Stamp == sealed.id {
				if route.To, route.Stamp, route.SentAt = to, batch.Stamp, f.step.Now; len(ownAck.Refused) > 0 {
					route.BatchID = 0
				}
			}
		}
		if len(sealed.verdicts) > 0 || f.verifier.HasHighRate() && to != f.step.Self.ID {
			isOld := func(other *sealedBatch) bool { return f.step.Now-other.sentAt >= mempool.OverdueAge }
			sealed.sentAt, l.reusable = f.step.Now, append(slices.DeleteFunc(l.reusable, isOld), sealed)
		}
		if to != f.step.Self.ID {
			f.sendPacket(l, batch, sealed.entries, to, others)
			return true
		}
		f.stateRoom(&ownAck)
		ownAck.NextHeight = 0 // A proposer does not accuse itself.
		f.applyAck(l, sealed.entries, ownAck)
		f.updateWindows(packet{entries: sealed.entries, class: sealed.class}, ownAck)
		return true
	})
}
