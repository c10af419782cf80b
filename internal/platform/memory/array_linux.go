package memory

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// mapUnnamedFile maps a new file of size zero bytes, which exists until owner is unreachable or the process exits.
func mapUnnamedFile(owner *allocator, directory string, size int) ([]byte, error) {
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create an unnamed file: %w", err)
	}
	defer func() { _ = unix.Close(descriptor) }() // Nothing was written through it.
	// Without allocated blocks, a store on a full disk would raise SIGBUS.
	if err := unix.Fallocate(descriptor, 0, 0, int64(size)); err != nil {
		return nil, fmt.Errorf("allocate the file's blocks: %w", err)
	}
	mapped, err := unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the file: %w", err)
	}
	runtime.AddCleanup(owner, func(mapped []byte) { _ = unix.Munmap(mapped) }, mapped) // It fails only for an unknown mapping.
	// When memory is short, read-ahead would evict many pages for each random access.
	return mapped, unix.Madvise(mapped, unix.MADV_RANDOM)
}
