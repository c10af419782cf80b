package reconcile

import (
	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// Release 4 expected a row to be a repeat if any earlier transfer had used its kept nonce. Unless that transfer is
// a row of the same file, the row was never paid.

func isExpectedConflict(row results.Row) bool {
	return row.Expected.Outcome == results.ExpectUsedNonce && row.Reason == client.ReasonNonceConflict
}

// expectUnpaidRows expects the first row of each of nonces to be accepted, if isExpectedConflict holds for all rows with that nonce. It changes nonces.
func (r *reconciler) expectUnpaidRows(path string, nonces map[chain.NonceKey]bool, replays map[replayKey]*replayState) error {
	if len(nonces) == 0 {
		return nil
	}
	firstRows := map[chain.NonceKey]results.Row{}
	err := results.ScanFile(path, func(row results.Row) error {
		if _, exists := firstRows[row.NonceKey()]; !isExpectedConflict(row) {
			delete(nonces, row.NonceKey())
		} else if !exists {
			firstRows[row.NonceKey()] = row
		}
		return nil
	})
	for key := range nonces {
		if row := firstRows[key]; err == nil && r.payments[row.Payment].expected == results.ExpectUsedNonce {
			r.payments[row.Payment] = paymentState{expected: results.ExpectAccepted, replay: replays[replayKey{row.StartHeight, row.ScheduledRowCount}], isUnpaid: true}
			r.addBalanceChange(row.Payment, results.ExpectAccepted, 1)
		}
	}
	return err
}
