package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
)

// errForeignSnapshot means that a snapshot is intact, but in an encoding that this release cannot read.
var errForeignSnapshot = errors.New("another release wrote it")

// stateLoader provides the state from which an engine starts.
type stateLoader struct {
	genesis       *chain.Genesis
	accounts      chain.Accounts
	storage       *store.Store
	syncer        *statesync.Syncer
	remoteHistory *statesync.RemoteHistory
	health        *healthMonitor
	logger        *slog.Logger
}

// loadState returns the state of the newest snapshot, or the genesis state. After a rollback that
// snapshot may be unreadable. It is then replaced, and the log and the key stay as they are.
func (l *stateLoader) loadState(ctx context.Context) (*execution.State, error) {
	for {
		manifests := l.storage.Snapshots.List()
		if len(manifests) == 0 {
			return execution.NewState(l.genesis, l.accounts), nil
		}
		state, err := l.decodeSnapshot(manifests[0].Height)
		if !errors.Is(err, errForeignSnapshot) {
			return state, err
		}
		l.health.reportStarting(phaseRestore, fmt.Sprintf("replacing a snapshot: %v", err))
		if l.syncer.DownloadSnapshot(ctx, manifests[0].Height) == nil {
			continue
		}
		if rebuildErr := l.rebuildSnapshot(ctx, manifests); rebuildErr != nil {
			l.health.reportStarting(phaseRestore, fmt.Sprintf("%v; no peer offers a replacement, and computing one failed: %v", err, rebuildErr))
			if !clock.Sleep(ctx, maxStartBackoff) {
				return nil, ctx.Err()
			}
		}
	}
}

func (l *stateLoader) decodeSnapshot(height uint64) (*execution.State, error) {
	data, err := l.storage.Snapshots.Read(height)
	if err != nil {
		return nil, err
	}
	state, err := execution.DecodeState(l.genesis, data)
	// Another release's encoding may only have moved the genesis hash.
	if errors.Is(err, execution.ErrOtherNetwork) && !bytes.Contains(data, l.genesis.Hash[:]) {
		return nil, fmt.Errorf("read the data directory's snapshot at height %d: %w; move the directory away", height, err)
	} else if err != nil {
		return nil, fmt.Errorf("the snapshot at height %d cannot be decoded, so %w: %w", height, errForeignSnapshot, err)
	}
	return state, nil
}

// rebuildSnapshot stores manifests[0] again in this release's encoding. It executes the blocks after
// an older snapshot or the genesis, which come from the history or from peers.
func (l *stateLoader) rebuildSnapshot(ctx context.Context, manifests []store.Manifest) error {
	var state *execution.State
	for index := 1; state == nil && index < len(manifests); index++ {
		state, _ = l.decodeSnapshot(manifests[index].Height)
	}
	if state == nil {
		state = execution.NewState(l.genesis, l.accounts)
	}
	target := manifests[0]
	newestHeader, _, _ := l.storage.History.ReadHeader(l.storage.History.GetNewestRange().Last) // An empty history is in epoch 0.
	for state.Height < target.Height && ctx.Err() == nil {
		block, err := l.storage.History.ReadBlock(state.Height + 1)
		if err != nil {
			block, err = l.remoteHistory.ReadBlock(ctx, newestHeader.Epoch, state.Height+1)
		}
		if err == nil {
			_, err = state.Apply(block.Block)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", state.Height+1, err)
		}
	}
	if state.BlockID != target.BlockID {
		return fmt.Errorf("the blocks end with %s at height %d, expected %s", state.BlockID, state.Height, target.BlockID)
	}
	data := state.Encode()
	return l.storage.SaveSnapshot(store.NewManifest(state.Height, state.BlockID, data), data)
}

// checkSnapshot is the node's statesync.SnapshotCheck.
func (l *stateLoader) checkSnapshot(manifest store.Manifest, data []byte, carrier *chain.Header) error {
	state, err := execution.DecodeCommittedState(l.genesis, data, carrier)
	if err == nil && (state.Height != manifest.Height || state.BlockID != manifest.BlockID) {
		return fmt.Errorf("the manifest names block %d (%s), but the state is that of block %d (%s)", manifest.Height, manifest.BlockID, state.Height, state.BlockID)
	}
	return err
}

// importSnapshotFile stores the snapshot at path, unless path is empty, if the node has no chain data yet.
func (l *stateLoader) importSnapshotFile(ctx context.Context, path string) error {
	if path == "" || len(l.storage.Snapshots.List()) > 0 || len(l.storage.History.ListRanges()) > 0 {
		return nil
	}
	l.health.reportStarting(statesync.PhaseSnapshot, "checking the snapshot file against the chain")
	manifest, data, err := store.ReadSnapshotFile(path)
	if err == nil {
		_, err = execution.DecodeState(l.genesis, data)
	}
	if err == nil && manifest.Height == 0 {
		return nil // A network without a committed snapshot saves its genesis state.
	}
	for err == nil {
		switch attemptErr := l.syncer.StoreLocalSnapshot(ctx, manifest, data); {
		case attemptErr == nil:
			l.logger.Info("stored the snapshot file", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotPruned):
			l.logger.Warn("the snapshot file is too old; downloading a snapshot instead", "path", path, "height", manifest.Height)
			return nil
		case errors.Is(attemptErr, statesync.ErrSnapshotMismatch), errors.Is(attemptErr, store.ErrSyncFailed):
			err = attemptErr
		default:
			l.health.reportStarting(statesync.PhaseSnapshot, fmt.Sprintf("checking the snapshot file against the chain: %v", attemptErr))
			clock.Sleep(ctx, minSyncBackoff)
			err = ctx.Err()
		}
	}
	return fmt.Errorf("snapshot_file %s: %w", path, err)
}
