package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

const (
	// readAheadBlocks bounds the batch of a sequential read. maxBlocksReplySize usually ends it first.
	readAheadBlocks = 1024
	// A read with a deadline sizes its batch to take readAheadDuration at the rate of the previous one.
	// After readAheadTimeout it requests only its own item.
	readAheadDuration = time.Second
	readAheadTimeout  = 2 * time.Second
	// singleItemTimeout replaces a read's deadline once it downloads only its own item. No retry could request
	// less, and bulkIdleTimeout ends the call to a silent holder.
	singleItemTimeout = 25 * time.Second
	// maxReadAheadGrowth bounds the effect of an overestimated round trip on the size of a batch.
	maxReadAheadGrowth = 8
	// maxCachedBatches is the number of sequential readers that need no call for each block. A new
	// batch replaces the oldest.
	maxCachedBatches = 4
)

// ErrGone means that the chain has discarded a block, and that no sampled peer supplies it.
var ErrGone = errors.New("no node holds it any more")

type callerContextKey struct{}

// WithSearchTimeout returns the context of a read for caller. timeout bounds its search for a holder. The end of
// caller only ends its retries at busy holders: a download completes, so that a repeated read finds it in the cache.
func WithSearchTimeout(caller context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithValue(context.WithoutCancel(caller), callerContextKey{}, caller), timeout)
}

func hasCallerEnded(ctx context.Context) bool {
	caller, isKnown := ctx.Value(callerContextKey{}).(context.Context)
	return isKnown && caller.Err() != nil
}

// RemoteHistory reads from peers the accepted blocks that the local history lacks. A read returns
// ErrGone, or another error if it cannot tell. The deadline of a read bounds the search for a holder, and
// singleItemTimeout then bounds the download. It is safe for concurrent use.
type RemoteHistory struct {
	client *Client
	// surveySlot is held during a survey, so that concurrent reads share it.
	surveySlot *semaphore.Weighted
	lastSurvey atomic.Pointer[sharedSurvey]
	// retrySlot limits the surveys after failed downloads to one at a time.
	retrySlot *semaphore.Weighted

	blocks  batchCache[chain.ExecutedBlock]
	bodies  batchCache[chain.ExecutedBlock]
	headers batchCache[linkedHeader]
}

// NewRemoteHistory returns a RemoteHistory that asks peers through client.
func NewRemoteHistory(client *Client) *RemoteHistory {
	return &RemoteHistory{
		surveySlot: semaphore.NewWeighted(1),
		retrySlot:  semaphore.NewWeighted(1),
		client:     client,
		blocks:     batchCache[chain.ExecutedBlock]{needsOutcomes: true, getID: func(block chain.ExecutedBlock) chain.Hash { return block.ID }},
		headers:    batchCache[linkedHeader]{getID: func(header linkedHeader) chain.Hash { return header.id }},
	}
}

// ReadBlock returns the block at a height that this node has accepted. It asks only
// peers that have checked its outcomes.
func (h *RemoteHistory) ReadBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error) {
	return h.readBlock(ctx, &h.blocks, height)
}

// ReadBody is ReadBlock without the outcomes, which any holder can serve. The caller must link the block to its chain.
func (h *RemoteHistory) ReadBody(ctx context.Context, height uint64) (*chain.Block, error) {
	block, err := h.readBlock(ctx, &h.bodies, height)
	return block.Block, err
}

func (h *RemoteHistory) readBlock(ctx context.Context, cache *batchCache[chain.ExecutedBlock], height uint64) (chain.ExecutedBlock, error) {
	return readRemote(ctx, h, cache, height, func(ctx context.Context, peer chain.ValidatorID, last uint64) ([]chain.ExecutedBlock, error) {
		blocks, err := h.client.fetchBlocks(ctx, peer, rangeRequest{From: height, To: last})
		for index, block := range blocks {
			if expected := height + uint64(index); block.Height != expected {
				return nil, fmt.Errorf("blocks reply has height %d, expected %d", block.Height, expected)
			}
			if index > 0 && block.Parent != blocks[index-1].ID {
				return nil, fmt.Errorf("blocks reply: height %d does not link to height %d", block.Height, block.Height-1)
			}
		}
		return blocks, err
	})
}

