package store

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

var (
	// ErrNotStored means that this store lacks the block, nonce or snapshot. Another may have it.
	ErrNotStored = errors.New("not stored on this node")
	// ErrForked means that a block contradicts the stored history.
	ErrForked = errors.New("block contradicts the stored history")
	// ErrOutcomesDiffer means that a block is stored with other outcomes: two releases disagree.
	ErrOutcomesDiffer = errors.New("the history holds other outcomes than this release computes")
	// ErrSyncFailed means that an fsync failed. It is permanent: the process must stop.
	ErrSyncFailed = vfs.ErrSyncFailed
	// ErrFileRemoved means that a file which the next Open needs was deleted, moved or replaced while the
	// Store was open. What the Store acknowledged might not survive a restart, so the process must stop.
	ErrFileRemoved = errors.New("a file of the data directory was deleted, moved or replaced while the node ran")
	// ErrLocked means that another Store has the data directory open.
	ErrLocked = vfs.ErrLocked
)

// IsDiskFull reports whether err means that a write found no space. The failed call acknowledged
// nothing, and can be repeated once space is freed.
func IsDiskFull(err error) bool {
	return !errors.Is(err, ErrSyncFailed) && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// DamageError reports data that was synced and is now wrong or missing.
type DamageError struct {
	Path   string
	Offset int64
	Reason string
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%s is damaged at offset %d: %s", e.Path, e.Offset, e.Reason)
}

func isDamage(err error) bool {
	_, ok := errors.AsType[*DamageError](err)
	return ok
}

// isUnreadable reports whether a read failed because of a bad sector or a file system's own checksum.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// readRange reads length bytes of synced data.
func readRange(file vfs.File, path string, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	return data, fillFromFile(data, file, path, offset)
}

// fillFromFile reads synced data. A file that ends before it, or cannot be read, is damaged.
func fillFromFile(data []byte, file vfs.File, path string, offset int64) error {
	_, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return &DamageError{path, offset, fmt.Sprintf("the file ends within the next %d bytes", len(data))}
	} else if isUnreadable(err) {
		return &DamageError{path, offset, err.Error()}
	}
	return err
}
