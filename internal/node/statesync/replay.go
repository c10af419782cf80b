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

// maxNonArchiveReplay is the greatest height up to which a node that is not an archive downloads the
// chain to replay it. It backfills no higher version-1 block, and leaves look-ups there to its peers.
const maxNonArchiveReplay = 4096

// replay finds the outcomes of version-1 blocks by executing them. Their headers do not commit to
// outcomes, but a digest covers those of all blocks up to its height. So a later header that carries the
// replay's digest proves them, whichever release this node runs.
type replay struct {
	// state is nil once the replay has passed the last version-1 block, or has reached its goal.
	state      *execution.State
	baseHeight uint64
	// provenHeight is the greatest height whose digest an executed header carries.
	provenHeight uint64
	// fingerprints has one entry for each executed version-1 height above baseHeight.
	fingerprints []fingerprint
	// corrections holds the outcomes of the blocks that were read with other ones.
	corrections history.Corrections
}

// fingerprint identifies a block with its outcomes.
type fingerprint [16]byte

func computeFingerprint(block chain.ExecutedBlock) fingerprint {
	outcomesHash := chain.HashOutcomes(block.Outcomes)
	hash := chain.ComputeHash(slices.Concat(block.ID[:], outcomesHash[:]))
	return fingerprint(hash[:])
}

func newReplay(base *execution.State) *replay {
	return &replay{state: base, baseHeight: base.Height, provenHeight: base.Height, corrections: history.Corrections{}}
}

func (p *replay) executeBlock(block chain.ExecutedBlock, depth uint64) error {
	executed, err := p.state.Apply(block.Block)
	if err != nil {
		return err
	}
	if block.HasResult() {
		p.state, p.provenHeight = nil, block.Height
		return nil
	}
	p.provenHeight = max(p.provenHeight, block.Height-min(block.Height, depth))
	if p.fingerprints = append(p.fingerprints, computeFingerprint(executed)); !slices.Equal(executed.Outcomes, block.Outcomes) {
		p.corrections[block.Height] = executed.Outcomes
	}
	return nil
}

// listProven returns the heights that the replay has proven, and their corrections.
func (p *replay) listProven() ([]interval.Range, history.Corrections) {
	corrections := maps.Clone(p.corrections)
	maps.DeleteFunc(corrections, func(height uint64, _ []chain.Outcome) bool { return height > p.provenHeight })
	if p.provenHeight == p.baseHeight {
		return nil, nil
	}
	return []interval.Range{{First: p.baseHeight + 1, Last: p.provenHeight}}, corrections
}

// correctOutcomes gives the version-1 blocks among blocks, which descend, the outcomes of a replay.
// It returns the prefix of blocks that may be stored. source is the summary of their sender.
func (r *backfillRun) correctOutcomes(ctx context.Context, blocks []chain.ExecutedBlock, source summary) ([]chain.ExecutedBlock, error) {
	first := slices.IndexFunc(blocks, func(block chain.ExecutedBlock) bool { return !block.HasResult() })
	if first < 0 {
		return blocks, nil
	}
	height := blocks[first].Height
	if !r.isArchive && (height > maxNonArchiveReplay || r.replayFromGenesis(ctx, height) != nil) {
		if r.genesisReplay = nil; ctx.Err() == nil {
			r.uncheckedHeight = height
		}
		return blocks[:first], ctx.Err()
	}
	if err := r.replayFromGenesis(ctx, height); errors.Is(err, errNoPeers) {
		return r.adoptOutcomes(blocks, height, source)
	} else if err != nil {
		return nil, fmt.Errorf("replay the chain to check the outcomes of version-1 block %d: %w", height, err)
	}
	fingerprints := r.genesisReplay.fingerprints
	for index := first; index < len(blocks); index++ {
		block := &blocks[index]
		if outcomes, isCorrected := r.genesisReplay.corrections[block.Height]; isCorrected {
			block.Outcomes = outcomes
		}
		if block.Height == 0 || block.Height > min(height, uint64(len(fingerprints))) || computeFingerprint(*block) != fingerprints[block.Height-1] {
			return nil, fmt.Errorf("block %d or its outcomes differ from those of a replay from the genesis", block.Height)
		}
	}
	return blocks, nil
}

