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

// releaseRegathered makes the batches ready whose wait for verdicts is over.
func (f *Forwarder) releaseRegathered() {
	q := &f.batches
	q.regathering = slices.DeleteFunc(q.regathering, func(batch regatheredBatch) bool {
		verdicts, isDone := batch.gathering.Poll()
		if isDone {
			batch.Verdicts = verdicts
			q.ready[getAgeClass(f.step.Now-batch.bornAt)].push(batch.queuedBatch)
		}
		return isDone
	})
}
