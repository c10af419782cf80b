package reconcile

import (
	"cmp"
	"context"
	"math"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// replayKey identifies one replay within a results file, which may be a concatenation. It is zero
// for a file without the columns start_height and scheduled_rows.
type replayKey struct{ startHeight, scheduledRowCount uint64 }

// replayState summarizes the rows of one replay.
type replayState struct {
	replayKey
	path     string
	rowCount uint64
	// mayLackRows is set if the replay is missing evidence.
	mayLackRows bool
	// firstPayment is that of the first line. With startHeight, it identifies the runs of one manifest.
	firstPayment chain.Payment
	// openings has each account's balance before the replay.
	openings map[uint32]uint64
	// hasNewRows is true if a row is expected to use its nonce. firstDecisionHeight is the lowest
	// known height of such a row, or 0.
	hasNewRows                            bool
	firstDecisionHeight, lastAnswerHeight uint64
	// startPosition names the chain of the file's heights. movedHeight, unless it is 0, is the
	// first height on the current chain, which is another.
	startPosition client.Position
	movedHeight   uint64
}

func (s *replayState) addRow(row results.Row) {
	if s.rowCount++; s.rowCount == 1 {
		s.firstPayment = row.Payment
	}
	s.startPosition = cmp.Or(s.startPosition, row.StartPosition)
	s.lastAnswerHeight = max(s.lastAnswerHeight, row.Height)
	s.openings[row.From], s.openings[row.To] = row.Expected.FromOpening, row.Expected.ToOpening
	if row.Expected.Outcome != results.ExpectUsedNonce {
		s.hasNewRows = true
		s.recordDecision(row.Height)
	}
}

// hasSameManifest reports whether one of the two runs resumed the other.
func (s *replayState) hasSameManifest(other *replayState) bool {
	isDrawn := s.firstPayment.Reference != 0 // A resume on a replaced chain has another start height.
	return s.firstPayment == other.firstPayment && (isDrawn || s.startHeight == other.startHeight)
}

// locateReplay sets the movedHeight of replay, if its file has the heights of a replaced chain.
func (r *reconciler) locateReplay(ctx context.Context, ledger *ledgerclient.Client, replay *replayState) error {
	verdict, err := ledger.CheckPosition(ctx, replay.startPosition)
	if err != nil || verdict == ancestry.Ancestor {
		return err
	}
	ledger.ReportProgress("%s may be from before a restore or a recovery; searching the chain for its rows", replay.path)
	var keys []chain.NonceKey
	err = results.ScanFile(replay.path, func(row results.Row) error {
		if (replayKey{row.StartHeight, row.ScheduledRowCount}) == replay.replayKey && row.Expected.Outcome != results.ExpectUsedNonce {
			keys = append(keys, row.NonceKey())
		}
		return nil
	})
	if err != nil {
		return err
	}
	var first ledgerclient.FirstUse
	err = ledger.LookUpNonces(ctx, slices.Values(keys), func(use ledgerclient.NonceUse) {
		_, isRow := r.payments[use.Payment]
		first.AddUse(use, isRow)
	})
	if height := cmp.Or(first.Height, ledger.GetPosition().Height+1); verdict == ancestry.Fork || height < replay.getFirstHeight() {
		replay.movedHeight = height
	}
	return err
}

func (s *replayState) recordDecision(height uint64) {
	if height > 0 {
		s.firstDecisionHeight = min(cmp.Or(s.firstDecisionHeight, height), height)
	}
}

// getFirstHeight returns the first height that the replay can have affected, or math.MaxUint64 if none is known.
func (s *replayState) getFirstHeight() uint64 {
	if s.movedHeight > 0 {
		return s.movedHeight
	} else if s.scheduledRowCount > 0 {
		return s.startHeight + 1
	}
	return cmp.Or(s.firstDecisionHeight, math.MaxUint64)
}

// getScanHeight returns the height from which the blocks must be read.
func (s *replayState) getScanHeight() uint64 {
	switch height := s.getFirstHeight(); {
	case height != math.MaxUint64:
		return height
	case s.hasNewRows:
		return 1 // Without an answer, nothing bounds the heights at which the rows were decided.
	}
	return s.lastAnswerHeight + 1
}
