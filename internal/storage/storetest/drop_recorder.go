package storetest

import (
	"sync"

	"rowena.example/snownet/internal/platform/vfs"
)

// DropRecorder is a file system that records the last DropCache of each file.
type DropRecorder struct {
	*vfs.Memory
	lengths sync.Map
}

type recordedFile struct {
	vfs.File
	recordDrop func(length int64)
}

func (f recordedFile) DropCache(length int64) { f.recordDrop(length) }

// Open implements vfs.FileSystem.
func (r *DropRecorder) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := r.Memory.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return recordedFile{file, func(length int64) { r.lengths.Store(path, length) }}, nil
}

// CountDroppedBytes returns the sum of the recorded lengths.
func (r *DropRecorder) CountDroppedBytes() (count int64) {
	for _, length := range r.lengths.Range {
		count += length.(int64)
	}
	return count
}
