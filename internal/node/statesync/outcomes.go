package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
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

// SetStateSource gives the Backfiller the means to replay the chain. Without it, FillGaps stores no
// version-1 block. It must not be called during FillGaps or CheckOutcomes.
func (b *Backfiller) SetStateSource(states StateSource) { b.states = states }

// CheckOutcomes proves or corrects the outcomes of the history's unchecked blocks. The chain must have
// reached version 2. It returns nil once it can do no more, and can be called again after an error.
//
// It replays the chain from the genesis if the node holds all of it. Otherwise, or if that fails, it works
// from a snapshot. What that cannot prove stays unchecked, except on an archive, which downloads what it lacks.
func (b *Backfiller) CheckOutcomes(ctx context.Context, depth uint64, isArchive bool) (err error) {
	unchecked := b.history.ListUncheckedRanges()
	if len(unchecked) == 0 {
		return nil
	}
	run := backfillRun{Backfiller: b, depth: depth, isArchive: isArchive}
	lastHeight, held := unchecked[len(unchecked)-1].Last, summary{Ranges: b.history.ListRanges()}
	isWhole := held.findRange(lastHeight).First == 1
	if isWhole {
		err = run.replayFromGenesis(ctx, lastHeight)
	}
	if (!isWhole || err != nil) && !b.hasCheckedFromSnapshot {
		snapshotErr := run.checkFromSnapshot(ctx, held.findRange(lastHeight).First, lastHeight)
		err, b.hasCheckedFromSnapshot = errors.Join(err, snapshotErr), snapshotErr == nil
	}
	if !isWhole && isArchive && len(b.history.ListUncheckedRanges()) > 0 {
		err = run.replayFromGenesis(ctx, lastHeight)
	}
	if err != nil {
		return fmt.Errorf("check the outcomes of the version-1 blocks up to height %d: %w", lastHeight, err)
	}
	return nil
}

// checkFromSnapshot checks the stored blocks from firstHeight to lastHeight: those above a snapshot by a
// replay, which also proves the snapshot's digests, and those below it by undoing them.
func (r *backfillRun) checkFromSnapshot(ctx context.Context, firstHeight, lastHeight uint64) (failures error) {
	for base := r.states.LoadVersion1State(firstHeight - 1); base != nil; base = r.states.LoadVersion1State(base.Height + 1) {
		p := newReplay(base.Clone())
		if err := r.extendReplay(ctx, p, max(lastHeight, base.Height+1)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("replay from the snapshot at height %d: %w", base.Height, err))
			continue
		}
		proven, corrections := p.listProven()
		provenBelow, correctionsBelow, err := r.rewindBlocks(ctx, base)
		if err != nil {
			return err
		}
		maps.Copy(correctionsBelow, corrections)
		return r.history.ConfirmOutcomes(append(proven, provenBelow...), correctionsBelow)
	}
	return failures
}

// rewindBlocks returns the heights from base downwards, as far as they are stored, whose outcomes are proven, and their corrections.
func (r *backfillRun) rewindBlocks(ctx context.Context, base *execution.State) (proven []interval.Range, corrections history.Corrections, err error) {
	corrections, pacer := history.Corrections{}, newCPUPacer()
	rewinder := base.NewRewinder(func(height uint64) []chain.RosterChange {
		if block, err := r.history.ReadBlock(height); err == nil {
			return block.Changes
		}
		return nil // The block that needs them stays unchecked.
	})
	for height := base.Height; height > 0 && ctx.Err() == nil; height-- {
		block, err := r.history.ReadBlock(height)
		if errors.Is(err, storage.ErrNotStored) {
			break
		} else if err != nil {
			return nil, nil, err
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
		pacer.yield(ctx)
	}
	return proven, corrections, ctx.Err()
}

// cpuPacer keeps a long computation to half of the time, in slices that do not delay a vote.
type cpuPacer struct{ resumedAt time.Time }

func newCPUPacer() *cpuPacer { return &cpuPacer{time.Now()} }

func (p *cpuPacer) yield(ctx context.Context) {
	const sliceTime = 5 * time.Millisecond
	if time.Since(p.resumedAt) >= sliceTime {
		clock.Sleep(ctx, sliceTime)
		p.resumedAt = time.Now()
	}
}
