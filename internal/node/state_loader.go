package node

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
)

// errForeignSnapshot means that a snapshot is intact, but in an encoding that this release cannot read.
var errForeignSnapshot = errors.New("another release wrote it")

// loadState returns the state of the newest snapshot, or the genesis state. After a rollback that
// snapshot may be unreadable. It is then replaced, and the log and the key stay as they are.
func (s *session) loadState(ctx context.Context) (*execution.State, error) {
	for {
		manifests := s.storage.Snapshots.List()
		if len(manifests) == 0 {
			return execution.NewState(s.genesis, s.accounts), nil
		}
		state, err := s.decodeSnapshot(manifests[0].Height)
		if !errors.Is(err, errForeignSnapshot) {
			return state, err
		}
		s.reportStarting(phaseRestore, fmt.Sprintf("replacing a snapshot: %v", err))
		if s.syncer.DownloadSnapshot(ctx, manifests[0].Height) == nil {
			continue
		}
		if rebuildErr := s.rebuildSnapshot(ctx, manifests); rebuildErr != nil {
			s.reportStarting(phaseRestore, fmt.Sprintf("%v; no peer offers a replacement, and computing one failed: %v", err, rebuildErr))
			if !clock.Sleep(ctx, maxStartBackoff) {
				return nil, ctx.Err()
			}
		}
	}
}

func (s *session) decodeSnapshot(height uint64) (*execution.State, error) {
	data, err := s.storage.Snapshots.Read(height)
	if err != nil {
		return nil, err
	}
	state, err := execution.DecodeState(s.genesis, data)
	if err != nil {
		return nil, fmt.Errorf("the snapshot at height %d in %s cannot be decoded, so %w: %w", height, s.config.DataDirectory, errForeignSnapshot, err)
	}
	return state, nil
}

// rebuildSnapshot stores manifests[0] again in this release's encoding. It executes the blocks after
// an older snapshot or the genesis, which come from the history or from peers.
func (s *session) rebuildSnapshot(ctx context.Context, manifests []store.Manifest) error {
	var state *execution.State
	for index := 1; state == nil && index < len(manifests); index++ {
		state, _ = s.decodeSnapshot(manifests[index].Height)
	}
	if state == nil {
		state = execution.NewState(s.genesis, s.accounts)
	}
	target := manifests[0]
	newestHeader, _, _ := s.storage.History.ReadHeader(s.storage.History.GetNewestRange().Last) // An empty history is in epoch 0.
	for state.Height < target.Height && ctx.Err() == nil {
		block, err := s.storage.History.ReadBlock(state.Height + 1)
		if err != nil {
			block, err = s.remoteHistory.ReadBlock(ctx, newestHeader.Epoch, state.Height+1)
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
	return s.storage.SaveSnapshot(store.NewManifest(state.Height, state.BlockID, data), data)
}
