package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// checkpointInterval is the pause between checks of the log's length.
const checkpointInterval = time.Second

// snapshotter stores the scheduled snapshots, and checkpoints between them.
type snapshotter struct {
	queue      *workQueue[*execution.State]
	parameters chain.Parameters
	storage    *store.Store
	runner     *engineRunner
	published  *publishedHead
	timer      coarseTimer
	health     *healthMonitor
	metrics    *metricSet
	logger     *slog.Logger
}

// runSnapshots encodes, hashes and stores each snapshot. Storing one prunes the log.
func (s *snapshotter) runSnapshots(ctx context.Context) error {
	for {
		states := s.queue.waitForItems(ctx)
		if states == nil {
			return nil
		}
		state := states[len(states)-1]
		// Every validator reaches a snapshot height at the same moment, and many share a machine. The
		// random delay spreads their work. It ends before the first height, Depth later, from which the
		// block that carries the hash can be proposed, and after the history has the snapshot's block.
		delayBlocks := rand.Uint64N(s.parameters.Depth)
		if err := s.published.waitForHeight(ctx, state.Height+delayBlocks); err != nil {
			return err
		}
		if err := s.saveSnapshot(state); err != nil {
			return err
		}
	}
}

// runCheckpoints bounds the log in bytes. While it is too long, as with full or rival blocks, the
// node stores snapshots between the scheduled ones. A snapshot holds only durably accepted heights,
// and prunes only records at or below them.
func (s *snapshotter) runCheckpoints(ctx context.Context) error {
	var checkpointHeight uint64
	for s.timer.Sleep(ctx, checkpointInterval) {
		if !s.storage.Log.NeedsCheckpoint() {
			continue
		}
		var state *execution.State
		s.runner.inspect(func(e *engine.Engine, _ time.Duration) {
			if current := e.GetState(); current.Height > checkpointHeight && allowsCheckpoint(s.parameters, current.Height) {
				state = current.Clone()
			}
		})
		if state == nil {
			continue
		}
		checkpointHeight = state.Height
		if err := s.published.waitForHeight(ctx, state.Height); err != nil {
			return err
		}
		if err := s.saveSnapshot(state); err != nil {
			return err
		}
	}
	return nil
}

// allowsCheckpoint excludes the heights from a scheduled snapshot to the block that carries its hash.
// A node that restarted from one of them could not compute that hash.
func allowsCheckpoint(parameters chain.Parameters, height uint64) bool {
	return height%parameters.SnapshotInterval > parameters.SnapshotDelay()
}

// snapshotHash is the hash that a block carries for the scheduled snapshot at height.
type snapshotHash struct {
	height uint64
	hash   chain.Hash
}

// reportSnapshot gives the status the hash of a scheduled snapshot that is stored.
func (h *healthMonitor) reportSnapshot(state *execution.State, commitments execution.Commitments) {
	h.newestSnapshot.Store(&snapshotHash{state.Height, commitments.Get(state.Schedule.InForce)})
}

func (s *snapshotter) saveSnapshot(state *execution.State) error {
	startedAt := time.Now()
	var commitments execution.Commitments
	isScheduled := s.parameters.IsSnapshotHeight(state.Height)
	if isScheduled {
		commitments = state.ComputeCommitments()
		s.runner.step(func(e *engine.Engine, _ time.Duration) { e.ConfirmSnapshot(state.Height, commitments) })
	}
	data := state.Encode()
	manifest := snapshot.NewManifest(state.Height, state.BlockID, data)

	switch err := s.storage.SaveSnapshot(manifest, data); {
	case storage.IsDiskFull(err):
		// The log still holds everything, so the node carries on and tries the next snapshot.
		s.logger.Warn("snapshot not stored, the disk is full", "height", manifest.Height, "error", err)
	case err != nil:
		return fmt.Errorf("store the snapshot at height %d: %w", manifest.Height, err)
	default:
		if isScheduled {
			s.health.reportSnapshot(state, commitments)
		}
		s.metrics.snapshotSeconds.Observe(time.Since(startedAt).Seconds())
		s.logger.Info("stored snapshot", "height", manifest.Height, "bytes", len(data), "duration_ms", time.Since(startedAt).Milliseconds())
	}
	return nil
}
