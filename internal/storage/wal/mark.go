package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

const OriginFileName = "origin"

// mark is the high-water mark of one key's log. It is stored outside the data directory, so that a
// restore of that directory leaves it in place.
//
// It is written after each fsync of the log and before the acknowledgement, and is itself synced only
// by Open and Close. So a power loss can leave it behind the log, but never ahead of it.
type mark struct {
	end       frame.Position
	segmentID vfs.FileID
	// fileID is that of the mark's own file. It differs from the actual one in a copy.
	fileID vfs.FileID
	// isFinal says that the Store was closed at end, so that the mark cannot be behind the log.
	isFinal bool
}

// encodeFrame returns a frame of segment(8) length(8) segmentID(16) fileID(16) isFinal(1). It fits
// in one sector, so a power loss leaves either the old or the new mark.
func (m mark) encodeFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(frame.Begin(buffer), m.end.FileNumber)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.end.Offset))
	buffer = append(appendFileID(appendFileID(buffer, m.segmentID), m.fileID), 0)
	if m.isFinal {
		buffer[len(buffer)-1] = 1
	}
	return frame.Finish(buffer, frame.Mark, frame.Position{}, 0)
}

func appendFileID(buffer []byte, id vfs.FileID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.Inode), uint64(id.BirthUnixNano))
}

func readFileID(reader *wire.Reader) vfs.FileID {
	return vfs.FileID{Inode: reader.ReadUint64(), BirthUnixNano: int64(reader.ReadUint64())}
}

// readMark returns the mark at path and whether its file is a copy. It returns nil for a file that is
// missing or invalid, as after a crash during its creation. recordUnknown is that of ReadRedundantFile.
func readMark(files vfs.FileSystem, path string, recordUnknown func() error) (stored *mark, isCopy bool, err error) {
	data, err := storage.ReadRedundantFile(files, path, recordUnknown)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	parsed, err := frame.Parse(data, path, frame.Position{})
	if storage.IsDamage(err) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	reader := wire.NewReader(parsed.Payload)
	stored = &mark{frame.Position{FileNumber: reader.ReadUint64(), Offset: int64(reader.ReadUint64())}, readFileID(&reader), readFileID(&reader), reader.ReadUint8() != 0}
	if err := reader.Finish(); err != nil {
		return nil, false, fmt.Errorf("high-water mark %s: %w", path, err)
	}
	actualID, err := files.GetFileID(path)
	return stored, actualID.ProvesCopyOf(stored.fileID), err
}

// markFile is an open mark. Its lock keeps a copy of the data directory from running under the same key.
type markFile struct {
	path   string
	file   vfs.File
	lock   io.Closer
	mark   mark
	buffer []byte
}

func (l *Log) formatMarkPath(id chain.ValidatorID) string {
	return formatMarkPath(l.options.MarkDirectory, id)
}

func formatMarkPath(markDirectory string, id chain.ValidatorID) string {
	return filepath.Join(markDirectory, id.String())
}

// lockMark opens the mark of a key, and leaves its contents as they are.
func (l *Log) lockMark(id chain.ValidatorID) (*markFile, error) {
	files, path := l.files, l.formatMarkPath(id)
	if err := files.MakeDirectory(l.options.MarkDirectory); err != nil {
		return nil, err
	}
	lock, err := files.Lock(path)
	if errors.Is(err, storage.ErrLocked) {
		return nil, fmt.Errorf("another process runs validator %s from a copy of this directory: %w", id, err)
	} else if err != nil {
		return nil, err
	}
	file, err := files.Open(path, vfs.Create)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	opened := &markFile{path: path, file: file, lock: lock}
	if opened.mark.fileID, err = files.GetFileID(path); err != nil {
		return nil, errors.Join(err, opened.close())
	}
	return opened, nil
}

