package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// minComputeTimeout bounds the first attempt to compute a snapshot from peers' blocks.
const minComputeTimeout = 10 * time.Second

// stateLoader provides the state from which an engine starts.
type stateLoader struct {
	states        storedstate.Reader
	storage       *store.Store
	syncer        *statesync.Syncer
	remoteHistory *statesync.RemoteHistory
	health        *healthMonitor
	logger        *slog.Logger
}

// loadState returns the state of the newest snapshot, or the genesis state. After a rollback that
// snapshot may be unreadable or wrong. It is then replaced, and the log and the key stay as they are.
func (l *stateLoader) loadState(ctx context.Context) (*execution.State, error) {
	for {
		manifests := l.storage.Snapshots.List()
		if len(manifests) == 0 {
			return l.states.NewGenesisState(), nil
		}
		state, err := l.states.DecodeSnapshot(manifests[0].Height)
		if err == nil {
			// The history of another chain is no evidence about the snapshot. The state's ancestry will refute it.
			if _, id, err := l.storage.History.ReadHeader(state.Height); err == nil && id != state.BlockID {
				return state, nil
			}
			// The history lacks the block of a snapshot that was checked when it was downloaded.
			summary := state.Summarize()
			if !l.states.IsProven(summary) && (l.storage.History.HoldsHeight(state.Height) || l.states.IsSuspect(state.Height)) {
				return l.recomputeState(ctx, state.Height, summary.Commitments)
			}
		}
		if !errors.Is(err, storedstate.ErrForeign) {
			return state, err
		}
		l.health.reportStarting(phaseRestore, fmt.Sprintf("replacing a snapshot: %v", err))
		if err := l.downloadSnapshot(ctx, manifests[0].Height); err == nil {
			continue
		} else if isDivergence(err) {
			return nil, err
		}
		if rebuildErr := l.rebuildSnapshot(ctx); rebuildErr != nil {
			l.health.reportStarting(phaseRestore, fmt.Sprintf("%v; no peer offers a replacement, and computing one failed: %v", err, rebuildErr))
			if !clock.Sleep(ctx, maxStartBackoff) {
				return nil, ctx.Err()
			}
		}
	}
}

// restoreLoggedBlocks adds to the history the logged blocks that the engine will not replay: those between its
// snapshots, or all of a log that this process has quarantined. They may be the last copies. A log that was in
// quarantine before is not the node's chain: a resync may have emptied its successor because that branch is abandoned.
func (l *stateLoader) restoreLoggedBlocks(ctx context.Context) {
	heights, stored := interval.Range{First: 1, Last: interval.All.Last}, l.storage.History.ListRanges()
	if len(stored) > 0 {
		heights.First = stored[0].First // The lower ones may have been pruned.
	}
	if manifests := l.storage.Snapshots.List(); l.storage.Log.GetAcceptedHeightAtOpen() > 0 {
		if len(manifests) == 0 {
			return
		}
		heights = interval.Range{First: max(heights.First, manifests[len(manifests)-1].Height+1), Last: manifests[0].Height}
	} else if !l.storage.Log.ReplacesDamagedLog() {
		return
	}
	if heights.First > heights.Last || len(interval.Subtract([]interval.Range{heights}, stored)) == 0 {
		return
	}
	if err := l.states.RestoreLoggedBlocks(ctx, heights); err != nil {
		l.logger.Warn("some logged blocks cannot be added to the history", "error", err)
	}
}

