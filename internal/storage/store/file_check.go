package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
)

// CheckFiles returns ErrFileRemoved if the key, the log or the snapshot that the log extends was deleted,
// replaced or overwritten, or a directory has lost its label, and ErrSyncFailed after any failed fsync. It unlists
// older snapshots and history segments that were deleted, which leaves gaps for Backfill.
func (s *Store) CheckFiles() error {
	if failure := cmp.Or(s.Log.GetFailure(), s.History.GetFailure()); failure != nil {
		return failure
	}
	err := errors.Join(s.checkLabels(), s.Log.CheckIdentityFile())
	if s.pruneMutex.TryLock() { // A snapshot's installation may hang, and must not hide the loss of other files.
		err = errors.Join(err, s.Snapshots.CheckFiles(), s.Log.CheckFiles())
		s.pruneMutex.Unlock()
	}
	if errors.Is(err, storage.ErrFileRemoved) {
		return err
	}
	return errors.Join(err, s.History.UnlistDeleted()) // The node keeps running after any other error.
}

func (s *Store) readInstances() error {
	s.instances = map[string]chain.InstanceID{}
	for _, directory := range storage.ListLabeledDirectories(s.directory) {
		if found, err := label.Read(s.options.Files, directory); err == nil {
			s.instances[directory] = found.Instance
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkLabels detects an unmounted disk. Its files may return, so they must not count as deleted.
func (s *Store) checkLabels() (failure error) {
	for directory, instance := range s.instances {
		found, err := label.Read(s.options.Files, directory)
		if errors.Is(err, fs.ErrNotExist) || err == nil && found.Instance != instance {
			return storage.NewFileRemovedError(filepath.Join(directory, storage.LabelFileName))
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
