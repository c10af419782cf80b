package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

const (
	// checkpointInterval is the pause between checks of the log's length.
	checkpointInterval = time.Second
	// Every validator writes the same snapshot at the same time, so each takes snapshotWriteSeconds for it, within
	// these rates. The highest takes about 4% of a core. See journal/paged-state.md.
	snapshotWriteSeconds                                 = 10
	minSnapshotBytesPerSecond, maxSnapshotBytesPerSecond = 4 << 20, 12 << 20
	snapshotBurstBytes                                   = 256 << 10
	// snapshotStallTimeout is the time without progress after which the status has a warning.
	snapshotStallTimeout = 5 * time.Second
)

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
	// writes holds the newest hashed snapshot until runWrites takes it.
	writes *workQueue[hashedSnapshot]
	// scheduledCount counts the scheduled snapshots from the start of their hashing to the end of their write, which prunes the log.
	scheduledCount atomic.Int32
}

// hashedSnapshot is a frozen state, with its commitments if it is scheduled.
type hashedSnapshot struct {
	state       *execution.State
	commitments execution.Commitments
}

// runSnapshots hashes each scheduled snapshot. The node cannot vote without those hashes, so this never waits for the disk.
func (s *snapshotter) runSnapshots(ctx context.Context) error {
	for {
		states := s.queue.waitForItems(ctx)
		if states == nil {
			return nil
		}
		s.scheduledCount.Add(1)
		state := states[len(states)-1]
		if err := s.hashLedger(ctx, state); err != nil {
			state.Frozen.Release()
			return err
		}
		commitments := state.ComputeCommitments()
		s.runner.step(func(e *engine.Engine, _ time.Duration) { e.ConfirmSnapshot(state.Height, commitments) })
		for _, skipped := range s.writes.takeAll() {
			s.logger.Warn("snapshot not stored, the write of an earlier one has not finished", "height", skipped.state.Height)
			skipped.state.Frozen.Release()
			s.scheduledCount.Add(-1)
		}
		s.writes.push(hashedSnapshot{state, commitments})
	}
}

// runWrites stores the scheduled snapshots.
func (s *snapshotter) runWrites(ctx context.Context) error {
	for hashed := s.writes.waitForItems(ctx); hashed != nil; hashed = s.writes.waitForItems(ctx) {
		if err := s.saveSnapshot(ctx, hashed[0]); err != nil {
			return err
		}
		s.scheduledCount.Add(-1)
	}
	return nil
}

// hashLedger hashes the changed pages, an equal share after each block. It ends before the first height from which the block that
// carries the hash can be proposed. Every validator of a machine has the same snapshot, so each begins at a random offset.
func (s *snapshotter) hashLedger(ctx context.Context, state *execution.State) error {
	segmentCount, blockCount := uint64(state.Frozen.GetSegmentCount()), s.parameters.SnapshotDelay()-s.parameters.Depth
	offset := rand.Uint64N(blockCount)
	for index := range segmentCount {
		if err := s.published.waitForHeight(ctx, state.Height+(index*blockCount+offset)/segmentCount); err != nil {
			return err
		}
		state.Frozen.HashSegment(int(index))
	}
	return nil
}

// runCheckpoints bounds the log in bytes. While it is too long, as with full or rival blocks, the
// node stores snapshots between the scheduled ones. A snapshot holds only durably accepted heights,
// and prunes only records at or below them.
func (s *snapshotter) runCheckpoints(ctx context.Context) error {
	var checkpointHeight uint64
	for s.timer.Sleep(ctx, checkpointInterval) {
		// The scheduled snapshots bound a log of accepted blocks by themselves, if they are spaced by bytes.
		if s.scheduledCount.Load() > 0 || !s.storage.Log.NeedsCheckpoint(2*int64(s.parameters.SnapshotBytes)) {
			continue
		}
		var state *execution.State
		s.runner.inspect(func(e *engine.Engine, _ time.Duration) {
			if current := e.GetState(); current.Height > checkpointHeight && allowsCheckpoint(s.parameters, current.Height) {
				state = current.Freeze()
			}
		})
		if state == nil {
			continue
		}
		checkpointHeight = state.Height
		if err := s.saveSnapshot(ctx, hashedSnapshot{state: state}); err != nil {
			return err
		}
	}
	return nil
}

// allowsCheckpoint excludes the heights from a scheduled snapshot to the block that carries its hash.
// A node that restarted from one of them could not compute that hash.
func allowsCheckpoint(parameters chain.Parameters, height uint64) bool {
	return height%parameters.GetSnapshotStep() > parameters.SnapshotDelay()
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

// saveSnapshot releases the state.
func (s *snapshotter) saveSnapshot(ctx context.Context, hashed hashedSnapshot) error {
	state, isScheduled := hashed.state, s.parameters.IsSnapshotHeight(hashed.state.Height)
	defer state.Frozen.Release()
	if err := s.published.waitForHeight(ctx, state.Height); err != nil { // The history must have the snapshot's block.
		return err
	}

	startedAt := time.Now()
	s.health.snapshotProgressAt.Store(&startedAt)
	defer s.health.snapshotProgressAt.Store(nil)
	size, err := storedstate.WriteSnapshot(s.storage, state, func(output io.Writer, size int64) io.Writer { return s.newPacedWriter(ctx, output, size, isScheduled) })
	switch {
	case storage.IsDiskFull(err):
		// The log still holds everything, so the node carries on and tries the next snapshot.
		s.logger.Warn("snapshot not stored, the disk is full", "height", state.Height, "error", err)
	case err != nil:
		return fmt.Errorf("store the snapshot at height %d: %w", state.Height, err)
	default:
		if isScheduled {
			s.health.reportSnapshot(state, hashed.commitments)
		}
		s.metrics.snapshotSeconds.Observe(time.Since(startedAt).Seconds())
		s.logger.Info("stored snapshot", "height", state.Height, "bytes", size, "duration_ms", time.Since(startedAt).Milliseconds())
	}
	return nil
}

type pacedWriter func(data []byte) (int, error)

func (w pacedWriter) Write(data []byte) (int, error) { return w(data) }

// newPacedWriter limits the rate of a snapshot of size bytes, until the next scheduled one waits behind it.
func (s *snapshotter) newPacedWriter(ctx context.Context, output io.Writer, size int64, isScheduled bool) pacedWriter {
	bytesPerSecond := min(max(size/snapshotWriteSeconds, minSnapshotBytesPerSecond), maxSnapshotBytesPerSecond)
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), snapshotBurstBytes)
	return func(data []byte) (int, error) {
		for part := range slices.Chunk(data, snapshotBurstBytes) {
			if count := s.scheduledCount.Load(); count > 1 || count == 1 && !isScheduled {
				break
			} else if err := limiter.WaitN(ctx, len(part)); err != nil {
				return 0, err
			}
		}
		s.health.snapshotProgressAt.Store(new(time.Now()))
		return output.Write(data)
	}
}

// describeSnapshotFault says that the write of a snapshot makes no progress, or returns "". The node still votes and serves.
func (h *healthMonitor) describeSnapshotFault() string {
	if progressAt := h.snapshotProgressAt.Load(); progressAt != nil && time.Since(*progressAt) > snapshotStallTimeout {
		return fmt.Sprintf("a write to %s has made no progress for %s; the log grows until a snapshot is stored",
			filepath.Join(h.dataDirectory, storage.SnapshotDirectoryName), time.Since(*progressAt).Truncate(time.Second))
	}
	return ""
}
