package store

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
)

const originFileName = "origin"

// mark is the high-water mark of one key's log. It is stored outside the data directory, so that a
// restore of that directory leaves it in place.
//
// It is written after each fsync of the log and before the acknowledgement, and is itself synced only
// by Open and Close. So a power loss can leave it behind the log, but never ahead of it.
type mark struct {
	end       position
	segmentID vfs.FileID
	// fileID is that of the mark's own file. It differs from the actual one in a copy.
	fileID vfs.FileID
	// isFinal says that the Store was closed at end, so that the mark cannot be behind the log.
	isFinal bool
}

// encodeFrame returns a frame of segment(8) length(8) segmentID(16) fileID(16) isFinal(1). It fits
// in one sector, so a power loss leaves either the old or the new mark.
func (m mark) encodeFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(beginFrame(buffer), m.end.fileNumber)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.end.offset))
	buffer = append(appendFileID(appendFileID(buffer, m.segmentID), m.fileID), 0)
	if m.isFinal {
		buffer[len(buffer)-1] = 1
	}
	return finishFrame(buffer, markFrame, position{}, 0)
}

func appendFileID(buffer []byte, id vfs.FileID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.Inode), uint64(id.BirthUnixNano))
}

func readFileID(reader *wire.Reader) vfs.FileID {
	return vfs.FileID{Inode: reader.ReadUint64(), BirthUnixNano: int64(reader.ReadUint64())}
}

// readMark returns the mark at path and whether its file is a copy. It returns nil for a file that is
// missing or invalid, as after a crash during its creation.
func readMark(files vfs.FileSystem, path string) (stored *mark, isCopy bool, err error) {
	data, err := readRedundantFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	parsed, err := parseFrame(data, path, position{})
	if isDamage(err) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	reader := wire.NewReader(parsed.payload)
	stored = &mark{position{reader.ReadUint64(), int64(reader.ReadUint64())}, readFileID(&reader), readFileID(&reader), reader.ReadUint8() != 0}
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

func (s *Store) formatMarkPath(id chain.ValidatorID) string {
	return filepath.Join(s.options.MarkDirectory, id.String())
}

// lockMark opens the mark of a key, and leaves its contents as they are.
func (s *Store) lockMark(id chain.ValidatorID) (*markFile, error) {
	files, path := s.options.Files, s.formatMarkPath(id)
	if err := files.MakeDirectory(s.options.MarkDirectory); err != nil {
		return nil, err
	}
	lock, err := files.Lock(path)
	if errors.Is(err, ErrLocked) {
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
func (f *markFile) advance(end position, segmentID vfs.FileID, isFinal bool) error {
	f.mark.end, f.mark.segmentID, f.mark.isFinal = end, segmentID, isFinal
	f.buffer = f.mark.encodeFrame(f.buffer)
	_, err := f.file.WriteAt(f.buffer, 0)
	return err
}

func (f *markFile) close() error { return errors.Join(f.file.Close(), f.lock.Close()) }

// attachMark makes the log keep the mark of the current key, and records the data directory's origin.
func (s *Store) attachMark() error {
	if s.options.MarkDirectory == "" {
		return nil
	}
	id := s.GetIdentity()
	if err := s.Log.replaceMark(s.formatMarkPath(id), func() (*markFile, error) { return s.lockMark(id) }); err != nil {
		return err
	}
	if err := s.options.Files.SyncDirectory(s.options.MarkDirectory); err != nil {
		return err
	}
	return s.writeOrigin()
}

// writeOrigin stores a mark that holds only its own fileID in the data directory. It tells a copy
// that has lost its high-water mark from a directory that never had one.
func (s *Store) writeOrigin() (err error) {
	files, path := s.options.Files, filepath.Join(s.directory, originFileName)
	if stored, isCopy, err := readMark(files, path); err != nil || stored != nil && !isCopy {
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
	return files.SyncDirectory(s.directory)
}

// findForgottenVotes says why the log may lack votes that its key has cast, or returns "".
func (s *Store) findForgottenVotes(stored identity) (evidence string, err error) {
	// A block enters the history only after the log has accepted it.
	historyHeight, logHeight := s.History.GetNewestRange().Last, s.Log.acceptedHeightAtOpen
	if historyHeight > max(logHeight, stored.inheritedHeight) {
		evidence = fmt.Sprintf("the log ends at height %d, and the history at height %d", logHeight, historyHeight)
	}
	evidence = cmp.Or(evidence, s.Log.compareWithLogEnd())
	if s.options.MarkDirectory == "" {
		return evidence, nil
	}
	// The lock shows that no other process is advancing the mark.
	locked, err := s.lockMark(stored.id)
	if err != nil {
		return "", err
	}
	markEvidence, err := s.compareWithMark(s.formatMarkPath(stored.id))
	return cmp.Or(evidence, markEvidence), errors.Join(err, locked.close())
}

func (s *Store) compareWithMark(path string) (evidence string, err error) {
	files, end := s.options.Files, s.Log.getActive().getEnd()
	stored, isMarkCopy, err := readMark(files, path)
	switch {
	case err != nil:
		return "", err
	case stored == nil:
		if _, isCopy, err := readMark(files, filepath.Join(s.directory, originFileName)); err != nil || !isCopy {
			return "", err
		}
		return fmt.Sprintf("the directory is a copy, and its high-water mark %s is missing", path), nil
	case end.isBefore(stored.end):
		return fmt.Sprintf("the log ends at offset %d of segment %d, and its high-water mark %s at offset %d of segment %d",
			end.offset, end.fileNumber, path, stored.end.offset, stored.end.fileNumber), nil
	case isMarkCopy: // The whole network was copied, or the whole machine restored.
		return "", writeUnverifiedFlag(files, path, true)
	case stored.isFinal:
		return "", nil
	}
	// A power loss may have left the mark behind the log, and a copy may date from between the two.
	for _, segment := range s.Log.listSegments() {
		if segment.number == stored.end.fileNumber && segment.fileID.ProvesCopyOf(stored.segmentID) {
			return fmt.Sprintf("%s was replaced by a copy, and the node had not stopped cleanly", s.Log.formatPath(segment)), nil
		}
	}
	return "", nil
}