// ReadHeader is ReadBlock for the header and the block's ID only.
func (h *RemoteHistory) ReadHeader(ctx context.Context, height uint64) (chain.Header, chain.Hash, error) {
	header, err := readRemote(ctx, h, &h.headers, height, func(ctx context.Context, peer chain.ValidatorID, last uint64) ([]linkedHeader, error) {
		return h.client.fetchHeaders(ctx, peer, height, last)
	})
	return header.Header, header.id, err
}

// rangeFetchFunc requests from peer the items from a read's height to at most last.
type rangeFetchFunc[T any] func(ctx context.Context, peer chain.ValidatorID, last uint64) ([]T, error)

// readRemote returns the item at height from cache, or calls fetch.
func readRemote[T any](ctx context.Context, h *RemoteHistory, cache *batchCache[T], height uint64, fetch rangeFetchFunc[T]) (item T, err error) {
	item, isCached := cache.findItem(h.client.history.GetGeneration(), height)
	if isCached {
		return item, nil
	}
	calledAt := time.Now()
	shared := h.getSurvey(ctx, height)
	peers, asked := shared.survey, shared.listHolders(height, height)
	if len(asked) == 0 && shared.startedAt.Before(calledAt) && !h.client.haveArchivesReplied(peers) {
		// An archive node may have returned since the shared survey asked it.
		if others := h.surveyOthers(ctx, height, slices.Collect(maps.Keys(peers.summaries))); requireHolder(height)(others) {
			peers = others
		}
	}
	item, err = readFromHolders(ctx, h, cache, height, peers, fetch)
	// The holders may have pruned the block since the survey, because another node has copied it.
	if err != nil && len(asked) > 0 && !errors.Is(err, p2p.ErrBusy) && ctx.Err() == nil && h.retrySlot.Acquire(ctx, 1) == nil {
		others := h.surveyOthers(ctx, height, asked)
		if h.retrySlot.Release(1); requireHolder(height)(others) {
			return readFromHolders(ctx, h, cache, height, others, fetch)
		}
	}
	return item, err
}

// surveyOthers searches the look-up peers other than excluded for a holder of height. It does not take surveySlot, so
// its wait for a silent peer delays no read of another block.
func (h *RemoteHistory) surveyOthers(ctx context.Context, height uint64, excluded []chain.ValidatorID) survey {
	others := slices.DeleteFunc(slices.Clone(h.client.getLookupPeers()), func(peer chain.ValidatorID) bool { return slices.Contains(excluded, peer) })
	peers, _ := h.client.takeSurveyUntil(ctx, others, requireHolder(height)) // The caller reports a missing holder.
	return peers
}

