package history

import (
	"sync"
)

// cachedBlockCount blocks take at most 3 MB, and cover about the time in which clients repeat a late transfer.
const cachedBlockCount = 8

// blockCache holds the encoded blocks that the latest look-ups of nonces have read. Under overload clients repeat
// thousands of transfers of the same few blocks.
type blockCache struct {
	mutex     sync.Mutex
	entries   [cachedBlockCount]cachedBlock
	nextIndex int
}

type cachedBlock struct {
	source  *segment
	ordinal int
	payload []byte
}

func (c *blockCache) findPayload(source *segment, ordinal int) (payload []byte, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.source == source && entry.ordinal == ordinal {
			return entry.payload, true
		}
	}
	return payload, false
}

// readCachedPayload is appendBlockPayload through the lookupCache. A stored block never changes within its segment.
func (h *History) readCachedPayload(source *segment, ordinal int) ([]byte, error) {
	c := &h.lookupCache
	if payload, found := c.findPayload(source, ordinal); found {
		return payload, nil
	}
	payload, err := h.appendBlockPayload(nil, source, ordinal, 0)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries[c.nextIndex], c.nextIndex = cachedBlock{source, ordinal, payload}, (c.nextIndex+1)%cachedBlockCount
	}
	return payload, err
}
