package statesync

import (
	"context"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// recentHistoryBytes is how much one run of a node that is not an archive backfills: about
	// 760,000 transfers. Older look-ups go through peers.
	recentHistoryBytes = 64 << 20
	// maxRequestsPerSurvey spreads a long backfill over the network, and finds the peers that still
	// hold the heights that it has reached.
	maxRequestsPerSurvey = 64
	// maxSurveysWithoutHolder ends the backfill of a node that is not an archive: few peers hold the gap.
	maxSurveysWithoutHolder = 5
	// nonArchiveRateDivisor slows the backfill of a node that is not an archive. Many such nodes may
	// be added at once, and their history only saves look-ups at peers.
	nonArchiveRateDivisor = 8
)

// Backfiller fills the gaps of a history from the newest downwards. Only GetProgress may be called
// concurrently with its other methods.
type Backfiller struct {
	client         *Client
	history        *store.History
	bytesPerSecond float64
	storedBytes    int64
	// surveysWithoutHolder counts the consecutive surveys in which no peer held the gap.
	surveysWithoutHolder int
	progress             progressTracker
}

// NewBackfiller returns a Backfiller that stores at most bytesPerSecond on an archive node.
func NewBackfiller(client *Client, history *store.History, bytesPerSecond float64) *Backfiller {
	return &Backfiller{client: client, history: history, bytesPerSecond: bytesPerSecond}
}

// GetProgress reports on the gap that is being filled.
func (b *Backfiller) GetProgress() Progress { return b.progress.getProgress(time.Now()) }

// FillGaps returns nil once there is nothing more to backfill. After an error it can be called again.
//
// Outcomes cannot be checked without the ledger of their height. So it asks only peers that also
// hold the next depth blocks, the last of which made them compare their outcomes with the chain's digest.
func (b *Backfiller) FillGaps(ctx context.Context, depth uint64, isArchive bool) error {
	defer b.progress.reset()
	// Only an archive node seeks out other archive nodes, which would otherwise serve every new node.
	archiveCount, bytesPerSecond := 0, b.bytesPerSecond/nonArchiveRateDivisor
	if isArchive {
		archiveCount, bytesPerSecond = sampledArchives, b.bytesPerSecond
	}
	var peers survey
	// The tracker expects a rising height, so it is given the number of blocks stored.
	var storedBlocks uint64
	var meanBlockSize int64
	for request := 0; ; request++ {
		gap, ok := b.history.GetBackfillRange()
		if !ok || !isArchive && (b.storedBytes >= recentHistoryBytes || b.surveysWithoutHolder >= maxSurveysWithoutHolder) {
			return nil
		}
		startedAt := time.Now()
		b.progress.beginPhase(startedAt, PhaseBackfill, 0)
		if remainingBlocks := gap.Last - gap.First + 1; isArchive {
			b.progress.recordHeights(startedAt, storedBlocks, storedBlocks+remainingBlocks)
		} else if meanBlockSize > 0 {
			b.progress.recordHeights(startedAt, storedBlocks, storedBlocks+min(remainingBlocks, uint64((recentHistoryBytes-b.storedBytes)/meanBlockSize)))
		}
		if request%maxRequestsPerSurvey == 0 || len(peers.listHolders(gap.Last, gap.Last+depth)) == 0 {
			var err error
			if peers, err = b.client.takeSurvey(ctx, b.client.drawSample(archiveCount)); err != nil {
				return err
			}
		}
		holders := peers.excludeArchives(peers.listHolders(gap.Last, gap.Last+depth))
		if b.surveysWithoutHolder++; len(holders) > 0 {
			b.surveysWithoutHolder = 0
		}
		blocks, err := askAny(ctx, b.client, holders, request, func(peer chain.ValidatorID) ([]chain.ExecutedBlock, error) {
			blocks, err := b.client.fetchBlocks(ctx, peer, rangeRequest{From: gap.Last, To: gap.First})
			if err != nil {
				return nil, err
			}
			return blocks, b.history.Backfill(blocks)
		})
		if err != nil {
			return fmt.Errorf("backfill from height %d: %w", gap.Last, err)
		}
		var size int
		for _, block := range blocks {
			size += len(block.Bytes())
		}
		storedBlocks, b.storedBytes = storedBlocks+uint64(len(blocks)), b.storedBytes+int64(size)
		meanBlockSize = int64(size / len(blocks))
		if clock.Sleep(ctx, time.Duration(float64(size)/bytesPerSecond*float64(time.Second))-time.Since(startedAt)); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
