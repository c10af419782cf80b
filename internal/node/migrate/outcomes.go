package migrate

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

// StateSource provides the states from which version-1 blocks can be executed.
type StateSource interface {
	NewGenesisState() *execution.State
	// LoadVersion1State returns the state of the oldest stored snapshot from minHeight on, or nil if
	// that is not under version 1. It may be wrong.
	LoadVersion1State(minHeight uint64) *execution.State
}

// Prover works on the snapshots and the history of one node.
type Prover struct {
	States  StateSource
	History *history.History
	// Depth is that of the chain's parameters.
	Depth uint64
	// Yield is called before each block.
	Yield func()
}

// ProveOutcomes proves or corrects the stored outcomes of version-1 blocks. The result is Report.UnprovenRanges.
//
// Such a block's header does not commit to its outcomes, but carries the digest of the block Depth heights
// below, which covers all earlier ones. So the newest blocks need a version-2 block, and those beside a
// gap need a backfill: the running node repeats the call after either.
func (p Prover) ProveOutcomes(ctx context.Context) (unproven []interval.Range, err error) {
	for _, held := range p.History.ListRanges() {
		if len(p.listUnchecked(held)) == 0 {
			continue
		}
		provable := held
		if last, _, err := p.History.ReadHeader(held.Last); err == nil && !last.HasResult() && held == p.History.GetNewestRange() {
			provable.Last -= min(held.Last, p.Depth)
		}
		if err := p.proveRange(ctx, provable); err != nil {
			return nil, err
		}
		unproven = append(unproven, p.listUnchecked(provable)...)
	}
	return unproven, nil
}

func (p Prover) listUnchecked(heights interval.Range) []interval.Range {
	if heights.Last < heights.First {
		return nil
	}
	return interval.Subtract([]interval.Range{heights}, p.History.ListCheckedRanges())
}

// proveRange starts from each snapshot among the consecutive stored heights, and then from the genesis, until none is unchecked.
func (p Prover) proveRange(ctx context.Context, heights interval.Range) error {
	for minHeight := heights.First - 1; len(p.listUnchecked(heights)) > 0; {
		base := p.States.LoadVersion1State(minHeight)
		if base == nil || base.Height > heights.Last {
			break
		}
		minHeight = base.Height + 1
		provenHeight, err := p.replayBlocks(ctx, base.Clone())
		// Only a proven digest above the snapshot proves the snapshot's own.
		if unchecked := p.listUnchecked(heights); err == nil && provenHeight > base.Height && len(unchecked) > 0 {
			err = p.rewindBlocks(ctx, base, unchecked[0].First)
		}
		if err != nil {
			return err
		}
	}
	if heights.First > 1 || len(p.listUnchecked(heights)) == 0 {
		return nil
	}
	_, err := p.replayBlocks(ctx, p.States.NewGenesisState())
	return err
}

// readBlock returns no block and no error for one that is missing or damaged.
func (p Prover) readBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error) {
	p.Yield()
	block, err := p.History.ReadBlock(height)
	if errors.Is(err, storage.ErrNotStored) || storage.IsDamage(err) {
		block, err = chain.ExecutedBlock{}, nil
	}
	return block, errors.Join(err, ctx.Err())
}

// replayBlocks executes the version-1 blocks after state, and confirms those whose digest a later header carries.
func (p Prover) replayBlocks(ctx context.Context, state *execution.State) (provenHeight uint64, err error) {
	baseHeight, corrections := state.Height, history.Corrections{}
	for state.Rules == chain.Rules1 {
		block, err := p.readBlock(ctx, state.Height+1)
		if err != nil {
			return 0, err
		} else if block.Block == nil {
			break
		}
		executed, err := state.Apply(block.Block)
		if err != nil {
			break // A faulty release stored the snapshot.
		}
		if provenHeight = block.Height; !block.HasResult() {
			provenHeight -= min(block.Height, p.Depth)
		}
		if !slices.Equal(executed.Outcomes, block.Outcomes) {
			corrections[block.Height] = executed.Outcomes
		}
	}
	if provenHeight <= baseHeight {
		return 0, nil
	}
	maps.DeleteFunc(corrections, func(height uint64, _ []chain.Outcome) bool { return height > provenHeight })
	return provenHeight, p.History.ConfirmOutcomes([]interval.Range{{First: baseHeight + 1, Last: provenHeight}}, corrections)
}

// rewindBlocks undoes the blocks from base down to firstHeight, and confirms those whose digests that proves.
func (p Prover) rewindBlocks(ctx context.Context, base *execution.State, firstHeight uint64) error {
	var proven []interval.Range
	corrections := history.Corrections{}
	rewinder := base.NewRewinder(func(height uint64) []chain.RosterChange {
		if block, err := p.History.ReadBlock(height); err == nil {
			return block.Changes
		}
		return nil // The block that needs them stays unchecked.
	})
	for height := base.Height; height >= max(firstHeight, 1); height-- {
		block, err := p.readBlock(ctx, height)
		if err != nil {
			return err
		} else if block.Block == nil {
			break
		}
		outcomes, isProven := rewinder.UndoBlock(block)
		if isProven && !slices.Equal(outcomes, block.Outcomes) {
			corrections[height] = outcomes
		}
		switch last := len(proven) - 1; {
		case !isProven:
		case last >= 0 && proven[last].First == height+1:
			proven[last].First = height
		default:
			proven = append(proven, interval.Range{First: height, Last: height})
		}
	}
	return p.History.ConfirmOutcomes(proven, corrections)
}
