package statesync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
)

const (
	// recentHistoryBytes is how much one run of a node that is not an archive backfills, and how far all runs
	// extend its history downwards: about 760,000 transfers. Older look-ups go through peers.
	recentHistoryBytes = 64 << 20
	// maxRequestsPerSurvey spreads a long backfill over the network, and finds the peers that still
	// hold the heights that it has reached.
	maxRequestsPerSurvey = 64
	// maxSurveysWithoutHolder ends the backfill of a node that is not an archive: few peers hold the gap.
	maxSurveysWithoutHolder = 5
	// maxRepairBlocks is the longest gap that such a node fills whatever it has backfilled before.
	maxRepairBlocks = 64
	// nonArchiveRateDivisor slows the backfill of a node that is not an archive. Many such nodes may
	// be added at once, and their history only saves look-ups at peers.
	nonArchiveRateDivisor = 8
)

var errNoSpace = errors.New("the disk has too little free space for a backfill")

// Backfiller fills the gaps of a history from the newest downwards. Only one call of FillGaps may run at a time.
type Backfiller struct {
	client         *Client
	history        *history.History
	bytesPerSecond float64
	// maxRecentBytes is recentHistoryBytes, except in tests.
	maxRecentBytes, storedBytes int64
	// surveysWithoutHolder counts the consecutive runs in which no peer held a gap.
	surveysWithoutHolder int
	lostRanges           atomic.Pointer[[]interval.Range]
	progress             progressTracker
	// pruner is nil until ServeCopyRequests.
	pruner       *Pruner
	copyRequests chan copyRequest
	// hasSpace is nil until SetSpaceCheck.
	hasSpace func(isArchived bool) bool
}

// NewBackfiller returns a Backfiller that stores at most bytesPerSecond on an archive node.
func NewBackfiller(client *Client, history *history.History, bytesPerSecond float64) *Backfiller {
	b := &Backfiller{client: client, history: history, bytesPerSecond: bytesPerSecond, maxRecentBytes: recentHistoryBytes, copyRequests: make(chan copyRequest, maxCopyRequests)}
	b.lostRanges.Store(new([]interval.Range))
	return b
}

// SetSpaceCheck makes FillGaps return once hasSpace returns false before a request. isArchived says that
// the blocks are on another archive node. It must precede FillGaps.
func (b *Backfiller) SetSpaceCheck(hasSpace func(isArchived bool) bool) { b.hasSpace = hasSpace }

// GetProgress reports on the gap that is being filled.
func (b *Backfiller) GetProgress() Progress { return b.progress.getProgress(time.Now()) }

// ListLostRanges returns, in ascending order, the heights that this archive node lacks, and that every
// other archive node and every member lacked when FillGaps last asked them all. That is only a report: a
// node outside the roster may hold them, so no answer to a client and no deletion depends on it.
func (b *Backfiller) ListLostRanges() []interval.Range {
	gaps := b.history.ListBackfillRanges()
	return slices.DeleteFunc(slices.Clone(*b.lostRanges.Load()), func(lost interval.Range) bool {
		return !slices.ContainsFunc(gaps, func(gap interval.Range) bool { return gap.Contains(lost.First) && gap.Contains(lost.Last) })
	})
}

// backfillRun is the state of one call of FillGaps.
type backfillRun struct {
	*Backfiller
	isArchive bool
	peers     survey
	// maxHeight is the greatest height that the run has not skipped for want of a holder.
	maxHeight  uint64
	lostRanges []interval.Range
	// isConclusive says that every peer that may hold a skipped height has answered.
	isConclusive               bool
	requestCount, storedBlocks uint64
	meanBlockSize              int64
}

