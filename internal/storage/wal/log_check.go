package wal

import (
	"cmp"
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

func (l *Log) CheckIdentityFile() error {
	if err := storage.CheckFileID(l.files, l.getIdentityPath(), l.identityFileID); err != nil {
		return err
	}
	stored, err := l.readIdentity()
	if storage.IsDamage(err) || err == nil && stored.id != l.GetIdentity() {
		return storage.NewFileRemovedError(l.getIdentityPath())
	}
	return err
}

// CheckFiles checks the ID and the contents of every segment. It must not run during prune.
func (l *Log) CheckFiles() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.segments {
		segment := &l.segments[index]
		// The version misses a foreign write during a Commit. An older copy then lacks probedFrame.
		if segment.number == l.probedFrame.FileNumber && l.lacksFrame(*segment, l.probedFrame) {
			segment.version = vfs.FileVersion{}
		}
		err = errors.Join(err, cmp.Or(l.checkSegmentFile(*segment), l.checkSegmentContents(segment)))
	}
	l.probedFrame = l.stableFrame
	return err
}

// checkSegmentFile returns ErrFileRemoved unless the segment's path still names its file.
func (l *Log) checkSegmentFile(segment logSegment) error {
	return storage.CheckFileID(l.files, l.formatPath(segment), segment.fileID)
}

// checkSegmentContents reads segment if its file has another version, and returns ErrFileRemoved if it has
// lost a commit. The caller holds the mutex.
func (l *Log) checkSegmentContents(segment *logSegment) error {
	path := l.formatPath(*segment)
	version, err := l.files.GetFileVersion(path)
	if errors.Is(err, fs.ErrNotExist) {
		return storage.NewFileRemovedError(path)
	} else if err != nil || version == segment.version {
		return err
	}
	length, _, err := l.scanSegment(*segment, chain.DecodeRecordHeader, func(chain.Record) error { return nil })
	if storage.IsDamage(err) || err == nil && length < segment.length {
		return storage.NewFileRemovedError(path)
	} else if err == nil {
		segment.version = version
	}
	return err
}

// lacksFrame reports whether segment can be opened, and has no valid frame header at a position.
func (l *Log) lacksFrame(segment logSegment, at frame.Position) bool {
	file, err := l.files.Open(l.formatPath(segment), vfs.ReadOnly)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()                                                      // Nothing was written to it.
	header, _ := storage.ReadRange(file, l.formatPath(segment), at.Offset, frame.HeaderSize) // A failed read leaves it invalid.
	_, isValid := frame.GetSize(header, at)
	return !isValid
}
