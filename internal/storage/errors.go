package storage

import (
	"errors"
	"fmt"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

var (
	// ErrNotStored means that this store lacks the block, nonce or snapshot. Another may have it.
	ErrNotStored = errors.New("not stored on this node")
	// ErrStoresUnavailable means that no history store has supplied an intact copy of a block that only they hold.
	ErrStoresUnavailable = errors.New("no history store supplied the block")
	// ErrOnlyInStores means that a read needs a history store, and that its caller did not want to wait for one.
	ErrOnlyInStores = errors.New("the block is only in the history stores")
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

func IsDamage(err error) bool {
	_, ok := errors.AsType[*DamageError](err)
	return ok
}

// IsUnreadable reports whether a read failed because of a bad sector or a file system's own checksum.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func NewFileRemovedError(path string) error { return fmt.Errorf("%w: %s", ErrFileRemoved, path) }

// ErrUnchecked means that the answer depends on the outcomes of an unchecked block.
var ErrUnchecked = errors.New("the outcomes that release 1 stored are not checked")
