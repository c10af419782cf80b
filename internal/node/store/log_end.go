package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/store/vfs"
)

const (
	logEndFileName = "end"
	// The file has two slots, which are written in turn, so a torn write leaves the previous logEnd.
	logEndSlotSize, logEndSlotCount = 2 * vfs.PageSize, 2
	// minSectorSize is the smallest unit that a disk writes.
	minSectorSize = 512
)

// logEnd is a second, synced copy of the log's last page. Each commit writes that page again, so a power
// loss that damages it destroys commits that were acknowledged, and leaves what looks like a torn tail.
type logEnd struct {
	id  chain.ValidatorID
	end position
	// tail is the part of the last page before end.
	tail []byte
}

// encodeFrame returns a frame of id(8) segment(8) length(8) tail.
func (e logEnd) encodeFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(beginFrame(buffer), uint64(e.id))
	buffer = binary.BigEndian.AppendUint64(buffer, e.end.fileNumber)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.end.offset))
	return finishFrame(append(buffer, e.tail...), markFrame, position{}, 0)
}

// readLogEnd returns the newest logEnd of the key id, or the zero logEnd, and sets nextEndSlot to the other slot.
func (l *Log) readLogEnd(id chain.ValidatorID) (newest logEnd, err error) {
	data, err := readRedundantFile(l.files, filepath.Join(l.directory, logEndFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return logEnd{}, nil
	}
	for slot := 0; slot*logEndSlotSize < len(data); slot++ {
		parsed, _ := parseFrame(data[slot*logEndSlotSize:], logEndFileName, position{}) // An invalid frame has no payload.
		reader := wire.NewReader(parsed.payload)
		stored := logEnd{chain.ValidatorID(reader.ReadUint64()), position{reader.ReadUint64(), int64(reader.ReadUint64())}, reader.ReadRest()}
		if reader.Finish() == nil && stored.id == id && newest.end.isBefore(stored.end) {
			newest, l.nextEndSlot = stored, (slot+1)%logEndSlotCount
		}
	}
	return newest, err
}

// SyncLogEnd durably stores the log's length and a copy of its last page, from which Open repairs that
// page. A validator calls it after each Commit, before it acknowledges that.
func (s *Store) SyncLogEnd() error {
	l := s.Log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file, err := l.files.Open(filepath.Join(l.directory, logEndFileName), vfs.Create)
	if errors.Is(err, fs.ErrNotExist) {
		return newFileRemovedError(l.directory)
	} else if err != nil {
		return err
	}
	l.buffer = logEnd{s.GetIdentity(), l.getActive().getEnd(), l.file.tail}.encodeFrame(l.buffer)
	if _, err = file.WriteAt(l.buffer, int64(l.nextEndSlot*logEndSlotSize)); err == nil {
		err = file.Sync()
	}
	if err == nil && !l.isEndNameSynced {
		err = l.files.SyncDirectory(l.directory)
	}
	if err == nil {
		l.nextEndSlot, l.isEndNameSynced = (l.nextEndSlot+1)%logEndSlotCount, true
	}
	return errors.Join(err, file.Close())
}

// checkLogEnd runs before Log.load trims the last of segments. It repairs that segment from its logEnd if it can.
// If no logEnd covers an invalid last frame that is not merely torn, it may have been acknowledged, and the log becomes unverified.
func (s *Store) checkLogEnd(log *Log, id chain.ValidatorID, segments []logSegment) error {
	stored, err := log.readLogEnd(id)
	if err != nil || id == 0 || len(segments) == 0 {
		return err
	}
	log.syncedEndAtOpen = stored.end
	last := segments[len(segments)-1]
	data, err := vfs.ReadFile(log.files, log.formatPath(last))
	if err != nil {
		return nil //nolint:nilerr // Log.load reports it.
	}
	end := findFramesEnd(data, last.number)
	if end.fileNumber == stored.end.fileNumber && end.isBefore(stored.end) {
		return log.repairLastPage(last, data, stored)
	}
	frameSize, hasHeader := getFrameSize(data[end.offset:], end)
	if _, err := parseFrame(data[end.offset:], "", end); !hasHeader || !isDamage(err) || end == stored.end || s.options.MarkDirectory == "" {
		return nil
	}
	if isTornFrame(data, end.offset+frameSize) {
		return nil
	}
	return errors.Join(log.files.MakeDirectory(s.options.MarkDirectory), writeUnverifiedFlag(log.files, s.formatMarkPath(id), true))
}

// isTornFrame reports whether the invalid frame that ends at frameEnd was never completely written to data, and
// so never acknowledged: its last sectors are missing or zero. Zeros that begin at its last page prove nothing,
// since the next commit writes that page again, and a power loss during that write can destroy it.
func isTornFrame(data []byte, frameEnd int64) bool {
	if frameEnd > int64(len(data)) {
		return len(data)%minSectorSize == 0
	}
	writtenLength := int64(len(bytes.TrimRight(data, "\x00"))+minSectorSize-1) / minSectorSize * minSectorSize
	return writtenLength < frameEnd && writtenLength != frameEnd/vfs.PageSize*vfs.PageSize
}

// findFramesEnd returns the end of the valid data frames at the start of a segment's contents.
func findFramesEnd(data []byte, number uint64) position {
	end := position{fileNumber: number}
	_, _, _ = scanFrames(data, "", number, func(offset int64, payload []byte) error { // Log.load reports damage.
		end.offset = offset + frameHeaderSize + int64(len(payload))
		return nil
	})
	return end
}

// repairLastPage writes stored.tail to segment, whose contents are data, if that makes it valid up to stored.end.
func (l *Log) repairLastPage(segment logSegment, data []byte, stored logEnd) error {
	pageOffset := stored.end.offset - int64(len(stored.tail))
	if pageOffset > int64(len(data)) || findFramesEnd(append(data[:pageOffset], stored.tail...), segment.number) != stored.end {
		return nil
	}
	file, err := l.files.Open(l.formatPath(segment), vfs.ReadWrite)
	if err != nil {
		return err
	}
	return errors.Join(vfs.ReplaceTail(file, pageOffset, stored.tail, data[min(stored.end.offset, int64(len(data))):]), file.Close())
}

// compareWithLogEnd says so if the loaded log ends before its logEnd, or returns "".
func (l *Log) compareWithLogEnd() string {
	end, synced := l.getActive().getEnd(), l.syncedEndAtOpen
	if !end.isBefore(synced) {
		return ""
	}
	return fmt.Sprintf("the log ends at offset %d of segment %d, and was synced up to offset %d of segment %d", end.offset, end.fileNumber, synced.offset, synced.fileNumber)
}
