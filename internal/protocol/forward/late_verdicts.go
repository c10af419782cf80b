package forward

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/verification"
)

// A batch reaches the proposer without its verdicts if its collector or that one's verifiers are slow, or if the load
// has just risen. In a block it would cost every validator its signatures. So the proposer, which has verified
// it, gathers verdicts itself, on few and large batches.

// regatheredBatch is a verified batch of the proposer's own making that waits for its verdicts.
type regatheredBatch struct {
	*queuedBatch
	gathering *verification.Gathering
}

func lacksVerdicts(batch chain.Batch) bool { return len(batch.Verdicts) < verdict.RequiredMachines }

func (q *batchQueue) countRegathering() (count int) {
	for _, batch := range q.regathering {
		count += len(batch.Transfers)
	}
	return count
}

// regatherVerdicts merges consecutive verified batches of one class, and begins to gather verdicts on the results.
func (f *Forwarder) regatherVerdicts(batches []*queuedBatch) {
	for len(batches) > 0 {
		first := batches[0]
		merged := &queuedBatch{Batch: chain.Batch{Transfers: slices.Clip(first.Transfers)}, bornAt: first.bornAt, addedAt: first.addedAt}
		for batches = batches[1:]; len(batches) > 0; batches = batches[1:] {
			next := batches[0]
			if len(merged.Transfers)+len(next.Transfers) > message.TransfersPerMessage || getAgeClass(f.step.Now-next.bornAt) != getAgeClass(f.step.Now-first.bornAt) {
				break
			}
			merged.Transfers, merged.bornAt = append(merged.Transfers, next.Transfers...), max(merged.bornAt, next.bornAt)
		}
		f.batches.regathering = append(f.batches.regathering, regatheredBatch{merged, f.verifier.StartGathering(merged.Transfers)})
	}
}

// releaseRegathered makes the batches ready whose wait for verdicts is over. One that still lacks some also waits for the
// plain allowance, and meanwhile takes up the proposer's room.
func (f *Forwarder) releaseRegathered() {
	q := &f.batches
	q.regathering = slices.DeleteFunc(q.regathering, func(batch regatheredBatch) bool {
		verdicts, isDone := batch.gathering.Poll()
		if !isDone {
			return false
		}
		if batch.Verdicts = verdicts; lacksVerdicts(batch.Batch) {
			if allowance, _ := f.verifier.GetPlainAllowance(); allowance < len(batch.Transfers) {
				f.step.WakeAt(f.step.Now + f.step.Timing.CollectorInterval)
				return false
			}
			f.verifier.SpendPlainAllowance(len(batch.Transfers))
		}
		q.ready[getAgeClass(f.step.Now-batch.bornAt)].push(batch.queuedBatch)
		return true
	})
}

// queueOwnBatch takes a batch that this node has sealed, and has already tried to get verdicts for.
func (f *Forwarder) queueOwnBatch(batch *queuedBatch, class ageClass) {
	if _, isLimited := f.verifier.GetPlainAllowance(); isLimited && lacksVerdicts(batch.Batch) {
		f.batches.regathering = append(f.batches.regathering, regatheredBatch{queuedBatch: batch})
	} else {
		f.batches.ready[class].push(batch)
	}
}

// getLooseLimit returns how many transfers the next block may take from the pool. A sole proposer whose allowance is
// limited takes none unless some account needs that, since it seals the others into batches.
func (f *Forwarder) getLooseLimit() int {
	allowance, isLimited := f.verifier.GetPlainAllowance()
	if isLimited && f.isSoleProposer() && !f.chain.GetState().Ledger.IsAnyNearGapLimit() {
		return 0
	}
	return allowance
}

// countPlainTransfers returns how many transfers of block have no verdicts, beyond those of the selected batches that lacked them.
func countPlainTransfers(block *chain.Block, selected []chain.Batch) int {
	count := len(block.Transfers)
	for _, part := range block.Parts {
		if len(part.Verdicts) >= verdict.RequiredMachines {
			count -= part.Count
		}
	}
	for _, batch := range selected {
		if lacksVerdicts(batch) {
			count -= len(batch.Transfers)
		}
	}
	return max(count, 0)
}