// advance writes a new end of the log, without a sync.
func (f *markFile) advance(end frame.Position, segmentID vfs.FileID, isFinal bool) error {
	f.mark.end, f.mark.segmentID, f.mark.isFinal = end, segmentID, isFinal
	f.buffer = f.mark.encodeFrame(f.buffer)
	_, err := f.file.WriteAt(f.buffer, 0)
	return err
}

func (f *markFile) close() error { return errors.Join(f.file.Close(), f.lock.Close()) }

// attachMark makes the log keep the mark of the current key, and records the data directory's origin.
func (l *Log) attachMark() error {
	if l.options.MarkDirectory == "" {
		return nil
	}
	id := l.GetIdentity()
	if err := l.replaceMark(l.formatMarkPath(id), func() (*markFile, error) { return l.lockMark(id) }); err != nil {
		return err
	}
	if err := l.files.SyncDirectory(l.options.MarkDirectory); err != nil {
		return err
	}
	return l.writeOrigin()
}

// writeOrigin stores a mark that holds only its own fileID in the data directory. It tells a copy
// that has lost its high-water mark from a directory that never had one.
func (l *Log) writeOrigin() (err error) {
	files, path := l.files, filepath.Join(l.dataDirectory, OriginFileName)
	if stored, isCopy, err := readMark(files, path, nil); err != nil || stored != nil && !isCopy {
		return err
	}
	file, err := files.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	fileID, err := files.GetFileID(path)
	if err != nil {
		return err
	}
	if err := vfs.ReplaceTail(file, 0, mark{fileID: fileID}.encodeFrame(nil)); err != nil {
		return err
	}
	return files.SyncDirectory(l.dataDirectory)
}

// findForgottenVotes says why the log may lack votes that its key has cast, or returns "".
func (l *Log) findForgottenVotes(stored identity) (evidence string, err error) {
	// A block enters the history only after the log has accepted it.
	historyHeight, logHeight := l.options.GetHistoryHeight(), l.acceptedHeightAtOpen
	if historyHeight > max(logHeight, stored.inheritedHeight) {
		evidence = fmt.Sprintf("the log ends at height %d, and the history at height %d", logHeight, historyHeight)
	}
	evidence = cmp.Or(evidence, l.compareWithLogEnd())
	if l.options.MarkDirectory == "" {
		return evidence, nil
	}
	// The lock shows that no other process is advancing the mark.
	locked, err := l.lockMark(stored.id)
	if err != nil {
		return "", err
	}
	markEvidence, err := l.compareWithMark(l.formatMarkPath(stored.id))
	return cmp.Or(evidence, markEvidence), errors.Join(err, locked.close())
}

func (l *Log) compareWithMark(path string) (evidence string, err error) {
	files, end := l.files, l.getActive().getEnd()
	flagUnverified := func() error { return writeUnverifiedFlag(files, path, true) }
	stored, isMarkCopy, err := readMark(files, path, flagUnverified)
	switch {
	case err != nil:
		return "", err
	case stored == nil:
		if _, isCopy, err := readMark(files, filepath.Join(l.dataDirectory, OriginFileName), flagUnverified); err != nil || !isCopy {
			return "", err
		}
		return fmt.Sprintf("the directory is a copy, and its high-water mark %s is missing", path), nil
	case end.IsBefore(stored.end):
		return fmt.Sprintf("the log ends at offset %d of segment %d, and its high-water mark %s at offset %d of segment %d",
			end.Offset, end.FileNumber, path, stored.end.Offset, stored.end.FileNumber), nil
	case isMarkCopy: // The whole network was copied, or the whole machine restored.
		return "", flagUnverified()
	case stored.isFinal:
		return "", nil
	}
	// A power loss may have left the mark behind the log, and a copy may date from between the two.
	for _, segment := range l.listSegments() {
		if segment.number == stored.end.FileNumber && segment.fileID.ProvesCopyOf(stored.segmentID) {
			return fmt.Sprintf("%s was replaced by a copy, and the node had not stopped cleanly", l.formatPath(segment)), nil
		}
	}
	return "", nil
}
