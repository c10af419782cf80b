package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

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
			return l.NewGenesisState(), nil
		}
		state, err := l.decodeSnapshot(manifests[0].Height)
		if err == nil && !l.isProven(state) {
			return l.recomputeState(ctx, state)
		} else if !errors.Is(err, errForeignSnapshot) {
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

// NewGenesisState implements statesync.StateSource.
func (l *stateLoader) NewGenesisState() *execution.State {
	return execution.NewState(l.genesis, l.accounts)
}

// LoadVersion1State implements statesync.StateSource.
func (l *stateLoader) LoadVersion1State(minHeight uint64) *execution.State {
	for _, manifest := range slices.Backward(l.storage.Snapshots.List()) {
		if manifest.Height < minHeight {
			continue
		}
		if state, err := l.decodeSnapshot(manifest.Height); err == nil && state.Rules == chain.Rules1 {
			return state
		} else if err == nil {
			break
		}
	}
	return nil
}

// isProven reports whether a stored block commits to state. Under version 1, a release with a wrong ledger
// executed Depth further blocks before it diverged, and may have stored a snapshot meanwhile.
func (l *stateLoader) isProven(state *execution.State) bool {
	if state.Rules != chain.Rules1 {
		return true
	}
	carrier, _, err := l.storage.History.ReadHeader(state.Height + l.genesis.Parameters.SnapshotDelay())
	return err == nil && carrier.SnapshotHash == state.ComputeCommitment(carrier.Rules)
}

// recomputeState returns the right state in place of stored, the unproven state of the newest snapshot, and
// replaces that snapshot if it is wrong. If neither the history nor a peer can help, it returns stored. The
// node then serves nothing before a block's digest has matched.
func (l *stateLoader) recomputeState(ctx context.Context, stored *execution.State) (*execution.State, error) {
	l.health.reportStarting(phaseRestore, "checking a snapshot of release 1")
	state, err := l.executeBlocks(ctx, l.storage.Snapshots.List(), func(height uint64) (*chain.Block, error) {
		block, err := l.storage.History.ReadBlock(height)
		return block.Block, err
	})
	switch {
	case err != nil && l.syncer.DownloadSnapshot(ctx, stored.Height) == nil:
		return l.decodeSnapshot(l.storage.Snapshots.List()[0].Height)
	case err != nil:
		l.logger.Warn("the snapshot cannot be computed again, so only the next blocks check it", "height", stored.Height, "error", err)
		return stored, ctx.Err()
	case state.ComputeCommitments() == stored.ComputeCommitments():
		return stored, nil
	}
	l.logger.Warn("a faulty release stored a wrong snapshot, which is now corrected", "height", state.Height)
	return state, l.health.logWrite.run(ctx, func() error { return l.saveSnapshot(state) })
}

func (l *stateLoader) saveSnapshot(state *execution.State) error {
	data := state.Encode()
	return l.storage.SaveSnapshot(store.NewManifest(state.Height, state.BlockID, data), data)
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

// rebuildSnapshot stores manifests[0] again in this release's encoding. The blocks come from the history or from peers.
func (l *stateLoader) rebuildSnapshot(ctx context.Context, manifests []store.Manifest) error {
	newestHeader, _, _ := l.storage.History.ReadHeader(l.storage.History.GetNewestRange().Last) // An empty history is in epoch 0.
	state, err := l.executeBlocks(ctx, manifests, func(height uint64) (*chain.Block, error) {
		if block, err := l.storage.History.ReadBlock(height); err == nil {
			return block.Block, nil
		}
		return l.remoteHistory.ReadBody(ctx, newestHeader.Epoch, height)
	})
	if err != nil {
		return err
	}
	return l.saveSnapshot(state)
}

// executeBlocks computes the state of manifests[0] from an older, proven snapshot or from the genesis.
func (l *stateLoader) executeBlocks(ctx context.Context, manifests []store.Manifest, readBlock func(height uint64) (*chain.Block, error)) (*execution.State, error) {
	var state *execution.State
	for index := 1; state == nil && index < len(manifests); index++ {
		if older, err := l.decodeSnapshot(manifests[index].Height); err == nil && l.isProven(older) {
			state = older
		}
	}
	if state == nil {
		state = l.NewGenesisState()
	}
	target := manifests[0]
	for state.Height < target.Height && ctx.Err() == nil {
		block, err := readBlock(state.Height + 1)
		if err == nil {
			_, err = state.Apply(block)
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", state.Height+1, err)
		}
	}
	if state.BlockID != target.BlockID {
		return nil, fmt.Errorf("the blocks end with %s at height %d, expected %s", state.BlockID, state.Height, target.BlockID)
	}
	return state, nil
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
