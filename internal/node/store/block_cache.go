package store

import (
	"sync"

	"rowena.example/snownet/internal/chain"
)

// cachedBlockCount blocks take at most 6 MB, and cover about the time in which clients repeat a late transfer.
const cachedBlockCount = 8

// blockCache holds the blocks that the latest look-ups of nonces have read. Under overload clients repeat
// thousands of transfers of the same few blocks, and decoding a full one takes a millisecond.
type blockCache struct {
	mutex     sync.Mutex
	entries   [cachedBlockCount]cachedBlock
	nextIndex int
}

type cachedBlock struct {
	source  *segment
	ordinal int
	block   chain.ExecutedBlock
}

func (c *blockCache) findBlock(source *segment, ordinal int) (block chain.ExecutedBlock, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.source == source && entry.ordinal == ordinal {
			return entry.block, true
		}
	}
	return block, false
}

// readBlock is source.readBlock through the cache. A stored block never changes within its segment.
func (c *blockCache) readBlock(source *segment, ordinal int) (chain.ExecutedBlock, error) {
	if block, found := c.findBlock(source, ordinal); found {
		return block, nil
	}
	block, err := source.readBlock(ordinal)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries[c.nextIndex], c.nextIndex = cachedBlock{source, ordinal, block}, (c.nextIndex+1)%cachedBlockCount
	}
	return block, err
}
