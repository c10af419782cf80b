package node

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/migrate"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

const (
	// backfillInterval is the pause between checks for a gap. It doubles after each failure.
	backfillInterval    = time.Second
	maxBackfillInterval = 30 * time.Second
	// uncheckedReadTimeout is how long a read waits for the check of a stored outcome before it asks peers.
	uncheckedReadTimeout = time.Second
)

// backfillWorker decides when the history's outcomes are checked, and when its gaps are filled.
type backfillWorker struct {
	backfiller        *statesync.Backfiller
	history           *history.History
	states            migrate.StateSource
	depth             uint64
	isArchive         func() bool
	canBackfill       func() bool
	endFirstCheck     func()
	hasReadQuarantine *atomic.Bool
	timer             coarseTimer
	health            *healthMonitor
	logger            *slog.Logger
}

// run works only while the node is serving, so that it delays no catch-up. By then the chain has reached
// version 2, or has no block yet.
func (w *backfillWorker) run(ctx context.Context) error {
	for !w.health.getReport().servesReads {
		if !w.timer.Sleep(ctx, superviseInterval) {
			return nil
		}
	}
	delay, needsCheck := backfillInterval, true
	for ctx.Err() == nil {
		var checkErr error
		if needsCheck && len(w.history.ListUncheckedRanges()) > 0 {
			checkErr = w.checkOutcomes(ctx)
			needsCheck = checkErr != nil
		}
		w.endFirstCheck()
		w.waitForWork(ctx, delay)
		head := w.history.GetNewestRange().Last
		stored := w.listRangesUpTo(head)
		err := errors.Join(checkErr, w.fillGaps(ctx))
		needsCheck = needsCheck || len(interval.Subtract(w.listRangesUpTo(head), stored)) > 0
		switch {
		case err == nil || ctx.Err() != nil:
			delay = backfillInterval
		case errors.Is(err, storage.ErrSyncFailed):
			return err
		default:
			if delay < maxBackfillInterval {
				w.logger.Info("backfill paused", "error", err)
			}
			delay = min(2*delay, maxBackfillInterval)
		}
	}
	return nil
}

func (w *backfillWorker) listRangesUpTo(height uint64) []interval.Range {
	return interval.Intersect(w.history.ListRanges(), []interval.Range{{First: 0, Last: height}})
}

// waitForWork sleeps for delay, or until the first multiple of backfillInterval at which a peer waits for a copy.
func (w *backfillWorker) waitForWork(ctx context.Context, delay time.Duration) {
	for range delay / backfillInterval {
		if !w.timer.Sleep(ctx, backfillInterval) || w.backfiller.HasCopyRequests() {
			return
		}
	}
}

func (w *backfillWorker) fillGaps(ctx context.Context) error {
	if !w.canBackfill() {
		w.hasReadQuarantine.Store(false)
		return nil
	}
	err := errors.Join(w.backfiller.CopyRequestedBlocks(ctx, w.canBackfill), w.backfiller.FillGaps(ctx, w.isArchive()))
	isExhausted, quarantineErr := w.history.BackfillFromQuarantine(func() bool { return ctx.Err() == nil && w.canBackfill() })
	w.hasReadQuarantine.Store(isExhausted)
	return errors.Join(err, quarantineErr)
}

func (n *Node) canBackfill() bool {
	return !n.config.DisableBackfill && client.IsServing(string(n.health.getReport().health)) && !n.health.isFreeSpaceBelow(n.getMinBackfillBytes(false))
}

// getMinBackfillBytes returns the free space that a backfill leaves. isArchived says that another archive
// node has the blocks, so that this copy lets no peer prune.
func (n *Node) getMinBackfillBytes(isArchived bool) int64 {
	if n.isArchive() && !isArchived {
		return minArchiveBackfillBytes
	}
	return lowDiskBytes
}

// hasBackfillSpace measures the disk anew, since backfills can use up the margin within one diskUsageInterval.
func (n *Node) hasBackfillSpace(isArchived bool) bool {
	freeBytes, err := n.storage.GetFreeBytes()
	return err != nil || freeBytes >= n.getMinBackfillBytes(isArchived)
}

// checkOutcomes uses half of the time, in slices that do not delay a vote.
func (w *backfillWorker) checkOutcomes(ctx context.Context) error {
	const sliceTime = 5 * time.Millisecond
	startedAt, resumedAt := time.Now(), time.Now()
	unproven, err := migrate.Prover{States: w.states, History: w.history, Depth: w.depth, Yield: func() {
		if time.Since(resumedAt) >= sliceTime {
			clock.Sleep(ctx, sliceTime)
			resumedAt = time.Now()
		}
	}}.ProveOutcomes(ctx)
	if err == nil {
		w.logger.Info("checked the outcomes of version-1 blocks", "duration_ms", time.Since(startedAt).Milliseconds(), "unchecked_ranges", len(unproven))
	}
	return err
}

// listOutcomeWarnings reports the outcomes that the check has left unproven, unless they are discarded.
func (n *Node) listOutcomeWarnings(discarded []interval.Range) []string {
	select {
	case <-n.firstCheckDone:
		return (&migrate.Report{UnprovenRanges: interval.Subtract(n.storage.History.ListUncheckedRanges(), discarded)}).ListWarnings()
	default:
		return nil
	}
}

// readChecked calls read. After store.ErrUnchecked it waits briefly for the first check, and calls it again.
func readChecked[T any](ctx context.Context, firstCheckDone <-chan struct{}, read func() (T, error)) (T, error) {
	value, err := read()
	if !errors.Is(err, storage.ErrUnchecked) {
		return value, err
	}
	select {
	case <-firstCheckDone:
	case <-ctx.Done():
	case <-time.After(uncheckedReadTimeout):
	}
	return read()
}
