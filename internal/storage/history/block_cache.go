package history

import (
	"sync"

	"rowena.example/snownet/internal/chain"
)

// cachedBlockCount blocks take about 12 MB at the default size limit, and cover about the time in which clients repeat a late transfer.
const cachedBlockCount = 8

// blockCache holds the encoded blocks that the latest look-ups of nonces and scans have read. Under overload clients repeat
// thousands of transfers of the same few blocks.
type blockCache struct {
	mutex     sync.Mutex
	entries   [cachedBlockCount]*cachedBlock
	nextIndex int
}

type cachedBlock struct {
	source  *segment
	ordinal int
	payload []byte
	// readerCount is guarded by the mutex of the blockCache.
	readerCount int
}

// acquireEntry returns the entry of a block. If the cache lacks it, the result is a new one with an empty payload. That
// has the buffer of the oldest entry if possible, since the collection of a block for each look-up would be outside every budget.
func (c *blockCache) acquireEntry(source *segment, ordinal int) *cachedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry != nil && entry.source == source && entry.ordinal == ordinal {
			entry.readerCount++
			return entry
		}
	}
	added := &cachedBlock{source: source, ordinal: ordinal, readerCount: 1}
	if oldest := c.entries[c.nextIndex]; oldest != nil && oldest.readerCount == 0 {
		added.payload, c.entries[c.nextIndex] = oldest.payload[:0], nil
	}
	return added
}

// releaseEntry ends the use of entry, and adds it to the cache if isNew.
func (c *blockCache) releaseEntry(entry *cachedBlock, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.readerCount--; isNew {
		c.entries[c.nextIndex], c.nextIndex = entry, (c.nextIndex+1)%cachedBlockCount
	}
}

// visitCachedPayload calls visit with the result of appendBlockPayload, which visit must not keep. A stored block never changes within its segment.
func (h *History) visitCachedPayload(source *segment, ordinal int, visit func(payload []byte) error) (err error) {
	entry := h.lookupCache.acquireEntry(source, ordinal)
	isNew := len(entry.payload) == 0
	if isNew {
		if entry.payload, err = h.appendBlockPayload(entry.payload, source, ordinal, 0); err != nil {
			return err
		}
	}
	defer h.lookupCache.releaseEntry(entry, isNew)
	return visit(entry.payload)
}

// ScanBlock is chain.ScanPayments for the block at height. After a look-up in that block, it needs no further read.
func (h *History) ScanBlock(height uint64, visit func(index int, use chain.NonceUse) bool) error {
	_, err := readAtHeight(h, height, func(holder *segment, ordinal int) (struct{}, error) {
		return struct{}{}, h.visitCachedPayload(holder, ordinal, func(payload []byte) error {
			_, err := scanPayload(payload, visit)
			return err
		})
	})
	return err
}
