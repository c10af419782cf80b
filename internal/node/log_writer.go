package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// maxUnpublishedBlocks bounds the executed blocks that wait for the history. Past it the log
	// writer waits, so the engine executes nothing more.
	maxUnpublishedBlocks = 64
	// diskFullRetryInterval is the pause between writes to a full disk.
	diskFullRetryInterval = 200 * time.Millisecond
)

// logBatch is the records of one engine step.
type logBatch struct {
	records []chain.Record
	number  uint64
}

func newLogBatch(output *engine.Output) logBatch {
	return logBatch{slices.Clone(output.Records), output.Batch}
}

// logWriter stores the engine's records.
type logWriter struct {
	queue     *workQueue[logBatch]
	storage   *store.Store
	write     *requiredWrite
	runner    *engineRunner
	published *publishedHead
	metrics   *metricSet
}

// run commits everything that was queued during the previous commit, and then syncs the log's end.
// Nothing else calls ConfirmSynced, so this is the only path to an acknowledgement.
func (w *logWriter) run(ctx context.Context) error {
	for {
		batches := w.queue.waitForItems(ctx)
		if batches == nil {
			return nil
		}
		var records []chain.Record
		for _, batch := range batches {
			records = append(records, batch.records...)
		}
		startedAt := time.Now()
		if err := w.write.run(ctx, func() error { return w.storage.Log.Commit(records) }); err != nil {
			return fmt.Errorf("commit %d records to the log: %w", len(records), err)
		}
		if err := w.write.run(ctx, w.storage.Log.SyncLogEnd); err != nil {
			return fmt.Errorf("store the end of the log: %w", err)
		}
		w.metrics.logCommitSeconds.Observe(time.Since(startedAt).Seconds())
		w.runner.tracer.noteSynced(records)

		var height uint64
		w.runner.step(func(e *engine.Engine, now time.Duration) {
			e.ConfirmSynced(now, batches[len(batches)-1].number)
			height = e.GetState().Height
		})
		if err := w.published.waitForHeight(ctx, height-min(height, maxUnpublishedBlocks)); err != nil {
			return err
		}
	}
}

// storeUnverifiedFlag keeps Log.IsUnverified equal to the engine's verdict, so that a restart ends no doubt about the disk.
func (w *logWriter) storeUnverifiedFlag(ctx context.Context) error {
	for isStored := w.storage.Log.IsUnverified(); w.runner.network.Sleep(ctx, superviseInterval); {
		var isUnverified bool
		w.runner.inspect(func(e *engine.Engine, _ time.Duration) { isUnverified = e.IsDiskUnverified() })
		if isUnverified == isStored {
			continue
		}
		if err := w.storage.Log.SetUnverified(isUnverified); err == nil {
			isStored = isUnverified
		} else if !storage.IsDiskFull(err) {
			return fmt.Errorf("store whether the log is unverified: %w", err)
		}
	}
	return nil
}

// requiredWrite runs the writes of one worker that the node cannot go on without, and shows the
// health check how they fare.
type requiredWrite struct {
	startedAt  atomic.Pointer[time.Time] // nil between writes
	isDiskFull atomic.Bool
}

// run calls write, and repeats it for as long as the disk is full. Any other error, such as a failed
// fsync, is returned and stops the node.
func (w *requiredWrite) run(ctx context.Context, write func() error) error {
	w.startedAt.Store(new(time.Now()))
	defer w.startedAt.Store(nil)
	defer w.isDiskFull.Store(false)
	for {
		if err := write(); !storage.IsDiskFull(err) {
			return err
		}
		w.isDiskFull.Store(true)
		if !clock.Sleep(ctx, diskFullRetryInterval) {
			return ctx.Err()
		}
	}
}

// getDuration returns how long the current write has taken, or 0 if there is none.
func (w *requiredWrite) getDuration() time.Duration {
	if startedAt := w.startedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}