// FillGaps stores the missing blocks that peers hold. It returns nil once there is nothing more to
// backfill or, unless isArchive, once HasCopyRequests. It can be called again after an error.
//
// Every outcome is checked against its block's header. Under version 1, it is as proven as at its sender.
func (b *Backfiller) FillGaps(ctx context.Context, isArchive bool) error {
	defer b.progress.reset()
	run := backfillRun{Backfiller: b, isArchive: isArchive, maxHeight: math.MaxUint64, isConclusive: true}
	for gap, ok := run.findNextGap(); ok; gap, ok = run.findNextGap() {
		if err := run.shortenGap(ctx, gap); errors.Is(err, errNoSpace) {
			return nil
		} else if err != nil {
			return fmt.Errorf("backfill from height %d: %w", gap.Last, err)
		}
		if !isArchive && b.HasCopyRequests() {
			return nil
		}
	}
	if slices.Reverse(run.lostRanges); isArchive && run.isConclusive {
		b.lostRanges.Store(&run.lostRanges)
	}
	if run.maxHeight == math.MaxUint64 {
		return nil
	}
	b.surveysWithoutHolder++
	return fmt.Errorf("backfill height %d: %w", run.maxHeight+1, errNoPeers)
}

// isRepair reports whether gap is what damage leaves: a few blocks between stored ones.
func (r *backfillRun) isRepair(gap interval.Range) bool {
	return gap.Last-gap.First < maxRepairBlocks && slices.ContainsFunc(r.history.ListRanges(), func(stored interval.Range) bool { return stored.Last+1 == gap.First })
}

// getRemainingBytes returns how much of gap a node that is not an archive may still fill. Below its oldest block, the
// stored backfills of earlier runs count too, or each restart would download as much again. They never prevent a repair.
func (r *backfillRun) getRemainingBytes(gap interval.Range) int64 {
	usedBytes := r.storedBytes
	isOldest := !slices.ContainsFunc(r.history.ListRanges(), func(stored interval.Range) bool { return stored.First < gap.First })
	if isOldest && len(interval.Intersect(r.history.ListQuarantinedGaps(), []interval.Range{gap})) == 0 {
		usedBytes = max(usedBytes, r.history.SumBackfilledBytes())
	}
	return max(0, r.maxRecentBytes-usedBytes)
}

func (r *backfillRun) findNextGap() (interval.Range, bool) {
	for _, gap := range r.history.ListBackfillRanges() {
		hasBudget := r.isArchive || r.getRemainingBytes(gap) > 0 && r.surveysWithoutHolder < maxSurveysWithoutHolder
		if gap.First <= min(gap.Last, r.maxHeight) && (hasBudget || r.isRepair(gap)) {
			return interval.Range{First: gap.First, Last: min(gap.Last, r.maxHeight)}, true
		}
	}
	return interval.Range{}, false
}

// shortenGap stores one reply's worth of the highest blocks of gap, or skips those that no peer holds.
func (r *backfillRun) shortenGap(ctx context.Context, gap interval.Range) error {
	startedAt := time.Now()
	r.recordProgress(startedAt, gap)
	if r.requestCount%maxRequestsPerSurvey == 0 || len(r.listHolders(gap.Last)) == 0 {
		// Only an archive node and a repair seek out archive nodes, which would otherwise serve every new node.
		archiveCount := 0
		if r.isArchive || r.isRepair(gap) {
			archiveCount = allArchives
		}
		r.peers, _ = r.client.takeSurveyUntil(ctx, r.client.drawSample(archiveCount), requireHolder(gap.Last)) // skipHeights notices silent peers.
		if r.isArchive && len(r.listHolders(gap.Last)) == 0 {
			r.searchHolder(ctx, gap)
		}
	}
	holders := r.listHolders(gap.Last)
	if len(holders) == 0 {
		r.skipHeights(gap)
		return ctx.Err()
	}
	isArchived := slices.ContainsFunc(r.peers.listHolders(gap.Last, gap.Last), func(peer chain.ValidatorID) bool { return r.peers.summaries[peer].IsArchive })
	if r.hasSpace != nil && !r.hasSpace(isArchived) {
		return errNoSpace
	}
	r.requestCount, r.surveysWithoutHolder = r.requestCount+1, 0
	size, err := r.storeBlocks(ctx, holders, gap)
	if errors.Is(err, errUnproven) { // A lower span may have a proof.
		r.maxHeight, r.isConclusive = max(gap.First, r.history.GetAccumulator().GetSpan(gap.Last).First)-1, false
		return ctx.Err()
	} else if err != nil {
		return err
	}
	return r.limitRate(ctx, startedAt, size)
}