func readFromHolders[T any](ctx context.Context, h *RemoteHistory, cache *batchCache[T], height uint64, peers survey, fetch rangeFetchFunc[T]) (item T, err error) {
	generation := h.client.history.GetGeneration()
	if len(peers.listHolders(height, height)) == 0 {
		if found := h.client.findHolders(ctx, height, time.Now().Add(-lookupSampleLifetime)); len(found.summaries) > 0 {
			peers = found
		}
	}
	absenceErr := cmp.Or(h.client.GetChainView().checkDiscarded([]interval.Range{{First: height, Last: height}}), ErrGone)
	if cache.needsOutcomes && len(peers.listHolders(height, height)) > 0 {
		if peers = peers.excludeUnchecked(); len(peers.listHolders(height, height)) == 0 && !errors.Is(absenceErr, ErrGone) {
			return item, fmt.Errorf("block %d at its holders: %w", height, storage.ErrUnchecked)
		}
	}
	fetchBatch := func(ctx context.Context, peer chain.ValidatorID, offer summary, batchSize uint64) (cachedBatch[T], error) {
		last := min(height+batchSize-1, max(height, offer.findRange(height).Last))
		var prefetch sync.WaitGroup
		prefetchContext, cancel := context.WithCancel(ctx)
		defer func() { cancel(); prefetch.Wait() }()
		if cache.getID != nil {
			last = min(last, max(height, h.client.getOwnHead().Height))
			// This saves requireAncestor a round trip, and that reports any error.
			prefetch.Go(func() { _, _ = h.client.findAncestorID(prefetchContext, last, peer) })
		}
		startedAt := time.Now()
		items, err := fetch(ctx, peer, last)
		batch := cachedBatch[T]{generation, height, items, computeBatchSize(len(items), time.Since(startedAt), offer.roundTrip)}
		if err == nil && cache.getID != nil { // The last item proves the others.
			prefetch.Wait()
			err = h.client.requireAncestor(ctx, peer, batch.getNextHeight()-1, cache.getID(items[len(items)-1]))
		}
		return batch, err
	}
	if holders := peers.sortArchivesLast(peers.listHolders(height, height)); len(holders) > 0 {
		return cache.loadItem(ctx, height, func(ctx context.Context, batchSize uint64) (batch cachedBatch[T], err error) {
			err = downloadFromAny(ctx, h.client, holders, 0, func(ctx context.Context, peer chain.ValidatorID) (cachedBatch[T], error) {
				return fetchBatch(ctx, peer, peers.summaries[peer], batchSize)
			}, func(_ chain.ValidatorID, reply cachedBatch[T]) error {
				batch = reply
				return nil
			})
			return batch, err
		})
	}
	return item, absenceErr
}

// sharedSurvey is the survey that concurrent reads share.
type sharedSurvey struct {
	survey
	startedAt, takenAt time.Time
	// isExhaustive says that it waited for every peer.
	isExhaustive bool
}

// getSurvey returns a recent survey that has a holder of height or else waited for every peer. It is empty if no peer answered.
func (h *RemoteHistory) getSurvey(ctx context.Context, height uint64) *sharedSurvey {
	hasHolder := requireHolder(height)
	if !h.surveySlot.TryAcquire(1) {
		// The survey in progress may wait for a silent holder of another height.
		if last := h.lastSurvey.Load(); last != nil && time.Since(last.takenAt) <= lookupSampleLifetime+queryTimeout && hasHolder(last.survey) {
			return last
		}
		if h.surveySlot.Acquire(ctx, 1) != nil {
			return &sharedSurvey{startedAt: time.Now()}
		}
	}
	defer h.surveySlot.Release(1)
	if last := h.lastSurvey.Load(); last != nil && time.Since(last.takenAt) <= lookupSampleLifetime && (last.isExhaustive || hasHolder(last.survey)) {
		return last
	}
	startedAt := time.Now()
	peers, _ := h.client.takeSurveyUntil(ctx, h.client.getLookupPeers(), hasHolder) // The caller names the peers that are missing.
	taken := &sharedSurvey{peers, startedAt, time.Now(), !hasHolder(peers)}
	if ctx.Err() == nil {
		h.lastSurvey.Store(taken)
	}
	return taken
}

// batchCache holds the newest runs of items with consecutive heights.
type batchCache[T any] struct {
	// needsOutcomes says that only peers which have checked an item's outcomes may supply it.
	needsOutcomes bool
	// getID returns the block ID by which an item is proven. It is nil if the reader links the items to its own chain.
	getID func(T) chain.Hash

	mutex   sync.Mutex
	batches []cachedBatch[T]
}

