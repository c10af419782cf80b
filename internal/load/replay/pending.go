package replay

import (
	"cmp"
	"context"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// maxAnsweredPending bounds, roughly, the answered transfers that the lease still lists as
// pending. The next command checks each if this one is killed.
const maxAnsweredPending = 1 << 14

// pendingRewrite removes the answered rows from the lease. It runs beside the planning, since it syncs a
// file and takes seconds for a large backlog, and rows that are planned late count as the network's latency.
type pendingRewrite struct {
	// prepared receives the result of Lease.PreparePending. It is nil while no rewrite runs.
	prepared      chan error
	preparedCount int
	// added has the payments that the lease has got since the rewrite began.
	added []chain.Payment
}

func (r *run) addPending(payments []chain.Payment) error {
	if r.rewrite.prepared != nil {
		r.rewrite.added = append(r.rewrite.added, payments...)
	}
	return r.lease.AddPending(payments)
}

func (r *run) isRewriteDue() bool {
	return r.rewrite.prepared == nil && r.lease.GetPendingCount() > 2*r.tracker.unanswered.count+cmp.Or(r.options.maxAnsweredPendingOverride, maxAnsweredPending)
}

// startRewrite must be followed by finishRewrite with the result in r.rewrite.prepared.
func (r *run) startRewrite(ctx context.Context) {
	payments := slices.Clone(r.tracker.undecided)
	rows := slices.DeleteFunc(r.tracker.unanswered.listRows(), func(row *trackedRow) bool { return row.link == nil }) // A held row has not been signed.
	prepared := make(chan error, 1)
	r.rewrite = pendingRewrite{prepared: prepared, preparedCount: len(payments) + len(rows)}
	go func() { // It reads only the fields of a row that never change.
		for _, row := range rows {
			payments = append(payments, row.Payment)
		}
		err := r.ledger.SavePosition(ctx)
		if err == nil {
			err = r.lease.PreparePending(payments)
		}
		prepared <- err
	}()
}

func (r *run) finishRewrite(prepareErr error) error {
	rewrite := r.rewrite
	if r.rewrite = (pendingRewrite{}); prepareErr != nil {
		return prepareErr
	}
	return r.lease.CommitPending(rewrite.preparedCount, rewrite.added)
}

// recordPending makes the lease list only the unanswered rows. No rewrite may be running.
func (r *run) recordPending(ctx context.Context) error {
	r.startRewrite(ctx)
	return r.finishRewrite(<-r.rewrite.prepared)
}
