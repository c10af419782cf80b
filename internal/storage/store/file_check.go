package store

import (
	"cmp"
	"errors"

	"rowena.example/snownet/internal/storage"
)

// CheckFiles returns ErrFileRemoved if the key, the log or the snapshot that the log extends was deleted,
// replaced or overwritten, or a subdirectory was unmounted, and ErrSyncFailed after any failed fsync. It unlists
// older snapshots and history segments that were deleted, which leaves gaps for Backfill.
func (s *Store) CheckFiles() error {
	if failure := cmp.Or(s.Log.GetFailure(), s.History.GetFailure()); failure != nil {
		return failure
	}
	for _, path := range s.mountPoints {
		// Its files may return, so they must not count as deleted.
		if !s.options.Files.IsMountPoint(path) {
			return storage.NewFileRemovedError(path + " is no longer mounted")
		}
	}
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	if err := errors.Join(s.Log.CheckIdentityFile(), s.Snapshots.CheckFiles(), s.Log.CheckFiles()); err != nil {
		return err
	}
	return s.History.UnlistDeleted()
}
