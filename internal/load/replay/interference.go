package replay

import (
	"context"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// A generated load predicts each answer, which assumes that nobody else uses its accounts. A lease
// binds only snownet's own loads, so an unexpected answer is wrong only if the chain has no other
// client's transfer that explains it.

// interferenceTimeout bounds the search of the chain. What it has not explained by then is wrong.
const interferenceTimeout = time.Minute

// suspicion is the unexpected answers to the rows of one sender.
type suspicion struct {
	count uint64
	// first is the first such row, and message describes its answer.
	first   *trackedRow
	message string
}

// recordUnexpected records an answer that is wrong unless another client used the row's accounts.
func (t *tracker) recordUnexpected(row *trackedRow, message string) {
	if t.suspicions[row.From] == nil {
		t.suspicions[row.From] = &suspicion{first: row, message: message}
	}
	t.suspicions[row.From].count++
}

// explainSuspicions removes the suspicions that another client's transfer in block explains, and
// returns the number of their answers.
func (t *tracker) explainSuspicions(block client.Block, load *generatedLoad) (count uint64) {
	for _, transfer := range block.Transfers {
		payment := chain.Payment(transfer.Payment)
		if transfer.Reason == client.ReasonNonceConflict || load.hasPlannedNonce(payment.NonceKey()) && !t.foreignWinners[chain.Payment(transfer.GetSignedPayment())] {
			continue
		}
		for _, account := range []uint32{payment.From, payment.To} {
			// A credit matters only to an overdraft, which it can make affordable.
			if found := t.suspicions[account]; found != nil && (account == payment.From || found.first.Kind == results.KindOverdraft) {
				count += found.count
				delete(t.suspicions, account)
			}
		}
	}
	return count
}

// convertSuspicions counts the remaining suspicions as violations.
func (t *tracker) convertSuspicions() {
	for _, account := range slices.Sorted(maps.Keys(t.suspicions)) {
		found := t.suspicions[account]
		t.recordViolation(found.first, "%s", found.message)
		t.summary.ViolationCount += found.count - 1
	}
	clear(t.suspicions)
}

// resolveSuspicions searches the blocks of the run for other clients' transfers.
func (r *run) resolveSuspicions(ctx context.Context) {
	t := r.tracker
	if len(t.suspicions) == 0 {
		return
	}
	defer t.convertSuspicions()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interferenceTimeout)
	defer cancel()
	r.options.ReportProgress("searching blocks %d to %d for the cause of unexpected answers", t.startHeight+1, t.answeredHeight)
	for block, err := range r.ledger.StreamBlocks(ctx, t.startHeight+1, t.answeredHeight) {
		if err != nil {
			r.addWarning("another client may have caused the unexpected answers, but the chain could not be searched: %v", err)
		} else if t.summary.Interfered += t.explainSuspicions(block, r.load.(*generatedLoad)); len(t.suspicions) == 0 {
			break
		}
	}
	if t.summary.Interfered > 0 {
		r.addWarning("%d answers differ from the plan, because another client used the load's accounts; reserve its accounts with `snownet up --client-accounts`",
			t.summary.Interfered)
	}
}
