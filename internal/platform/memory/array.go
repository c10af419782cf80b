package memory

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"unsafe"
)

const (
	chunkLength = 256
	// heapBytesPerArray keeps small arrays independent of the disk.
	heapBytesPerArray = 256 << 10
	// segmentBytes is the size of one mapping. Linux allows a process 65,530 of them.
	segmentBytes = 4 << 20
)

type backing struct {
	directory string
	logger    *slog.Logger
}

var processBacking atomic.Pointer[backing]

// SetBackingDirectory makes this process's Arrays grow into unnamed files in directory. An empty directory selects the heap.
func SetBackingDirectory(directory string, logger *slog.Logger) {
	processBacking.Store(&backing{directory, logger})
}

// Array is a sparse array whose elements never move, and are zero until they are set. T must hold no pointer.
//
// After SetBackingDirectory, all but its first heapBytesPerArray are mapped from files, so the kernel can write them
// out and reclaim their memory. The zero Array is ready for use. A copy may read, without a lock, the elements below the
// original's highest index if all of them are set and none changes.
type Array[T any] struct {
	chunks    []*[chunkLength]T
	allocator *allocator
}

// Get returns the element at index.
func (a *Array[T]) Get(index int) (element T) {
	if chunkIndex := index / chunkLength; chunkIndex < len(a.chunks) && a.chunks[chunkIndex] != nil {
		element = a.chunks[chunkIndex][index%chunkLength]
	}
	runtime.KeepAlive(a.allocator)
	return element
}

// Set replaces the element at index.
func (a *Array[T]) Set(index int, element T) {
	chunkIndex := index / chunkLength
	for len(a.chunks) <= chunkIndex {
		a.chunks = append(a.chunks, nil)
	}
	if a.allocator == nil {
		a.allocator = &allocator{}
	}
	if a.chunks[chunkIndex] == nil {
		a.chunks[chunkIndex] = (*[chunkLength]T)(unsafe.Pointer(&a.allocator.allocate(chunkLength * int(unsafe.Sizeof(element)))[0]))
	}
	a.chunks[chunkIndex][index%chunkLength] = element
	runtime.KeepAlive(a.allocator)
}

// allocator owns the mappings of an Array and its copies. They are unmapped once it is unreachable.
type allocator struct {
	heapBytes int
	// unused is the rest of the newest segment.
	unused []byte
}

// allocate returns size zero bytes. size is the same in each call, and a multiple of the alignment.
func (a *allocator) allocate(size int) (allocated []byte) {
	if len(a.unused) < size {
		target := processBacking.Load()
		if a.heapBytes < heapBytesPerArray || target == nil || target.directory == "" {
			a.heapBytes += size
			return make([]byte, size)
		}
		var err error
		if a.unused, err = mapUnnamedFile(a, target.directory, max(size, segmentBytes)); err != nil {
			// The caller may be applying an accepted block, which must not fail on a full disk.
			target.logger.Warn("using the heap instead of a mapped file", "directory", target.directory, "bytes", segmentBytes, "error", err)
			a.unused = make([]byte, max(size, segmentBytes))
		}
	}
	allocated, a.unused = a.unused[:size], a.unused[size:]
	return allocated
}
