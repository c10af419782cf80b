package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/load/results"
)

// A row that was never executed leaves its nonce unused, and a later replay can give that nonce to
// an equal payment. Without references, the two rows then have one ID, but are two payments.

// replayRow is a row with the replay that wrote it.
type replayRow struct {
	results.Row
	replay *replayState
}

func compareReplayOrder(a, b replayRow) int {
	return cmp.Or(cmp.Compare(a.StartHeight, b.StartHeight), cmp.Compare(a.SentUnixMilli, b.SentUnixMilli), cmp.Compare(a.Index, b.Index))
}

// resolveReusedPayments assigns each of r.reusedPayments to one row, and reports the other payments with its ID as absent.
func (r *reconciler) resolveReusedPayments(paths []string) error {
	if len(r.reusedPayments) == 0 {
		return nil
	}
	for _, path := range paths {
		err := results.ScanFile(path, func(row results.Row) error {
			rows, isReused := r.reusedPayments[row.Payment]
			// A row that equals an earlier one comes from a copy of the same file.
			if !isReused || row.Expected.Outcome == results.ExpectUsedNonce || slices.ContainsFunc(rows, func(other replayRow) bool { return other.Row == row }) {
				return nil
			}
			index := slices.IndexFunc(r.replays, func(replay *replayState) bool {
				return replay.path == path && replay.replayKey == replayKey{row.StartHeight, row.ScheduledRowCount}
			})
			if index < 0 {
				return fmt.Errorf("row %d changed while the file was read", row.Index)
			}
			r.reusedPayments[row.Payment] = append(rows, replayRow{row, r.replays[index]})
			return nil
		})
		if err != nil {
			return err
		}
	}
	groups := slices.DeleteFunc(slices.Collect(maps.Values(r.reusedPayments)), func(rows []replayRow) bool { return len(rows) < 2 })
	for _, rows := range groups {
		slices.SortStableFunc(rows, compareReplayOrder)
	}
	slices.SortFunc(groups, func(a, b []replayRow) int { return compareReplayOrder(a[0], b[0]) })
	var ambiguities []string
	for _, rows := range groups {
		ambiguities = append(ambiguities, r.resolveReusedPayment(rows)...)
	}
	if len(ambiguities) > 0 {
		r.report.MissingEvidence = append(r.report.MissingEvidence, fmt.Sprintf(
			"%d rows have the ID of an earlier replay's unexecuted row, and without the column nonce_source each may be its retry or another payment; the first is %s",
			len(ambiguities), ambiguities[0]))
	}
	return nil
}

// resolveReusedPayment takes the rows of one ID in the order of their replays. It returns those that it cannot classify.
func (r *reconciler) resolveReusedPayment(rows []replayRow) (ambiguities []string) {
	owner := rows[0]
	r.addBalanceChange(owner.Payment, r.payments[owner.Payment].expected, -1)
	r.addBalanceChange(owner.Payment, owner.Expected.Outcome, 1)
	for _, row := range rows[1:] {
		switch source := row.Expected.NonceSource; {
		case row.Reference != 0: // Only a run that resumes another repeats its reference.
		case source == results.NonceFromReplay || source == "" && row.PaymentID != owner.PaymentID:
			r.report.addDifference(Difference{
				Kind: KindOutcome, File: owner.replay.path, Row: new(owner.Index), ID: owner.ID, Labels: owner.Labels, Account: owner.From,
				Expected: string(owner.Expected.Outcome), Actual: outcomeAbsent,
			})
			owner = row
			r.addBalanceChange(row.Payment, row.Expected.Outcome, 1)
		case source == "":
			ambiguities = append(ambiguities, fmt.Sprintf("%s row %d", row.replay.path, row.Index))
		}
	}
	r.payments[owner.Payment] = paymentState{expected: owner.Expected.Outcome, replay: owner.replay}
	return ambiguities
}
