package history

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"rowena.example/snownet/internal/platform/vfs"
)

// segmentHandle is the vfs.File of a segment. After releaseDescriptor it is read-only and opens the file
// for each call, so that a node's descriptors do not grow with its history.
type segmentHandle struct {
	files   vfs.FileSystem
	getPath func() string
	// fileID is that of the file which openFile opened.
	fileID vfs.FileID

	// Each call holds mutex for reading, so none reaches a later file of the same name after Close.
	mutex sync.RWMutex
	// file is nil once the descriptor is released.
	file     vfs.File
	isClosed bool
}

// openFile gives s its file, which must have the name of s.getPath.
func (s *segment) openFile(files vfs.FileSystem, mode vfs.OpenMode) error {
	file, err := files.Open(s.getPath(), mode)
	s.file = &segmentHandle{files: files, getPath: s.getPath, file: file}
	if err != nil {
		return err
	}
	if s.file.fileID, err = files.GetFileID(s.getPath()); err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

// isReplaced reports whether the path names another file than the descriptor.
func (h *segmentHandle) isReplaced() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.file == nil {
		return false
	}
	id, err := h.files.GetFileID(h.getPath())
	return err == nil && id.Inode != h.fileID.Inode
}

// useFile returns the result of call. The error for a deleted file matches both fs.ErrClosed and fs.ErrNotExist.
func useFile[T any](h *segmentHandle, call func(vfs.File) (T, error)) (result T, err error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.isClosed {
		return result, fs.ErrClosed
	} else if h.file != nil {
		return call(h.file)
	}
	file, err := h.files.Open(h.getPath(), vfs.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return result, fmt.Errorf("%w: %w", fs.ErrClosed, err)
	} else if err != nil {
		return result, err
	}
	defer func() { _ = file.Close() }() // Nothing was written to it.
	return call(file)
}

func (h *segmentHandle) ReadAt(data []byte, offset int64) (int, error) {
	return useFile(h, func(file vfs.File) (int, error) { return file.ReadAt(data, offset) })
}

func (h *segmentHandle) WriteAt(data []byte, offset int64) (int, error) {
	return useFile(h, func(file vfs.File) (int, error) { return file.WriteAt(data, offset) })
}

func (h *segmentHandle) GetSize() (int64, error) { return useFile(h, vfs.File.GetSize) }

func (h *segmentHandle) Truncate(size int64) error {
	_, err := useFile(h, func(file vfs.File) (struct{}, error) { return struct{}{}, file.Truncate(size) })
	return err
}

func (h *segmentHandle) Sync() error {
	_, err := useFile(h, func(file vfs.File) (struct{}, error) { return struct{}{}, file.Sync() })
	return err
}

func (h *segmentHandle) DropCache(length int64) {
	_, _ = useFile(h, func(file vfs.File) (struct{}, error) { // A file that cannot be opened has nothing to drop.
		file.DropCache(length)
		return struct{}{}, nil
	})
}

// releaseDescriptor is idempotent. The segment must be sealed.
func (h *segmentHandle) releaseDescriptor() error { return h.closeFile(false) }

func (h *segmentHandle) Close() error { return h.closeFile(true) }

func (h *segmentHandle) closeFile(isFinal bool) error {
	h.mutex.Lock()
	file := h.file
	h.file, h.isClosed = nil, h.isClosed || isFinal
	h.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