// recordProgress gives the tracker the number of blocks stored, since it expects a rising height.
func (r *backfillRun) recordProgress(now time.Time, gap interval.Range) {
	r.progress.beginPhase(now, PhaseBackfill, 0)
	if remainingBlocks := gap.Last - gap.First + 1; r.isArchive {
		r.progress.recordHeights(now, r.storedBlocks, r.storedBlocks+remainingBlocks)
	} else if r.meanBlockSize > 0 {
		r.progress.recordHeights(now, r.storedBlocks, r.storedBlocks+min(remainingBlocks, uint64(r.getRemainingBytes(gap)/r.meanBlockSize)))
	}
}

// listHolders returns the peers to fetch height from.
func (r *backfillRun) listHolders(height uint64) []chain.ValidatorID {
	return r.peers.excludeArchives(r.peers.listHolders(height, height))
}

// searchHolder asks the peers outside the sample for gap.Last, since only a few keep a block that no archive
// node has. For a gap that is known to be lost it asks one batch, in case a holder has returned.
func (r *backfillRun) searchHolder(ctx context.Context, gap interval.Range) {
	rankHeight, maxPeerCount := gap.Last, math.MaxInt
	if r.isKnownLost(gap) {
		rankHeight, maxPeerCount = gap.First+rand.N(gap.Last-gap.First+1), holderBatchSize
	}
	r.peers = r.client.searchHolder(ctx, r.peers, gap.Last, rankHeight, maxPeerCount)
}

func (r *backfillRun) isKnownLost(heights interval.Range) bool {
	return len(interval.Subtract([]interval.Range{heights}, r.ListLostRanges())) == 0
}

// skipHeights lowers maxHeight to the next height of gap that a surveyed peer holds.
func (r *backfillRun) skipHeights(gap interval.Range) {
	r.maxHeight = gap.First - 1
	for _, offer := range r.peers.summaries {
		for _, stored := range offer.Ranges {
			if stored.Last < gap.Last {
				r.maxHeight = max(r.maxHeight, stored.Last)
			}
		}
	}
	r.lostRanges = append(r.lostRanges, interval.Range{First: r.maxHeight + 1, Last: gap.Last})
	r.isConclusive = r.isConclusive && r.client.haveAllReplied(r.peers)
}

// storeBlocks returns the size of the blocks that it stored.
func (r *backfillRun) storeBlocks(ctx context.Context, holders []chain.ValidatorID, gap interval.Range) (size int64, err error) {
	acceptedID, err := r.client.findAncestorID(ctx, gap.Last, holders...)
	if err != nil {
		return 0, err
	}
	var blocks []chain.ExecutedBlock
	err = downloadFromAny(ctx, r.client, holders, int(r.requestCount), func(ctx context.Context, peer chain.ValidatorID) ([]chain.ExecutedBlock, error) {
		return r.client.fetchBlocks(ctx, peer, rangeRequest{From: gap.Last, To: gap.First})
	}, func(source chain.ValidatorID, reply []chain.ExecutedBlock) (err error) {
		blocks = reply
		if err := r.adoptOutcomeProofs(blocks, r.peers.summaries[source]); err != nil {
			return err
		}
		return r.history.BackfillFrom(acceptedID, blocks)
	})
	if err != nil || len(blocks) == 0 {
		return 0, err
	}
	size = sumBlockSizes(blocks)
	r.storedBlocks, r.storedBytes, r.meanBlockSize = r.storedBlocks+uint64(len(blocks)), r.storedBytes+size, size/int64(len(blocks))
	return size, nil
}
