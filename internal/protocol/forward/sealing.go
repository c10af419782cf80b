package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/verification"
)

// sealedBatch is a batch of the pool whose transfers are fixed, and which waits for its verdicts.
type sealedBatch struct {
	class     ageClass
	entries   []*mempool.Entry
	transfers []chain.Transfer
	gathering *verification.Gathering
	// The entries have stamp in their Route, unless they have left the batch.
	stamp uint64
}

// getSealInterval returns the least time between two batches that are not full. Verdicts cost four messages for each.
func (f *Forwarder) getSealInterval() time.Duration {
	if f.verifier.IsOverBudget() {
		return f.step.Timing.VerdictBatchInterval
	}
	return f.step.Timing.CollectorInterval
}

// splitEntries divides pooled entries into a batch of each class, and the loose ones. Those are of accounts near their
// gap limit, and the proposer must order them by nonce.
func (f *Forwarder) splitEntries(entries []*mempool.Entry) (batches [classCount][]*mempool.Entry, loose []*mempool.Entry) {
	accounts := f.chain.GetState().Ledger
	for _, entry := range entries {
		if class := getAgeClass(f.step.Now - entry.BornAt); !accounts.IsNearGapLimit(entry.From) || f.hasGapForEachEntry(&f.pool, entry.From) {
			batches[class] = append(batches[class], entry)
		} else {
			loose = append(loose, entry)
		}
	}
	return batches, loose
}

// sealBatch fixes the transfers of a batch. Verdicts need a stream, so without one every validator verifies the batch.
func (f *Forwarder) sealBatch(entries []*mempool.Entry, class ageClass, hasStream bool) {
	if len(entries) == 0 {
		return
	}
	batch := sealedBatch{class: class, entries: entries, transfers: make([]chain.Transfer, len(entries)), stamp: f.step.NewStamp()}
	f.noteSent(entries, f.step.Self.ID, batch.stamp)
	for index, entry := range entries {
		batch.transfers[index], entry.Route.IsBatched = entry.Transfer, true
	}
	if hasStream {
		batch.gathering = f.verifier.Gather(batch.transfers)
	}
	f.pool.sealed, f.pool.classSentAt[class] = append(f.pool.sealed, batch), f.step.Now
}

func (f *Forwarder) isSealed(route *mempool.Route) bool {
	return route.IsBatched && route.To == f.step.Self.ID && route.Stamp != 0
}

// sendSealed sends each batch that has its verdicts to one peer, which may be this node, and copies of it to others.
// A racer also queues its own batches.
func (f *Forwarder) sendSealed(to chain.ValidatorID, others []chain.ValidatorID) {
	l := &f.pool
	l.sealed = slices.DeleteFunc(l.sealed, func(sealed sealedBatch) bool {
		verdicts, isDone := sealed.gathering.Poll()
		if !isDone {
			return false
		}
		batch := message.Transfers{Stamp: f.step.NewStamp(), IsBatch: true, Verdicts: verdicts, Transfers: sealed.transfers, Ages: make([]time.Duration, len(sealed.entries))}
		var ownAck message.Ack
		for index, entry := range sealed.entries {
			batch.Ages[index] = f.step.Now - entry.BornAt
		}
		if f.isProposer() {
			ownAck = f.admitBatch(&batch, true)
		}
		for _, entry := range sealed.entries {
			if route := &entry.Route; route.Stamp == sealed.stamp {
				route.To, route.Stamp, route.SentAt, route.IsBatched = to, batch.Stamp, f.step.Now, len(ownAck.Refused) == 0
			}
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
