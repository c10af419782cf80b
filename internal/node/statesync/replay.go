package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/clock"
)

// maxNonArchiveReplay is the greatest height up to which a node that is not an archive replays the
// chain. It backfills no higher version-1 block, and leaves look-ups there to its peers.
const maxNonArchiveReplay = 4096

// genesisReplay finds the outcomes of version-1 blocks. Their headers do not commit to outcomes, and
// a node of release 1 may have stored wrong ones, so only executing the chain from the genesis can.
type genesisReplay struct {
	newGenesisState func() *execution.State
	// state is nil unless a replay was interrupted.
	state *execution.State
	// fingerprints has one entry for each replayed height, from 1 on.
	fingerprints []fingerprint
	// corrections holds the outcomes of the blocks that arrived with wrong ones.
	corrections map[uint64][]chain.Outcome
}

// fingerprint identifies a block with its outcomes.
type fingerprint [16]byte

func computeFingerprint(block chain.ExecutedBlock) fingerprint {
	outcomesHash := chain.HashOutcomes(block.Outcomes)
	hash := chain.ComputeHash(slices.Concat(block.ID[:], outcomesHash[:]))
	return fingerprint(hash[:])
}

// SetGenesisState gives the Backfiller the means to replay the chain. Without it, FillGaps stores no
// version-1 block. It must not be called during FillGaps.
func (b *Backfiller) SetGenesisState(newGenesisState func() *execution.State) {
	b.replay.newGenesisState = newGenesisState
}

// correctOutcomes gives the version-1 blocks among blocks, which descend, the outcomes of a replay.
// It returns the prefix of blocks whose outcomes are certain.
func (r *backfillRun) correctOutcomes(ctx context.Context, blocks []chain.ExecutedBlock) ([]chain.ExecutedBlock, error) {
	first := slices.IndexFunc(blocks, func(block chain.ExecutedBlock) bool { return !block.HasResult() })
	if first < 0 {
		return blocks, nil
	}
	height := blocks[first].Height
	if !r.isArchive && (height > maxNonArchiveReplay || r.replayUpTo(ctx, height) != nil) {
		if r.replay.state = nil; ctx.Err() == nil {
			r.uncheckedHeight = height
		}
		return blocks[:first], ctx.Err()
	}
	if err := r.replayUpTo(ctx, height); err != nil {
		return nil, fmt.Errorf("replay the chain to check the outcomes of version-1 block %d: %w", height, err)
	}
	for index := first; index < len(blocks); index++ {
		block := &blocks[index]
		if outcomes, isCorrected := r.replay.corrections[block.Height]; isCorrected {
			block.Outcomes = outcomes
		}
		if block.Height == 0 || block.Height > height || computeFingerprint(*block) != r.replay.fingerprints[block.Height-1] {
			return nil, fmt.Errorf("block %d or its outcomes differ from those of a replay from the genesis", block.Height)
		}
	}
	return blocks, nil
}

// replayUpTo extends fingerprints to height. After an error, the next call resumes.
func (r *backfillRun) replayUpTo(ctx context.Context, height uint64) error {
	replay := &r.replay
	switch {
	case uint64(len(replay.fingerprints)) >= height:
		return nil
	case replay.newGenesisState == nil:
		return errors.New("the genesis is not loaded")
	case replay.state == nil:
		replay.state, replay.fingerprints, replay.corrections = replay.newGenesisState(), nil, map[uint64][]chain.Outcome{}
	}
	var peers survey
	for replay.state.Height < height {
		blocks, err := r.readAscending(ctx, &peers, replay.state.Height+1, height)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			executed, err := replay.state.Apply(block.Block)
			if err != nil {
				replay.state, replay.fingerprints = nil, nil
				return err
			}
			if replay.fingerprints = append(replay.fingerprints, computeFingerprint(executed)); !slices.Equal(executed.Outcomes, block.Outcomes) {
				replay.corrections[block.Height] = executed.Outcomes
			}
		}
	}
	replay.state = nil
	return nil
}

// readAscending returns at least one block from first on, out of the history or from peers.
func (r *backfillRun) readAscending(ctx context.Context, peers *survey, first, last uint64) ([]chain.ExecutedBlock, error) {
	if block, err := r.history.ReadBlock(first); err == nil {
		return []chain.ExecutedBlock{block}, ctx.Err()
	}
	if len(peers.listHolders(first, first)) == 0 {
		*peers, _ = r.client.takeSurvey(ctx, r.client.drawSample(allArchives)) // Without a holder, askAny fails.
	}
	startedAt := time.Now()
	blocks, err := askAny(ctx, r.client, peers.excludeArchives(peers.listHolders(first, first)), int(first), func(peer chain.ValidatorID) ([]chain.ExecutedBlock, error) {
		return r.client.fetchBlocks(ctx, peer, rangeRequest{From: first, To: last})
	})
	if err != nil {
		return nil, fmt.Errorf("fetch block %d: %w", first, err)
	}
	return blocks, r.limitRate(ctx, startedAt, sumBlockSizes(blocks))
}

func sumBlockSizes(blocks []chain.ExecutedBlock) (size int64) {
	for _, block := range blocks {
		size += int64(len(block.Bytes()))
	}
	return size
}

// limitRate sleeps until a download of size bytes, begun at startedAt, is within the backfill rate.
func (r *backfillRun) limitRate(ctx context.Context, startedAt time.Time, size int64) error {
	bytesPerSecond := r.bytesPerSecond
	if !r.isArchive {
		bytesPerSecond /= nonArchiveRateDivisor
	}
	clock.Sleep(ctx, time.Duration(float64(size)/bytesPerSecond*float64(time.Second))-time.Since(startedAt))
	return ctx.Err()
}