// adoptOutcomes is correctOutcomes for the version-1 blocks up to lastHeight that a gap keeps genesisReplay from
// proving. Their outcomes count as checked only where source has proven them.
func (r *backfillRun) adoptOutcomes(blocks []chain.ExecutedBlock, lastHeight uint64, source summary) ([]chain.ExecutedBlock, error) {
	blocks = slices.DeleteFunc(blocks, func(block chain.ExecutedBlock) bool { return block.Height <= r.genesisReplay.provenHeight })
	heights := interval.Range{First: blocks[len(blocks)-1].Height, Last: lastHeight}
	if heights.First <= r.genesisReplay.state.Height {
		r.genesisReplay = nil // If it resumed, it would confirm stored outcomes that it has not compared.
	}
	return blocks, r.history.ReplaceConfirmations(heights, interval.Intersect([]interval.Range{heights}, source.excludeUnchecked().Ranges))
}

// replayFromGenesis extends genesisReplay until it proves height, and confirms in the history what it
// has proven, also after an error. The next call then resumes.
func (r *backfillRun) replayFromGenesis(ctx context.Context, height uint64) error {
	if r.states == nil {
		return errors.New("the genesis is not loaded")
	}
	if p := r.genesisReplay; p == nil || p.state == nil && p.provenHeight < height {
		r.genesisReplay, r.confirmedHeight = newReplay(r.states.NewGenesisState()), 0
	}
	err := r.extendReplay(ctx, r.genesisReplay, height)
	if err == nil {
		r.genesisReplay.state = nil
	}
	if r.genesisReplay.provenHeight > r.confirmedHeight {
		if err := r.history.ConfirmOutcomes(r.genesisReplay.listProven()); err != nil {
			return err
		}
		r.confirmedHeight = r.genesisReplay.provenHeight
	}
	return err
}

// extendReplay executes blocks until p proves height.
func (r *backfillRun) extendReplay(ctx context.Context, p *replay, height uint64) error {
	var peers survey
	for pacer := newCPUPacer(); p.provenHeight < height && p.state != nil; pacer.yield(ctx) {
		blocks, err := r.readAscending(ctx, &peers, p.state.Height+1, height+r.depth)
		if err != nil {
			return err
		}
		for index := 0; index < len(blocks) && p.state != nil; index++ {
			if err := p.executeBlock(blocks[index], r.depth); err != nil {
				return err
			}
		}
	}
	return nil
}

// readAscending returns at least one block from first on, out of the history or from peers.
func (r *backfillRun) readAscending(ctx context.Context, peers *survey, first, last uint64) ([]chain.ExecutedBlock, error) {
	// A block that is stored must be compared, so any other error ends the attempt.
	if block, err := r.history.ReadBlock(first); !errors.Is(err, storage.ErrNotStored) {
		return []chain.ExecutedBlock{block}, errors.Join(err, ctx.Err())
	}
	if len(peers.listHolders(first, first)) == 0 {
		*peers, _ = r.client.takeSurveyUntil(ctx, r.client.drawSample(allArchives), requireHolder(first)) // Without a holder, askAny fails.
	}
	startedAt := time.Now()
	var blocks []chain.ExecutedBlock
	err := downloadFromAny(ctx, r.client, peers.excludeArchives(peers.listHolders(first, first)), int(first), func(ctx context.Context, peer chain.ValidatorID) ([]chain.ExecutedBlock, error) {
		return r.client.fetchBlocks(ctx, peer, rangeRequest{From: first, To: last})
	}, func(_ chain.ValidatorID, reply []chain.ExecutedBlock) error {
		blocks = reply
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("fetch block %d: %w", first, err)
	}
	// The stored blocks among them must be compared too.
	if index := slices.IndexFunc(blocks[1:], func(block chain.ExecutedBlock) bool { return r.history.HoldsHeight(block.Height) }); index >= 0 {
		blocks = blocks[:1+index]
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
