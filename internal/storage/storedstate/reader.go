// Package storedstate reads execution states from a data directory, and computes again those that the
// chain does not prove.
//
// A faulty release can store a wrong snapshot before it diverges, since only a later block carries the
// hash of a state. Whoever executes blocks on top of the newest snapshot therefore checks it first.
package storedstate

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// ErrForeign means that a snapshot is intact, but in an encoding that this release cannot read.
var ErrForeign = errors.New("another release wrote it")

// Reader reads the states of one open Store.
type Reader struct {
	Genesis  *chain.Genesis
	Accounts chain.Accounts
	Store    *store.Store
	// RuleTable, unless nil, replaces the ledger's rules, so that a test can run another release.
	RuleTable ledger.RuleTable
}

// NewGenesisState returns the state at height 0.
func (r Reader) NewGenesisState() *execution.State {
	return r.applyRuleTable(execution.NewState(r.Genesis, r.Accounts))
}

func (r Reader) applyRuleTable(state *execution.State) *execution.State {
	if state != nil && r.RuleTable != nil {
		state.SetRuleTable(r.RuleTable)
	}
	return state
}

// DecodeSnapshot returns the state that is stored for height, proven or not.
func (r Reader) DecodeSnapshot(height uint64) (*execution.State, error) {
	state, err := readSnapshot(r, height, execution.ReadState)
	return r.applyRuleTable(state), err
}

// SummarizeSnapshot is DecodeSnapshot without the memory of a ledger.
func (r Reader) SummarizeSnapshot(height uint64) (execution.Summary, error) {
	return readSnapshot(r, height, execution.ReadSummary)
}

func readSnapshot[T any](r Reader, height uint64, decode func(*chain.Genesis, io.Reader) (T, error)) (decoded T, err error) {
	err = r.Store.Snapshots.Stream(height, func(input io.Reader) (err error) {
		buffered := bufio.NewReader(input)
		prefix, _ := buffered.Peek(buffered.Size()) // A snapshot may be shorter.
		// Another release's encoding may only have moved the genesis hash.
		hasGenesisHash := bytes.Contains(prefix, r.Genesis.Hash[:])
		if decoded, err = decode(r.Genesis, buffered); errors.Is(err, execution.ErrOtherNetwork) && !hasGenesisHash {
			return fmt.Errorf("read the data directory's snapshot at height %d: %w; move the directory away", height, err)
		} else if err != nil {
			return fmt.Errorf("the snapshot at height %d cannot be decoded, so %w: %w", height, ErrForeign, err)
		}
		return nil
	})
	return decoded, err
}

// WriteSnapshot stores state. wrapOutput, unless it is nil, may pace the writes.
func WriteSnapshot(target *store.Store, state *execution.State, wrapOutput func(output io.Writer, size int64) io.Writer) (size int64, err error) {
	size, write := state.NewEncoder()
	return size, target.WriteSnapshot(snapshot.Encoder{Height: state.Height, BlockID: state.BlockID, Size: size, Write: func(output io.Writer) error {
		if wrapOutput != nil {
			output = wrapOutput(output, size)
		}
		return write(output)
	}})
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

// IsProven reports whether a block of the history commits to the state of summary.
func (r Reader) IsProven(summary execution.Summary) bool {
	hasCarrier, isEqual := r.compareWithCarrier(summary)
	return hasCarrier && isEqual
}

func (r Reader) compareWithCarrier(summary execution.Summary) (hasCarrier, isEqual bool) {
	carrier, _, err := r.Store.History.ReadHeader(summary.Ancestry.GetHead().Height + r.Genesis.Parameters.SnapshotDelay())
	hasCarrier = err == nil && !carrier.SnapshotHash.IsZero()
	return hasCarrier, hasCarrier && summary.CheckCarrier(&carrier) == nil
}

// IsSuspect reports whether the chain contradicts the newest snapshot, which is at newestHeight, or the
// last checkable snapshot from which this node computed it.
func (r Reader) IsSuspect(newestHeight uint64) bool {
	for _, manifest := range r.Store.Snapshots.List() {
		if summary, err := r.SummarizeSnapshot(manifest.Height); err == nil {
			if hasCarrier, isEqual := r.compareWithCarrier(summary); hasCarrier {
				// The history lacks the block of a downloaded snapshot.
				return !isEqual && (manifest.Height == newestHeight || r.Store.History.HoldsHeight(newestHeight))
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
		if state, err := r.DecodeSnapshot(manifest.Height); err == nil && r.IsProven(state.Summarize()) {
			return state
		}
	}
	return r.NewGenesisState()
}
