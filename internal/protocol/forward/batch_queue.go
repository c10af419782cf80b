package forward

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// A proposer keeps its collectors' batches whole, in order of arrival, and indexes no transfer. It states its room in
// each acknowledgement. So a queue of any length forms at the collectors, which order it by age and account.

// ageClass says whether a batch can still be answered in time.
type ageClass uint8

const (
	recentClass ageClass = iota
	overdueClass
	classCount
)

const (
	// A proposer has room for at least minRoom transfers of each class before its first block, and after a small one.
	minRoom = 1024
	// Several senders may use the same room. A batch that exceeds it by maxExcess is refused.
	maxExcess = 8192
)

func getAgeClass(age time.Duration) ageClass {
	if age < mempool.OverdueAge {
		return recentClass
	}
	return overdueClass
}

type queuedBatch struct {
	chain.Batch
	// bornAt is that of its youngest transfer.
	bornAt, addedAt time.Duration
	// mayWait says that the batch came without enough verdicts above the budget, and was promised for no block.
	mayWait bool
}

// batchList is a FIFO of batches.
type batchList struct {
	batches       []*queuedBatch
	transferCount int
}

func (l *batchList) push(batch *queuedBatch) {
	l.batches, l.transferCount = append(l.batches, batch), l.transferCount+len(batch.Transfers)
}

func (l *batchList) pop() *queuedBatch {
	batch := l.batches[0]
	l.batches[0], l.batches, l.transferCount = nil, l.batches[1:], l.transferCount-len(batch.Transfers)
	return batch
}

// moveTo moves whole batches to target until that has minCount transfers, or the next one would exceed maxCount.
func (l *batchList) moveTo(target *batchList, minCount, maxCount int) {
	for len(l.batches) > 0 && target.transferCount < minCount && target.transferCount+len(l.batches[0].Transfers) <= maxCount {
		target.push(l.pop())
	}
}

// includedBatches need no further block, as long as the block with blockID is on the preferred chain.
type includedBatches struct {
	blockID chain.Hash
	height  uint64
	batches []*queuedBatch
}

// batchQueue holds the batches of a proposer until a block that leaves none of their nonces unused is accepted.
type batchQueue struct {
	unverified, ready [classCount]batchList
	verifying         batchList
	regathering       []regatheredBatch
	included          []includedBatches
	// limits follow the size of the last selection.
	limits [classCount]int
	// A former proposer passes batches to its successor until relaysUntil.
	relaysUntil time.Duration
}

func (q *batchQueue) countUnverified() int {
	return q.unverified[recentClass].transferCount + q.unverified[overdueClass].transferCount
}

func (q *batchQueue) countReady() int {
	return q.ready[recentClass].transferCount + q.ready[overdueClass].transferCount
}

// getRoom returns how many more transfers of class the proposer asks for. It may be negative.
func (q *batchQueue) getRoom(class ageClass) int {
	return max(q.limits[class], minRoom) - q.unverified[class].transferCount - q.ready[class].transferCount - q.countRegathering()
}

// findEqual returns the queued batch that equals batch, or nil. After a change of the route, a batch comes from its
// collector, and through each validator that had it.
func (q *batchQueue) findEqual(batch chain.Batch) *queuedBatch {
	lists := [][]*queuedBatch{q.verifying.batches}
	for class := range classCount {
		lists = append(lists, q.unverified[class].batches, q.ready[class].batches)
	}
	for _, included := range q.included {
		lists = append(lists, included.batches)
	}
	for _, list := range lists {
		for _, queued := range list {
			if len(queued.Verdicts) >= len(batch.Verdicts) && slices.Equal(queued.Transfers, batch.Transfers) {
				return queued
			}
		}
	}
	return nil
}

// admitBatch queues a collector's batch, or refuses all of it.
func (f *Forwarder) admitBatch(batch *message.Transfers, isVerified bool) message.Ack {
	q, age, ack := &f.batches, slices.Min(batch.Ages), f.newAck(batch)
	class, queued := getAgeClass(age), &queuedBatch{chain.Batch{Transfers: batch.Transfers, Verdicts: batch.Verdicts}, f.step.Now - age, f.step.Now, false}
	switch original := q.findEqual(queued.Batch); {
	case original != nil:
		if !f.isProposer() {
			original.addedAt = f.step.Now
		} else if original.mayWait {
			ack.NextHeight = 0
		}
	case q.getRoom(class)+maxExcess < len(batch.Transfers):
		for index := range batch.Transfers {
			ack.Refused = append(ack.Refused, uint16(index))
		}
	case isVerified:
		f.queueOwnBatch(queued, class)
	default:
		if queued.mayWait = f.verifier.NoteArrival(queued.Batch); queued.mayWait {
			ack.NextHeight = 0
		}
		q.unverified[class].push(queued)
	}
	return ack
}

// AddVerdicts precedes ConfirmTransfers. issued has this process's verdict, or none, for each of Output.VerifyParts.
func (f *Forwarder) AddVerdicts(issued []chain.Verdict) {
	for index, verdict := range issued {
		if batch := f.batches.verifying.batches[index]; verdict != (chain.Verdict{}) && len(batch.Verdicts) < chain.MaxBatchVerdicts {
			batch.Verdicts = append(slices.Clip(batch.Verdicts), verdict)
		}
	}
}

