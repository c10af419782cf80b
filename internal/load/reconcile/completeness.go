package reconcile

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
)

// checkCountedFiles reports each replay that has fewer rows than it scheduled, unless a run that resumed it has all.
func (r *reconciler) checkCountedFiles() {
	for _, replay := range r.replays {
		if !slices.ContainsFunc(r.replays, func(other *replayState) bool {
			return other.hasSameManifest(replay) && other.rowCount >= max(other.scheduledRowCount, replay.scheduledRowCount)
		}) {
			replay.mayLackRows = true
			r.report.MissingEvidence = append(r.report.MissingEvidence,
				fmt.Sprintf("%s has only %d of its trace's %d rows: the replay was interrupted, or the file was cut off", replay.path, replay.rowCount, replay.scheduledRowCount))
		}
	}
}

// checkUncountedFiles compares each of r.uncountedPaths with the trace at the same index of tracePaths.
func (r *reconciler) checkUncountedFiles(ctx context.Context, tracePaths []string, accountCount int) error {
	if len(tracePaths) > 0 && len(tracePaths) != len(r.uncountedPaths) {
		return fmt.Errorf("got %d --trace, expected %d: one for each results file without the column scheduled_rows, in their order", len(tracePaths), len(r.uncountedPaths))
	}
	for index, path := range r.uncountedPaths {
		mismatch := "has no column scheduled_rows, so it may lack rows of its trace; pass that trace with --trace"
		if len(tracePaths) > 0 {
			var err error
			if mismatch, err = describeTraceMismatch(ctx, path, tracePaths[index], accountCount); err != nil {
				return err
			}
		}
		if mismatch != "" {
			r.report.MissingEvidence = append(r.report.MissingEvidence, path+" "+mismatch)
			for _, replay := range r.replays {
				replay.mayLackRows = replay.mayLackRows || replay.path == path
			}
		}
	}
	return nil
}

// describeTraceMismatch returns "" if the results file has each row of the trace once, and otherwise
// only injected double-spends.
func describeTraceMismatch(ctx context.Context, resultsPath, tracePath string, accountCount int) (string, error) {
	source, err := trace.Open(ctx, tracePath, accountCount, nil)
	if err != nil {
		return "", err
	}
	unmatched, rowCount := map[uint64]chain.Payment{}, 0
	err = results.ScanFile(resultsPath, func(row results.Row) error {
		unmatched[row.Index], rowCount = row.Payment, rowCount+1
		return nil
	})
	if err != nil {
		return "", err
	} else if rowCount > len(unmatched) {
		return "repeats a row number; pass each replay's results as a file of its own", nil
	}
	isNonceUsed := map[chain.NonceKey]bool{}
	for row, err := range source.ReadRows(ctx) {
		if err != nil {
			return "", err
		}
		// A replay assigns its own nonces.
		if payment, exists := unmatched[row.Index]; exists && payment.From == row.From && payment.To == row.To && payment.Amount == row.Amount {
			isNonceUsed[payment.NonceKey()] = true
			delete(unmatched, row.Index)
		}
	}
	if matchCount := uint64(rowCount - len(unmatched)); matchCount < source.RowCount {
		return fmt.Sprintf("has only %d of the %d rows of %s", matchCount, source.RowCount, tracePath), nil
	}
	for _, payment := range unmatched {
		if !isNonceUsed[payment.NonceKey()] {
			return "has rows that are not in " + tracePath, nil
		}
	}
	return "", nil
}
