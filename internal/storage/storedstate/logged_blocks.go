package storedstate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
)

// logReplay is the state of one RestoreLoggedBlocks.
type logReplay struct {
	Reader
	// children holds the log's accepted blocks by the ID of their parent. Of two, it has that of the later epoch.
	children map[chain.Hash]*chain.Block
	// isMissing holds the heights that are yet to be restored.
	isMissing map[uint64]bool
}

// RestoreLoggedBlocks durably adds to the history each block of Log.ReadAcceptedBlocks within heights that it lacks
// or holds damaged. A log has no outcomes, so it executes the blocks, and each header verifies the result.
// So it omits blocks of rule version 1. It restores as many as the snapshots allow, and fails if any remains.
func (r Reader) RestoreLoggedBlocks(ctx context.Context, heights interval.Range) error {
	blocks, err := r.Store.Log.ReadAcceptedBlocks()
	replay := logReplay{r, map[chain.Hash]*chain.Block{}, map[uint64]bool{}}
	for _, block := range blocks {
		if rival := replay.children[block.Parent]; rival == nil || rival.Epoch < block.Epoch {
			replay.children[block.Parent] = block
		}
		if heights.Contains(block.Height) && block.HasResult() {
			if _, err := r.Store.History.ReadBlock(block.Height); err != nil {
				replay.isMissing[block.Height] = true
			}
		}
	}
	if err != nil || len(replay.isMissing) == 0 {
		return err
	}
	// This salvages the damaged segments, which leaves gaps for Append.
	if err := r.Store.History.Sync(); err != nil {
		return err
	}
	var failures []error
	for _, manifest := range r.Store.Snapshots.List() {
		if replay.findLastMissingHeight() > manifest.Height {
			state, err := r.DecodeSnapshot(manifest.Height)
			if err == nil {
				err = replay.executeFrom(ctx, state)
			}
			failures = append(failures, err)
		}
	}
	// Otherwise the way from the genesis could be as long as an archive.
	if len(replay.isMissing) > 0 && replay.children[r.Genesis.Hash] != nil {
		failures = append(failures, replay.executeFrom(ctx, r.NewGenesisState()))
	}
	if err := r.Store.History.Sync(); err != nil || len(replay.isMissing) == 0 {
		return err
	}
	return errors.Join(fmt.Errorf("no snapshot leads to the logged block %d", replay.findLastMissingHeight()), errors.Join(failures...))
}

// findLastMissingHeight returns 0 if there is none.
func (l logReplay) findLastMissingHeight() uint64 {
	return slices.Max(append(slices.Collect(maps.Keys(l.isMissing)), 0))
}

// executeFrom restores the missing blocks above state, up to the first block that is absent or does not extend it.
func (l logReplay) executeFrom(ctx context.Context, state *execution.State) error {
	for lastHeight := l.findLastMissingHeight(); state.Height < lastHeight && ctx.Err() == nil; {
		height := state.Height + 1
		executed, err := chain.ExecutedBlock{Block: l.children[state.BlockID]}, error(nil)
		if executed.Block == nil {
			executed, err = l.Store.History.ReadBlock(height)
		}
		if err == nil {
			executed, err = state.Apply(executed.Block)
		}
		if err == nil && l.isMissing[height] {
			err = l.Store.History.Append(executed)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		delete(l.isMissing, height)
	}
	return ctx.Err()
}
