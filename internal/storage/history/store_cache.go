package history

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/frame"
)

const (
	cacheFileName = "cache"
	// minCacheSlotBytes bounds the number of entries, at about 60 bytes of memory each.
	minCacheSlotBytes = 4 << 10
	// minFreeCacheBytes is the free space below which the file does not grow.
	minFreeCacheBytes = 512 << 20
)

// storeCache keeps the blocks last read from the history stores in a circular file, which is never synced. Its table is in
// memory, so it starts empty. An entry that was overwritten or damaged, and any I/O error, is a miss. Its zero value holds nothing.
type storeCache struct {
	files         vfs.FileSystem
	directory     string
	capacityBytes int64

	// mutex is not held during a read or write of a block.
	mutex sync.Mutex
	// file is nil until the first addPayload.
	file     vfs.File
	isClosed bool
	// entries is indexed by getCacheKey, and queue has its keys in the order of their slots, from nextOffset on.
	entries              map[uint64]cacheEntry
	queue                []uint64
	nextOffset, fileSize int64
}

type cacheEntry struct {
	offset         int64
	size, checksum uint32
}

func getCacheKey(id chain.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (c *storeCache) findEntry(id chain.Hash) (entry cacheEntry, file vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, isFound := c.entries[getCacheKey(id)]; isFound {
		return entry, c.file
	}
	return entry, nil
}

func (c *storeCache) contains(id chain.Hash) bool {
	_, file := c.findEntry(id)
	return file != nil
}

// appendPayload appends the encoding of the block id, if it is cached.
func (c *storeCache) appendPayload(buffer []byte, id chain.Hash) (extended []byte, isCached bool) {
	entry, file := c.findEntry(id)
	if file == nil {
		return nil, false
	}
	extended = slices.Grow(buffer, int(entry.size))[:len(buffer)+int(entry.size)]
	payload := extended[len(buffer):]
	if _, err := file.ReadAt(payload, entry.offset); err != nil || crc32.Checksum(payload, frame.CastagnoliTable) != entry.checksum {
		return nil, false
	}
	_, cachedID, _ := decodePayloadHeader(payload)
	return extended, cachedID == id
}

func (c *storeCache) addPayload(id chain.Hash, payload []byte) {
	entry := cacheEntry{size: uint32(len(payload)), checksum: crc32.Checksum(payload, frame.CastagnoliTable)}
	if file := c.allocateSlot(getCacheKey(id), &entry); file != nil {
		_, _ = file.WriteAt(payload, entry.offset) // The checksum exposes a failure.
	}
}

// allocateSlot sets entry.offset and lists entry. It returns nil if there is no room.
func (c *storeCache) allocateSlot(key uint64, entry *cacheEntry) vfs.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slotBytes, limit := max(int64(entry.size), minCacheSlotBytes), c.capacityBytes
	if c.isClosed || slotBytes > limit {
		return nil
	}
	if c.nextOffset+slotBytes > c.fileSize {
		if freeBytes, err := c.files.GetFreeBytes(c.directory); err != nil || freeBytes < minFreeCacheBytes {
			limit = c.fileSize
		}
	}
	if slotBytes > limit || c.file == nil && !c.openFile() {
		return nil
	}
	if c.nextOffset+slotBytes > limit {
		c.evictEntries(c.fileSize)
		c.nextOffset = 0
	}
	c.evictEntries(c.nextOffset + slotBytes)
	if _, isListed := c.entries[key]; isListed { // Its checksum has failed, or two reads missed at once.
		c.queue = slices.DeleteFunc(c.queue, func(other uint64) bool { return other == key })
	}
	entry.offset, c.nextOffset = c.nextOffset, c.nextOffset+slotBytes
	c.entries[key], c.queue, c.fileSize = *entry, append(c.queue, key), max(c.fileSize, c.nextOffset)
	return c.file
}

// evictEntries removes the entries that begin from nextOffset up to endOffset.
func (c *storeCache) evictEntries(endOffset int64) {
	for len(c.queue) > 0 && c.entries[c.queue[0]].offset >= c.nextOffset && c.entries[c.queue[0]].offset < endOffset {
		delete(c.entries, c.queue[0])
		c.queue = c.queue[1:]
	}
}

func (c *storeCache) openFile() (isOpen bool) {
	file, err := c.files.Open(filepath.Join(c.directory, cacheFileName), vfs.Create)
	if err == nil {
		_ = file.Truncate(0) // That only frees the space of an earlier process.
		c.file, c.entries = file, map[uint64]cacheEntry{}
	}
	return err == nil
}

func (c *storeCache) closeFile() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed, c.entries = true, nil; c.file == nil {
		return nil
	}
	return c.file.Close()
}