// recomputeState returns the right state at height, that of the newest snapshot, whose hashes stored are unproven. It
// replaces that snapshot if it is wrong, and holds one ledger at a time. The node waits
// for peers to supply the blocks or the snapshot: without a limit if a faulty release may have written it.
// If none helps, it returns the stored state, and the node serves no reads until a block has proven it.
func (l *stateLoader) recomputeState(ctx context.Context, height uint64, stored execution.Commitments) (*execution.State, error) {
	state, err := l.states.ComputeNewest(ctx, nil)
	isSuspect := err != nil && l.states.IsSuspect(height)
	isComputedLocally := l.storage.History.HoldsHeight(height)
	needsPeers := isSuspect || isComputedLocally
	for startedAt := time.Now(); err != nil && needsPeers; {
		l.health.reportStarting(phaseRestore, fmt.Sprintf("the snapshot at height %d may be wrong, so the node waits for a peer's snapshot or an archive node's blocks: %v", height, err))
		if err := l.downloadSnapshot(ctx, height); err == nil {
			return l.states.DecodeSnapshot(l.storage.Snapshots.List()[0].Height)
		} else if isDivergence(err) {
			return nil, err
		}
		// On a long chain, a snapshot is on offer before the computation ends.
		computeCtx, cancel := context.WithTimeout(ctx, minComputeTimeout+time.Since(startedAt))
		state, err = l.computeWithPeers(computeCtx)
		cancel()
		needsPeers = err != nil && (isSuspect || time.Since(startedAt) < startTimeout) && clock.Sleep(ctx, maxStartBackoff)
	}
	switch {
	case err != nil:
		if isComputedLocally {
			l.health.snapshotProofHeight.Store(height + l.states.Genesis.Parameters.SnapshotDelay())
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return l.states.DecodeSnapshot(height)
	case state.ComputeCommitments() == stored:
		return state, nil
	}
	l.logger.Warn("a faulty release stored a wrong snapshot, which is now corrected", "height", state.Height)
	return state, l.health.logWrite.run(ctx, func() error { return l.saveSnapshot(state) })
}

// rebuildSnapshot stores the newest snapshot again in this release's encoding. The blocks come from the history or from peers.
func (l *stateLoader) rebuildSnapshot(ctx context.Context) error {
	state, err := l.computeWithPeers(ctx)
	if err != nil {
		return err
	}
	return l.saveSnapshot(state)
}

func (l *stateLoader) computeWithPeers(ctx context.Context) (*execution.State, error) {
	return l.states.ComputeNewest(ctx, func(height uint64) (*chain.Block, error) { return l.remoteHistory.ReadBody(ctx, height) })
}

func (l *stateLoader) saveSnapshot(state *execution.State) error {
	_, err := storedstate.WriteSnapshot(l.storage, state, nil)
	return err
}

// checkSnapshot is the node's statesync.SnapshotCheck.
func (l *stateLoader) checkSnapshot(manifest snapshot.Manifest, input io.Reader, carrier *chain.Header) error {
	summary, err := execution.ReadSummary(l.states.Genesis, input)
	if err != nil {
		return err
	} else if head := summary.Ancestry.GetHead(); head.Height != manifest.Height || head.BlockID != manifest.BlockID {
		return fmt.Errorf("the manifest names block %d (%s), but the state is that of block %d (%s)", manifest.Height, manifest.BlockID, head.Height, head.BlockID)
	}
	return summary.CheckCarrier(carrier)
}

// importSnapshotFile stores the snapshot at path, unless path is empty, if the node has no chain data yet.
func (l *stateLoader) importSnapshotFile(ctx context.Context, path string) error {
	if path == "" || len(l.storage.Snapshots.List()) > 0 || len(l.storage.History.ListRanges()) > 0 {
		return nil
	}
	l.health.reportStarting(statesync.PhaseSnapshot, "checking the snapshot file against the chain")
	manifest, err := snapshot.ReadFileManifest(vfs.OS{}, path)
	source := snapshot.NewFileSource(vfs.OS{}, path, manifest)
	if err == nil {
		err = source(func(input io.Reader) error {
			_, err := execution.ReadSummary(l.states.Genesis, input)
			return err
		})
	}
	if err == nil && manifest.Height == 0 {
		return nil // A network without a committed snapshot saves its genesis state.
	}
	for err == nil {
		switch attemptErr := l.syncer.StoreLocalSnapshot(ctx, manifest, source); {
		case attemptErr == nil:
			l.logger.Info("stored the snapshot file", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotPruned):
			l.logger.Warn("the snapshot file is too old; downloading a snapshot instead", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotAhead):
			l.logger.Warn("the snapshot file is above the head of the chain; fetching the state from peers instead", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotMismatch), errors.Is(attemptErr, storage.ErrSyncFailed):
			err = attemptErr
		default:
			l.health.reportStarting(statesync.PhaseSnapshot, fmt.Sprintf("checking the snapshot file against the chain: %v", attemptErr))
			clock.Sleep(ctx, minSyncBackoff)
			err = ctx.Err()
		}
	}
	return fmt.Errorf("snapshot_file %s: %w", path, err)
}
