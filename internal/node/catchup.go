package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// The pause after a sync step that brought nothing doubles from minSyncBackoff to maxSyncBackoff,
	// or to maxStartBackoff while the node serves no reads.
	minSyncBackoff  = 100 * time.Millisecond
	maxStartBackoff = time.Second
	maxSyncBackoff  = 4 * time.Second
	// importTimeout bounds the wait for one batch of imported blocks to become durable.
	importTimeout = 30 * time.Second
	// backfillInterval is the pause between checks for a gap. It doubles after each failure.
	backfillInterval    = time.Second
	maxBackfillInterval = 30 * time.Second
)

// runCatchUp takes sync steps while the supervisor asks for them.
func (d *driver) runCatchUp(ctx context.Context) error {
	backoff, step := minSyncBackoff, statesync.NoStep
	for {
		var status engine.Status
		waitingSince := time.Now()
		select {
		case <-ctx.Done():
			return nil
		case status = <-d.syncWakeup:
		}
		if time.Since(waitingSince) > maxStartBackoff { // The previous catch-up has ended.
			backoff, step = minSyncBackoff, statesync.NoStep
		}
		var err error
		// In a stall every node gets here and no peer is ahead, so a cheap probe comes first.
		needsStep := step != statesync.NoStep || isBehindPeers(status) || isNewValidator(status)
		if !needsStep && d.runUntilBehind(ctx, func(ctx context.Context) { needsStep = d.syncer.ProbePeers(ctx, d.GetHead()) }) {
			backoff = minSyncBackoff
			continue
		}
		if needsStep {
			step, err = d.syncer.Sync(ctx, d)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, store.ErrSyncFailed):
			return err
		case err != nil:
			if d.syncError.Swap(&err) == nil || backoff >= maxStartBackoff {
				d.logger.Warn("sync step failed", "error", err)
			}
		default:
			d.syncError.Store(nil)
		}
		switch {
		case step == statesync.StoredSnapshot:
			return errRebuildEngine
		case errors.Is(err, statesync.ErrForked):
			d.reportFork(err)
		case step == statesync.ImportedBlocks:
			backoff = minSyncBackoff
		default:
			delay := backoff/2 + rand.N(backoff/2)
			if backoff = min(2*backoff, maxSyncBackoff); !status.ServesReads {
				backoff = min(backoff, maxStartBackoff)
			}
			if isBehindPeers(status) {
				clock.Sleep(ctx, delay)
			} else if d.runUntilBehind(ctx, func(ctx context.Context) { clock.Sleep(ctx, delay) }) {
				backoff = minSyncBackoff
			}
		}
	}
}

func isBehindPeers(status engine.Status) bool { return status.NetworkHeight > status.DecidedHeight }

// runUntilBehind calls wait, cancels its context if the engine hears of a height that it lacks, and
// reports whether that happened. Otherwise a node whose partition heals would first wait out the
// timeout of a probe across the partition, and then its back-off.
func (d *driver) runUntilBehind(ctx context.Context, wait func(context.Context)) (isBehind bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		wait(ctx)
	}()
	for {
		select {
		case <-done:
			return isBehind
		case status := <-d.syncWakeup:
			if isBehindPeers(status) {
				isBehind = true
				cancel()
			}
		}
	}
}

// GetHead implements statesync.Replica.
func (d *driver) GetHead() statesync.Head { return d.published.getHead().Head }

// ImportBlocks implements statesync.Replica.
func (d *driver) ImportBlocks(ctx context.Context, blocks []*chain.Block) (err error) {
	d.stepEngine(func(now time.Duration) { err = d.engine.ImportAccepted(now, blocks) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	return d.published.waitForHeight(ctx, blocks[len(blocks)-1].Height)
}

// checkSnapshot is the node's statesync.SnapshotCheck.
func (s *session) checkSnapshot(manifest store.Manifest, data []byte, carrier *chain.Header) error {
	state, err := execution.DecodeCommittedState(s.genesis, data, carrier)
	if err == nil && (state.Height != manifest.Height || state.BlockID != manifest.BlockID) {
		return fmt.Errorf("the manifest names block %d (%s), but the state is that of block %d (%s)", manifest.Height, manifest.BlockID, state.Height, state.BlockID)
	}
	return err
}

// importSnapshotFile stores Config.SnapshotFile, if the node has no chain data yet.
func (s *session) importSnapshotFile(ctx context.Context) error {
	path := s.config.SnapshotFile
	if path == "" || len(s.storage.Snapshots.List()) > 0 || len(s.storage.History.ListRanges()) > 0 {
		return nil
	}
	s.reportStarting(statesync.PhaseSnapshot, "checking the snapshot file against the chain")
	manifest, data, err := store.ReadSnapshotFile(path)
	if err == nil {
		_, err = execution.DecodeState(s.genesis, data)
	}
	if err == nil && manifest.Height == 0 {
		return nil // A network without a committed snapshot saves its genesis state.
	}
	for err == nil {
		switch attemptErr := s.syncer.StoreLocalSnapshot(ctx, manifest, data); {
		case attemptErr == nil:
			s.logger.Info("stored the snapshot file", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotPruned):
			s.logger.Warn("the snapshot file is too old; downloading a snapshot instead", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotMismatch), errors.Is(attemptErr, store.ErrSyncFailed):
			err = attemptErr
		default:
			s.reportStarting(statesync.PhaseSnapshot, fmt.Sprintf("checking the snapshot file against the chain: %v", attemptErr))
			clock.Sleep(ctx, minSyncBackoff)
			err = ctx.Err()
		}
	}
	return fmt.Errorf("snapshot_file %s: %w", path, err)
}

// runBackfill fills the history's gaps while the node is serving, so that it delays no catch-up.
func (d *driver) runBackfill(ctx context.Context) error {
	for interval := backfillInterval; !d.config.DisableBackfill && ctx.Err() == nil; {
		clock.Sleep(ctx, interval)
		if d.health.getReport().health != engine.Serving || d.health.isDiskLow() {
			continue
		}
		switch err := d.backfiller.FillGaps(ctx, d.genesis.Parameters.Depth, d.isArchive()); {
		case err == nil || ctx.Err() != nil:
			interval = backfillInterval
		case errors.Is(err, store.ErrSyncFailed):
			return err
		default:
			if interval < maxBackfillInterval {
				d.logger.Info("backfill paused", "error", err)
			}
			interval = min(2*interval, maxBackfillInterval)
		}
	}
	return nil
}
