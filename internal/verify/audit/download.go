package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	// maxOptionalTransfers bounds the replay of blocks that are older than every answer to check.
	// Past it, only their headers are read.
	maxOptionalTransfers = 2_000_000
	// minReplayedBlocks is the number of most recent blocks that are always replayed.
	minReplayedBlocks = 256
	// streamIdleTimeout is how long a node may take to send a block that it has accepted.
	streamIdleTimeout = 5 * time.Second
	progressInterval  = 5 * time.Second
)

var (
	errForked = errors.New("its chain does not extend the reference chain")
)

// blockSource is a node that had the blocks from firstHeight to lastHeight when it last answered.
type blockSource struct {
	node                    *auditedNode
	firstHeight, lastHeight uint64
	rank                    int // 0 for a serving node, otherwise 1
}

// listSources returns the stored ranges that end above the reference chain, best first.
func (a *auditor) listSources() []blockSource {
	var sources []blockSource
	nextHeight := a.reference.height + 1
	filter := inventory.EpochFilter{MinEpoch: a.announcedEpoch}
	for _, view := range a.getViews() {
		if view.isAnswering() {
			filter.AddStatus(&view.status)
		}
	}
	for _, node := range a.listNodes() {
		view := node.getView()
		if node.forked || !view.isAnswering() || view.height < nextHeight || filter.Excludes(&view.status) {
			continue
		}
		rank := 0
		if !client.IsServing(view.status.Health) {
			rank = 1
		}
		for _, stored := range view.listStoredRanges() {
			if stored.Last >= nextHeight {
				sources = append(sources, blockSource{node, max(stored.First, nextHeight), stored.Last, rank})
			}
		}
	}
	slices.SortStableFunc(sources, func(x, y blockSource) int {
		return cmp.Or(cmp.Compare(x.firstHeight, y.firstHeight), cmp.Compare(x.rank, y.rank), cmp.Compare(y.lastHeight, x.lastHeight))
	})
	return sources
}

// getHighestHeight returns the highest height of any node that answers and has not forked.
func (a *auditor) getHighestHeight() (height uint64) {
	for _, node := range a.listNodes() {
		if view := node.getView(); view.isAnswering() && !node.forked {
			height = max(height, view.height)
		}
	}
	return height
}

// extendReference reads blocks up to targetHeight, trying each source once. It skips heights
// only if no serving node claims to store them. The reference's height shows how far it got.
func (a *auditor) extendReference(ctx context.Context, targetHeight uint64) {
	if a.reference.height >= targetHeight {
		return
	}
	maySkip := true
	for _, source := range a.listSources() {
		lastHeight := min(targetHeight, source.lastHeight)
		if ctx.Err() != nil || lastHeight <= a.reference.height || lastHeight < source.firstHeight {
			continue
		}
		if source.firstHeight > a.reference.height+1 {
			if !maySkip {
				return
			}
			a.reference.skipToHeight(source.firstHeight)
		}
		if err := a.readBlocks(ctx, source.node, lastHeight); err != nil {
			source.node.forked = errors.Is(err, errForked)
			maySkip = maySkip && source.rank > 0
			a.lastDownloadError = fmt.Errorf("%s: %w", source.node.Name, err)
		}
	}
}

// readBlocks extends the reference chain to lastHeight from one node.
func (a *auditor) readBlocks(ctx context.Context, node *auditedNode, lastHeight uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(streamIdleTimeout, cancel)
	defer idleTimer.Stop()
	resetTimer := func() { idleTimer.Reset(streamIdleTimeout) }
	recordProgress := func() {
		resetTimer()
		a.reportPeriodicProgress()
	}
	for a.reference.height < lastHeight {
		firstHeight := a.reference.height + 1
		var err error
		if a.isOverReplayLimit() {
			err = a.streamHeaders(ctx, node, min(lastHeight, a.requiredHeight-1), recordProgress)
		} else {
			err = a.replayBlocks(node, streamConcurrently(ctx, node.api, firstHeight, lastHeight, resetTimer), recordProgress)
		}
		if err != nil {
			return err
		}
		if a.reference.height < firstHeight {
			return fmt.Errorf("the stream of blocks ended before height %d", firstHeight)
		}
	}
	return nil
}

// isOverReplayLimit reports whether only the header of the next block is to be read.
func (a *auditor) isOverReplayLimit() bool {
	return a.reference.height+1 < a.requiredHeight && a.reference.transferCount >= a.optionalTransferLimit
}

func (a *auditor) streamHeaders(ctx context.Context, node *auditedNode, lastHeight uint64, recordProgress func()) error {
	for header, err := range node.api.StreamHeaders(ctx, a.reference.height+1, lastHeight) {
		if err == nil {
			err = a.reference.appendHeader(node.Name, header)
		}
		if err != nil {
			return err
		}
		recordProgress()
	}
	return nil
}

func (a *auditor) replayBlocks(node *auditedNode, blocks iter.Seq2[client.Block, error], recordProgress func()) error {
	for block, err := range blocks {
		if err == nil {
			err = a.reference.appendBlock(node.Name, block)
		}
		if err != nil || a.isOverReplayLimit() {
			return err
		}
		if len(block.Transfers) > 0 && int(block.Transfers[0].From) < a.genesis.AccountCount {
			a.activeAccount.Store(block.Transfers[0].From)
		}
		recordProgress()
	}
	return nil
}

// setRequiredHeight chooses the height from which blocks are replayed whatever their size.
func (a *auditor) setRequiredHeight(lowestAnswerHeight uint64) {
	highest := a.getHighestHeight()
	a.requiredHeight = min(highest-min(highest, minReplayedBlocks), cmp.Or(lowestAnswerHeight, math.MaxUint64))
	if a.options.ReplayAll {
		a.requiredHeight = 0
	}
}

func (a *auditor) reportPeriodicProgress() {
	a.reportThrottledProgress("checked up to height %d, %d transfers", a.reference.height, a.reference.transferCount)
}

// reportThrottledProgress reports at most one line in each progressInterval.
func (a *auditor) reportThrottledProgress(format string, arguments ...any) {
	if time.Since(a.lastProgressTime) >= progressInterval {
		a.lastProgressTime = time.Now()
		a.findings.reportProgress(format, arguments...)
	}
}
