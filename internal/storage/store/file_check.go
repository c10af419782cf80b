package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// CheckFiles returns ErrFileRemoved if the key, the log or the snapshot that the log extends was deleted,
// replaced or overwritten, or a subdirectory was unmounted, and ErrSyncFailed after any failed fsync. It unlists
// older snapshots and history segments that were deleted, which leaves gaps for Backfill.
func (s *Store) CheckFiles() error {
	if failure := cmp.Or(s.Log.failure.Load(), s.History.syncFailed.Load()); failure != nil {
		return *failure
	}
	for _, path := range s.mountPoints {
		// Its files may return, so they must not count as deleted.
		if !s.options.Files.IsMountPoint(path) {
			return newFileRemovedError(path + " is no longer mounted")
		}
	}
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	if err := errors.Join(s.checkIdentityFile(), s.Snapshots.checkFiles(), s.Log.checkFiles()); err != nil {
		return err
	}
	return s.History.unlistDeleted()
}

func newFileRemovedError(path string) error { return fmt.Errorf("%w: %s", ErrFileRemoved, path) }

// checkFileID returns ErrFileRemoved unless path names the inode of expected.
func checkFileID(files vfs.FileSystem, path string, expected vfs.FileID) error {
	id, err := files.GetFileID(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && id.Inode != expected.Inode {
		return newFileRemovedError(path)
	}
	return err
}

func (s *Store) checkIdentityFile() error {
	if err := checkFileID(s.options.Files, s.getIdentityPath(), s.identityFileID); err != nil {
		return err
	}
	stored, err := s.readIdentity()
	if isDamage(err) || err == nil && stored.id != s.GetIdentity() {
		return newFileRemovedError(s.getIdentityPath())
	}
	return err
}

// checkFiles checks the newest snapshot's file, and unlists the older ones that were deleted.
func (s *Snapshots) checkFiles() error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	manifests := s.List()
	if len(manifests) == 0 {
		return nil
	}
	for _, older := range manifests[1:] {
		if _, err := s.files.GetFileID(s.formatPath(older.Height, snapshotSuffix)); errors.Is(err, fs.ErrNotExist) {
			s.unlistSnapshot(older.Height)
		}
	}
	path := s.formatPath(manifests[0].Height, snapshotSuffix)
	if s.isOverwritten(path, manifests[0]) {
		return newFileRemovedError(path)
	}
	return checkFileID(s.files, path, s.fileIDs[manifests[0].Height])
}

// isOverwritten reports whether the file at path is too short for expected, or has another valid Manifest.
// Mere damage is left to the next read, or to the next snapshot.
func (s *Snapshots) isOverwritten(path string, expected Manifest) bool {
	if version, err := s.files.GetFileVersion(path); err == nil && version.Size < int64(len(expected.encodeFrame()))+expected.Size {
		return true
	}
	file, err := openSnapshotFile(s.files, path)
	if err != nil {
		return false
	}
	_ = file.Close() // Nothing was written to it.
	return file.manifest.Height != expected.Height || file.manifest.ComputeHash() != expected.ComputeHash()
}

// checkFiles checks the ID and the contents of every segment. It must not run during prune.
func (l *Log) checkFiles() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.segments {
		segment := &l.segments[index]
		// The version misses a foreign write during a Commit. An older copy then lacks probedFrame.
		if segment.number == l.probedFrame.fileNumber && l.lacksFrame(*segment, l.probedFrame) {
			segment.version = vfs.FileVersion{}
		}
		err = errors.Join(err, cmp.Or(l.checkSegmentFile(*segment), l.checkSegmentContents(segment)))
	}
	l.probedFrame = l.stableFrame
	return err
}

// checkSegmentFile returns ErrFileRemoved unless the segment's path still names its file.
func (l *Log) checkSegmentFile(segment logSegment) error {
	return checkFileID(l.files, l.formatPath(segment), segment.fileID)
}

// checkSegmentContents reads segment if its file has another version, and returns ErrFileRemoved if it has
// lost a commit. The caller holds the mutex.
func (l *Log) checkSegmentContents(segment *logSegment) error {
	path := l.formatPath(*segment)
	version, err := l.files.GetFileVersion(path)
	if errors.Is(err, fs.ErrNotExist) {
		return newFileRemovedError(path)
	} else if err != nil || version == segment.version {
		return err
	}
	length, _, err := l.scanSegment(*segment, chain.DecodeRecordHeader, func(chain.Record) error { return nil })
	if isDamage(err) || err == nil && length < segment.length {
		return newFileRemovedError(path)
	} else if err == nil {
		segment.version = version
	}
	return err
}

// lacksFrame reports whether segment can be opened, and has no valid frame header at a position.
func (l *Log) lacksFrame(segment logSegment, at position) bool {
	file, err := l.files.Open(l.formatPath(segment), vfs.ReadOnly)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()                                             // Nothing was written to it.
	header, _ := readRange(file, l.formatPath(segment), at.offset, frameHeaderSize) // A failed read leaves it invalid.
	_, isValid := getFrameSize(header, at)
	return !isValid
}
