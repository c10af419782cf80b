package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
)

const (
	// backfillInterval is the pause between checks for a gap. It doubles after each failure.
	backfillInterval    = time.Second
	maxBackfillInterval = 30 * time.Second
)

// backfillWorker decides when the history's gaps are filled.
type backfillWorker struct {
	backfiller *statesync.Backfiller
	depth      uint64
	isArchive  func() bool
	timer      coarseTimer
	health     *healthMonitor
	logger     *slog.Logger
}

// run fills the history's gaps while the node is serving, so that it delays no catch-up.
func (w *backfillWorker) run(ctx context.Context) error {
	for interval := backfillInterval; ctx.Err() == nil; {
		w.timer.Sleep(ctx, interval)
		if !client.IsServing(string(w.health.getReport().health)) || w.health.isDiskLow() {
			continue
		}
		switch err := w.backfiller.FillGaps(ctx, w.depth, w.isArchive()); {
		case err == nil || ctx.Err() != nil:
			interval = backfillInterval
		case errors.Is(err, store.ErrSyncFailed):
			return err
		default:
			if interval < maxBackfillInterval {
				w.logger.Info("backfill paused", "error", err)
			}
			interval = min(2*interval, maxBackfillInterval)
		}
	}
	return nil
}
