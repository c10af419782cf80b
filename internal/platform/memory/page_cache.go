package memory

import (
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
)

const pageBytes = 1 << 10

// Backing says where Arrays keep the pages that exceed their caches.
type Backing struct {
	Directory string
	// CacheBytes bounds the heap of each Array, as long as its file can be written.
	CacheBytes int
	Logger     *slog.Logger
	// Fail is called if a page cannot be read back intact. The access never returns, so Fail must make the process exit.
	Fail func(error)
}

var processBacking atomic.Pointer[Backing]

// SetBacking applies to the Arrays that this process creates afterwards. nil selects the heap.
func SetBacking(backing *Backing) { processBacking.Store(backing) }

type pageFile interface {
	io.ReaderAt
	io.WriterAt
}

type page struct {
	index   int
	data    *[pageBytes]byte
	isDirty bool
}

// pageCache holds the pages of one Array. It does not map its file, because a page fault on a hung disk would stop
// the whole Go runtime, and nothing would check what the kernel has read. Only a background goroutine writes.
type pageCache struct {
	backing *Backing
	mutex   sync.Mutex
	// Each page of resident is in evictionQueue, in writeQueue, or being written.
	resident                  map[int]*page
	evictionQueue, writeQueue []*page
	// checksums has 0 for a page that the file does not hold.
	checksums []uint32
	// file is set before the first checksum. It closes itself once it is unreachable.
	file                 pageFile
	isWriting, hasWarned bool
}

func newPageCache() *pageCache {
	return &pageCache{backing: processBacking.Load(), resident: map[int]*page{}}
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data *[pageBytes]byte) uint32 {
	return max(crc32.Checksum(data[:], checksumTable), 1)
}

// findPage returns nil for a page that was never set.
func (c *pageCache) findPage(index int) *page {
	found := c.resident[index]
	if found != nil || index >= len(c.checksums) || c.checksums[index] == 0 {
		return found
	}
	found = c.addPage(index)
	_, err := c.file.ReadAt(found.data[:], int64(index)*pageBytes)
	if checksum := computeChecksum(found.data); err == nil && checksum != c.checksums[index] {
		err = fmt.Errorf("its checksum is %08x, expected %08x", checksum, c.checksums[index])
	}
	if err != nil {
		c.backing.Fail(fmt.Errorf("read page %d of a temporary file in %s: %w", index, c.backing.Directory, err))
		select {}
	}
	return found
}

// addPage makes a page resident, with arbitrary data. It evicts up to two, so that an excess shrinks.
func (c *pageCache) addPage(index int) (added *page) {
	for count := 0; count < 2 && c.backing != nil && len(c.evictionQueue)*pageBytes >= c.backing.CacheBytes; count++ {
		if oldest := popPage(&c.evictionQueue); oldest.isDirty {
			c.enqueueWrite(oldest)
		} else {
			delete(c.resident, oldest.index)
			added = oldest
		}
	}
	if added == nil {
		added = &page{data: new([pageBytes]byte)}
	}
	added.index, c.resident[index], c.evictionQueue = index, added, append(c.evictionQueue, added)
	return added
}

func popPage(queue *[]*page) (first *page) {
	first, (*queue)[0] = (*queue)[0], nil
	*queue = (*queue)[1:]
	return first
}

func (c *pageCache) enqueueWrite(dirty *page) {
	if c.writeQueue = append(c.writeQueue, dirty); !c.isWriting {
		c.isWriting = true
		go c.writePages()
	}
}

// yieldToWriter lets the writer catch up on a single core. It never waits for the disk. The caller holds the mutex, but no page.
func (c *pageCache) yieldToWriter() {
	if c.isWriting && len(c.writeQueue)*pageBytes > c.backing.CacheBytes/4 {
		c.mutex.Unlock()
		runtime.Gosched()
		c.mutex.Lock()
	}
}

// writePages empties writeQueue. A page that it cannot write stays on the heap, because an accepted block must be applied on a full disk, too.
func (c *pageCache) writePages() {
	data := new([pageBytes]byte)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.writeQueue) > 0 {
		written := popPage(&c.writeQueue)
		*data, written.isDirty = *written.data, false
		c.mutex.Unlock()
		err := c.writePage(written.index, data)
		c.mutex.Lock()
		if err != nil || written.isDirty {
			written.isDirty, c.evictionQueue = true, append(c.evictionQueue, written)
			continue
		}
		c.checksums = append(c.checksums, make([]uint32, max(written.index+1-len(c.checksums), 0))...)
		c.checksums[written.index] = computeChecksum(data)
		delete(c.resident, written.index)
	}
	c.isWriting = false
}

func (c *pageCache) writePage(index int, data *[pageBytes]byte) (err error) {
	if c.file == nil {
		c.file, err = createUnnamedFile(c.backing.Directory)
	}
	if err == nil {
		_, err = c.file.WriteAt(data[:], int64(index)*pageBytes)
	}
	if err != nil && !c.hasWarned {
		c.hasWarned = true
		c.backing.Logger.Warn("using the heap instead of a temporary file", "directory", c.backing.Directory, "error", err)
	}
	return err
}