type cachedBatch[T any] struct {
	// generation is the History.GetGeneration under which the items were proven.
	generation  uint32
	firstHeight uint64
	items       []T
	// nextBatchSize is the number of items that a read with a deadline requests after the last of items.
	nextBatchSize uint64
}

func (b cachedBatch[T]) getNextHeight() uint64 { return b.firstHeight + uint64(len(b.items)) }

// computeBatchSize returns the number of items that are transmitted in readAheadDuration, if a call for itemCount
// took elapsed, including roundTrip.
func computeBatchSize(itemCount int, elapsed, roundTrip time.Duration) uint64 {
	transmissionTime := max(elapsed-roundTrip, elapsed/maxReadAheadGrowth, 1)
	return min(readAheadBlocks, 1+uint64(time.Duration(itemCount)*readAheadDuration/transmissionTime))
}

// loadItem caches the batch from height on that download returns, and returns its first item.
func (c *batchCache[T]) loadItem(ctx context.Context, height uint64, download func(ctx context.Context, batchSize uint64) (cachedBatch[T], error)) (item T, err error) {
	_, hasDeadline := ctx.Deadline()
	batchSize, batchContext := c.getBatchSize(height, hasDeadline), ctx
	if hasDeadline && batchSize > 1 {
		var cancel context.CancelFunc
		batchContext, cancel = context.WithCancel(ctx)
		defer cancel()
		// Unlike a cancellation, an expired deadline could count as the holder's timeout and begin slow mode.
		defer time.AfterFunc(readAheadTimeout, cancel).Stop()
	}
	downloadBatch := func(ctx context.Context, batchSize uint64) (cachedBatch[T], error) {
		if !hasDeadline || batchSize > 1 || ctx.Err() != nil {
			return download(ctx, batchSize)
		}
		itemContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), singleItemTimeout)
		defer cancel()
		for { // Concurrent reads of this node alone can exceed a holder's maxPacedRequests.
			if batch, err := download(itemContext, 1); !errors.Is(err, p2p.ErrBusy) || hasCallerEnded(ctx) || !clock.Sleep(itemContext, busyRetryInterval) {
				return batch, err
			}
		}
	}
	batch, err := downloadBatch(batchContext, batchSize)
	if err != nil && batchContext.Err() != nil || hasDeadline && batchSize > 1 && errors.Is(err, p2p.ErrBusy) {
		if c.resetBatchSize(height); ctx.Err() == nil {
			batch, err = downloadBatch(ctx, 1)
		}
	}
	if err != nil {
		return item, err
	}
	c.addBatch(batch)
	return batch.items[0], nil
}

// getBatchSize returns the number of items to request from height on, which is 1 unless the read is sequential.
func (c *batchCache[T]) getBatchSize(height uint64, hasDeadline bool) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch index := slices.IndexFunc(c.batches, func(batch cachedBatch[T]) bool { return batch.getNextHeight() == height }); {
	case index < 0:
		return 1
	case hasDeadline:
		return c.batches[index].nextBatchSize
	}
	return readAheadBlocks
}

// resetBatchSize disables the read-ahead of a retry at height.
func (c *batchCache[T]) resetBatchSize(height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, batch := range c.batches {
		if batch.getNextHeight() == height {
			c.batches[index].nextBatchSize = 1
		}
	}
}

func (c *batchCache[T]) findItem(generation uint32, height uint64) (item T, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, batch := range c.batches {
		if batch.generation == generation && height >= batch.firstHeight && height-batch.firstHeight < uint64(len(batch.items)) {
			return batch.items[height-batch.firstHeight], true
		}
	}
	return item, false
}

// addBatch also drops the batch that the new one continues.
func (c *batchCache[T]) addBatch(added cachedBatch[T]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = slices.DeleteFunc(c.batches, func(batch cachedBatch[T]) bool { return batch.getNextHeight() == added.firstHeight })
	c.batches = append(slices.Delete(c.batches, 0, max(0, len(c.batches)+1-maxCachedBatches)), added)
}