// confirmBatches makes the batches that were being verified ready. invalidIndexes index their concatenation. One with
// an invalid signature loses that transfer, and its verdicts.
func (f *Forwarder) confirmBatches(invalidIndexes []int) {
	q, offset := &f.batches, 0
	var lacking []*queuedBatch
	for _, batch := range q.verifying.batches {
		first, _ := slices.BinarySearch(invalidIndexes, offset)
		end, _ := slices.BinarySearch(invalidIndexes, offset+len(batch.Transfers))
		batchOffset := offset
		offset += len(batch.Transfers)
		for _, index := range slices.Backward(invalidIndexes[first:end]) {
			batch.Batch = chain.Batch{Transfers: slices.Delete(slices.Clone(batch.Transfers), index-batchOffset, index-batchOffset+1)}
		}
		switch {
		case len(batch.Transfers) == 0:
		case batch.mayWait && lacksVerdicts(batch.Batch):
			lacking = append(lacking, batch)
		default:
			q.ready[getAgeClass(f.step.Now-batch.bornAt)].push(batch)
		}
	}
	q.verifying = batchList{}
	f.regatherVerdicts(lacking)
}

// refreshBatches makes exactly those verified batches ready of which a child of parent could hold a transfer.
// A batch that no block holds costs one look-up.
func (f *Forwarder) refreshBatches(parent *consensus.Node) {
	q, preferred, rootHeight := &f.batches, f.chain.ListPreferred(), f.chain.GetRoot().Height
	var candidates []*queuedBatch
	q.included = slices.DeleteFunc(q.included, func(included includedBatches) bool {
		if included.height <= rootHeight {
			return false // commitBatches knows which block was accepted.
		}
		index := int(included.height - rootHeight - 1)
		isAncestor := included.height <= parent.Height && index < len(preferred) && preferred[index].ID == included.blockID
		if !isAncestor {
			candidates = append(candidates, included.batches...)
		}
		return !isAncestor
	})
	candidates, q.ready = slices.Concat(candidates, q.ready[overdueClass].batches, q.ready[recentClass].batches), [classCount]batchList{}
	if f.isSoleProposer() { // After a takeover the oldest batches arrive last.
		slices.SortStableFunc(candidates, func(a, b *queuedBatch) int { return cmp.Compare(a.bornAt, b.bornAt) })
	}
	var used []*queuedBatch
	for _, batch := range candidates {
		if f.needsBlock(parent, batch) {
			q.ready[getAgeClass(f.step.Now-batch.bornAt)].push(batch)
		} else {
			used = append(used, batch)
		}
	}
	if len(used) > 0 && parent.Height > rootHeight {
		q.included = append(q.included, includedBatches{parent.ID, parent.Height, used})
	}
}

// needsBlock reports whether a descendant of parent could hold a transfer of batch.
func (f *Forwarder) needsBlock(parent *consensus.Node, batch *queuedBatch) bool {
	return slices.ContainsFunc(batch.Transfers, func(transfer chain.Transfer) bool {
		state := f.getTransferState(parent, &transfer)
		return state == ledger.NonceUnused || state == ledger.NonceWaiting
	})
}

// commitBatches forgets the batches of an accepted block, and makes those of its rivals ready again.
func (q *batchQueue) commitBatches(accepted *consensus.Node) {
	q.included = slices.DeleteFunc(q.included, func(included includedBatches) bool {
		if included.height <= accepted.Height && included.blockID != accepted.ID {
			for _, batch := range included.batches {
				q.ready[recentClass].push(batch) // refreshBatches corrects the class.
			}
		}
		return included.height <= accepted.Height
	})
}

// dropOldBatches drops the old and the decided batches of a node that is no proposer. Their collectors still hold them.
func (f *Forwarder) dropOldBatches() {
	q := &f.batches
	if f.needsBatches() {
		return
	}
	for class := range classCount {
		for _, list := range [...]*batchList{&q.unverified[class], &q.ready[class]} {
			for len(list.batches) > 0 && (f.step.Now-list.batches[0].addedAt > mempool.OverdueAge || !f.needsBlock(f.chain.GetRoot(), list.batches[0])) {
				list.pop()
			}
		}
	}
}

// detourBatch takes a batch that has reached a backup or a former proposer. The node passes it on, and keeps it whole in
// case it proposes next. So its collector need not send it again, unless the node refuses it.
func (f *Forwarder) detourBatch(batch *message.Transfers) message.Ack {
	ack := f.admitBatch(batch, false)
	if batch.Stamp == 0 || len(ack.Refused) > 0 {
		return ack
	}
	if f.sendCopies(*batch, f.proposers, 0); f.step.Now >= f.batches.relaysUntil {
		// One transfer gives the backup the work for which it expects a block.
		f.admitTransfers(&message.Transfers{Transfers: batch.Transfers[:1], Ages: batch.Ages[:1]}, false)
	}
	return ack
}

// relayBatches passes the recent batches to the successor that this node's block has named. The collectors send
// them again too, but only once that block has reached them.
func (f *Forwarder) relayBatches() {
	q := &f.batches
	if f.isProposer() || f.chain.GetTip().GetHeader().Proposer != f.step.Self.ID || f.step.Parameters.Proposers > 1 || f.step.Now < q.relaysUntil {
		return
	}
	q.relaysUntil = f.step.Now + mempool.OverdueAge/2
	for _, batch := range slices.Concat(q.ready[recentClass].batches, q.verifying.batches, q.unverified[recentClass].batches) {
		f.sendCopies(f.buildCopy(batch), f.proposers, 0)
	}
}

func (f *Forwarder) buildCopy(batch *queuedBatch) message.Transfers {
	ages := slices.Repeat([]time.Duration{f.step.Now - batch.bornAt}, len(batch.Transfers))
	return message.Transfers{IsBatch: true, Transfers: batch.Transfers, Ages: ages, Verdicts: batch.Verdicts}
}
