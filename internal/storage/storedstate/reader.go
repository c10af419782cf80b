// Package storedstate reads execution states from a data directory, and computes again those that the
// chain does not prove.
//
// A faulty release can store a wrong snapshot before it diverges, since only a later block carries the
// hash of a state. Whoever executes blocks on top of the newest snapshot therefore checks it first.
package storedstate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// ErrForeign means that a snapshot is intact, but in an encoding that this release cannot read.
var ErrForeign = errors.New("another release wrote it")

// Reader reads the states of one open Store. It writes nothing.
type Reader struct {
	Genesis  *chain.Genesis
	Accounts chain.Accounts
	Store    *store.Store
}

// NewGenesisState returns the state at height 0.
func (r Reader) NewGenesisState() *execution.State { return execution.NewState(r.Genesis, r.Accounts) }

// DecodeSnapshot returns the state that is stored for height, proven or not.
func (r Reader) DecodeSnapshot(height uint64) (*execution.State, error) {
	data, err := r.Store.Snapshots.Read(height)
	if err != nil {
		return nil, err
	}
	state, err := execution.DecodeState(r.Genesis, data)
	// Another release's encoding may only have moved the genesis hash.
	if errors.Is(err, execution.ErrOtherNetwork) && !bytes.Contains(data, r.Genesis.Hash[:]) {
		return nil, fmt.Errorf("read the data directory's snapshot at height %d: %w; move the directory away", height, err)
	} else if err != nil {
		return nil, fmt.Errorf("the snapshot at height %d cannot be decoded, so %w: %w", height, ErrForeign, err)
	}
	return state, nil
}

// LoadVersion1State returns the state of the oldest snapshot from minHeight on, or nil if that is not under version 1.
func (r Reader) LoadVersion1State(minHeight uint64) *execution.State {
	for _, manifest := range slices.Backward(r.Store.Snapshots.List()) {
		if manifest.Height < minHeight {
			continue
		}
		if state, err := r.DecodeSnapshot(manifest.Height); err == nil && state.Rules == chain.Rules1 {
			return state
		} else if err == nil {
			break
		}
	}
	return nil
}

// IsProven reports whether a block of the history commits to state.
func (r Reader) IsProven(state *execution.State) bool {
	hasCarrier, isEqual := r.compareWithCarrier(state)
	return hasCarrier && isEqual
}

func (r Reader) compareWithCarrier(state *execution.State) (hasCarrier, isEqual bool) {
	carrier, _, err := r.Store.History.ReadHeader(state.Height + r.Genesis.Parameters.SnapshotDelay())
	hasCarrier = err == nil && !carrier.SnapshotHash.IsZero()
	return hasCarrier, hasCarrier && carrier.SnapshotHash == state.ComputeCommitment(carrier.Rules)
}

// IsSuspect reports whether the chain contradicts newest, the state of the newest snapshot, or the
// last checkable snapshot from which this node computed it.
func (r Reader) IsSuspect(newest *execution.State) bool {
	for _, manifest := range r.Store.Snapshots.List() {
		if state, err := r.DecodeSnapshot(manifest.Height); err == nil {
			if hasCarrier, isEqual := r.compareWithCarrier(state); hasCarrier {
				// The history lacks the block of a downloaded snapshot.
				return !isEqual && (state.Height == newest.Height || r.Store.History.HoldsHeight(newest.Height))
			}
		}
	}
	return false
}

// ComputeNewest computes the state of the newest snapshot from an older, proven one or from the genesis.
// readMissing, unless it is nil, supplies the blocks that the history lacks.
func (r Reader) ComputeNewest(ctx context.Context, readMissing func(height uint64) (*chain.Block, error)) (*execution.State, error) {
	manifests := r.Store.Snapshots.List()
	if len(manifests) == 0 {
		return r.NewGenesisState(), nil
	}
	state, target := r.loadProven(manifests[1:]), manifests[0]
	for state.Height < target.Height && ctx.Err() == nil {
		executed, err := r.Store.History.ReadBlock(state.Height + 1)
		if err != nil && readMissing != nil {
			executed.Block, err = readMissing(state.Height + 1)
		}
		if err == nil {
			_, err = state.Apply(executed.Block)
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

// loadProven returns the first proven state of manifests, or the genesis state.
func (r Reader) loadProven(manifests []snapshot.Manifest) *execution.State {
	for _, manifest := range manifests {
		if state, err := r.DecodeSnapshot(manifest.Height); err == nil && r.IsProven(state) {
			return state
		}
	}
	return r.NewGenesisState()
}
