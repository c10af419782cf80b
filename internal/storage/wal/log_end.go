package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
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
	end frame.Position
	// tail is the part of the last page before end.
	tail []byte
}

// encodeFrame returns a frame of id(8) segment(8) length(8) tail.
func (e logEnd) encodeFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(frame.Begin(buffer), uint64(e.id))
	buffer = binary.BigEndian.AppendUint64(buffer, e.end.FileNumber)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.end.Offset))
	return frame.Finish(append(buffer, e.tail...), frame.Mark, frame.Position{}, 0)
}

// decodeLogEnds returns the logEnd in each slot of the file's contents. An invalid slot has the zero logEnd.
func decodeLogEnds(data []byte) (slots [logEndSlotCount]logEnd) {
	for slot := range slots {
		parsed, _ := frame.Parse(data[min(slot*logEndSlotSize, len(data)):], logEndFileName, frame.Position{}) // An invalid frame has no payload.
		reader := wire.NewReader(parsed.Payload)
		stored := logEnd{chain.ValidatorID(reader.ReadUint64()), frame.Position{FileNumber: reader.ReadUint64(), Offset: int64(reader.ReadUint64())}, reader.ReadRest()}
		if reader.Finish() == nil {
			slots[slot] = stored
		}
	}
	return slots
}

// findNewestLogEnd returns the newest logEnd of the key id in the file's contents, or the zero logEnd, and the other slot.
// If id is 0, as after an adoption, any key matches: the accepted blocks of the last page outlive their key.
func findNewestLogEnd(data []byte, id chain.ValidatorID) (newest logEnd, nextSlot int) {
	for slot, stored := range decodeLogEnds(data) {
		if (stored.id == id || id == 0) && newest.end.IsBefore(stored.end) {
			newest, nextSlot = stored, (slot+1)%logEndSlotCount
		}
	}
	return newest, nextSlot
}

// overlayTail returns a copy of data, the contents of the segment number, with e.tail in its last page. It returns false and data
// if that changes nothing or would overwrite a valid frame. An earlier release does not update the logEnd, so after a
// rollback it can trim a damaged page and commit other frames at the same offsets.
func (e logEnd) overlayTail(data []byte, number uint64) ([]byte, bool) {
	pageOffset := e.getPageOffset()
	if number != e.end.FileNumber || pageOffset < 0 || pageOffset > int64(len(data)) || bytes.HasPrefix(data[pageOffset:], e.tail) {
		return data, false
	}
	overlaid := slices.Concat(data[:pageOffset], e.tail, data[min(e.end.Offset, int64(len(data))):])
	framesBySyncedLength := map[int64]frame.Frame{} // In a log, the syncedLength of a frame is its offset.
	for parsed := range frame.FindValid(overlaid, frame.Position{FileNumber: number, Offset: 0}) {
		framesBySyncedLength[parsed.SyncedLength] = parsed
	}
	for parsed := range frame.FindValid(data, frame.Position{FileNumber: number, Offset: 0}) {
		kept := framesBySyncedLength[parsed.SyncedLength]
		if parsed.Kind != frame.Synced && (kept.Kind != parsed.Kind || !bytes.Equal(kept.Payload, parsed.Payload)) {
			return data, false
		}
	}
	return overlaid, true
}

// repairContents is overlayTail if that makes the segment valid up to e.end. Otherwise it returns false and data.
func (e logEnd) repairContents(data []byte, number uint64) ([]byte, bool) {
	if overlaid, isChanged := e.overlayTail(data, number); isChanged && findFramesEnd(overlaid[:e.end.Offset], number) == e.end {
		return overlaid, true
	}
	return data, false
}

func (e logEnd) getPageOffset() int64 { return e.end.Offset - int64(len(e.tail)) }

// SyncLogEnd durably stores the log's length and a copy of its last page, from which Open repairs that
// page. A validator calls it after each Commit, before it acknowledges that.
func (l *Log) SyncLogEnd() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file, err := l.files.Open(filepath.Join(l.directory, logEndFileName), vfs.Create)
	if errors.Is(err, fs.ErrNotExist) {
		return storage.NewFileRemovedError(l.directory)
	} else if err != nil {
		return err
	}
	l.buffer = logEnd{l.GetIdentity(), l.getActive().getEnd(), l.file.tail}.encodeFrame(l.buffer)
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

// refreshLogEnd makes the logEnd cover, under the current key, the commits that no SyncLogEnd followed: those of an earlier
// release or key, or the last one before a crash. A replay acknowledges them, and the next Commit writes their page again.
func (l *Log) refreshLogEnd() error {
	if segments := l.listSegments(); len(segments) > 1 && segments[len(segments)-1].length == 0 {
		return nil // Any logEnd must keep covering the previous segment, whose end marker Open may write again.
	}
	if err := l.SyncLogEnd(); !storage.IsDiskFull(err) { // A full disk must not prevent a start.
		return err
	}
	return nil
}

// checkLogEnd runs before Log.load trims the log. It repairs the segment that the logEnd of the key id covers, and updates
// its length in segments. The log becomes unverified if it ends in an ambiguous frame, other than the commit after the logEnd,
// or if the logEnd is unreadable.
func (l *Log) checkLogEnd(id chain.ValidatorID, segments []logSegment) error {
	flagUnverified := func() error {
		if id == 0 || l.options.MarkDirectory == "" {
			return nil
		}
		return errors.Join(l.files.MakeDirectory(l.options.MarkDirectory), writeUnverifiedFlag(l.files, l.formatMarkPath(id), true))
	}
	slots, err := storage.ReadRedundantFile(l.files, filepath.Join(l.directory, logEndFileName), flagUnverified)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored, nextSlot := findNewestLogEnd(slots, id)
	if l.nextEndSlot = nextSlot; id != 0 {
		l.syncedEndAtOpen = stored.end
	} else if len(stored.tail) == 0 {
		return nil
	}
	nextCommit := stored.end // The position of the first commit that stored does not cover.
	// After a crash in rotateSegment, the log ends in the segment before the last.
	for index := max(len(segments)-2, 0); index < len(segments); index++ {
		segment := &segments[index]
		data, err := storage.ReadRequiredFile(l.files, l.formatPath(*segment))
		if err != nil {
			return err
		}
		data, isRepaired := stored.repairContents(data, segment.number)
		if isRepaired {
			if err := l.writeTail(*segment, stored); err != nil {
				return err
			}
			segment.length = int64(len(data))
		}
		end := findFramesEnd(data, segment.number)
		if end == nextCommit {
			nextCommit = frame.Position{FileNumber: segment.number + 1, Offset: 0}
		} else if nextCommit.IsBefore(end) && isAmbiguousFrame(data, end) {
			if err := flagUnverified(); err != nil {
				return err
			}
		}
	}
	return nil
}

// isAmbiguousFrame reports whether data has an invalid frame at end that is not merely torn, and so may have been acknowledged.
func isAmbiguousFrame(data []byte, end frame.Position) bool {
	frameSize, hasHeader := frame.GetSize(data[end.Offset:], end)
	_, err := frame.Parse(data[end.Offset:], "", end)
	return hasHeader && storage.IsDamage(err) && !isTornFrame(data, end.Offset+frameSize)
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
func findFramesEnd(data []byte, number uint64) frame.Position {
	end := frame.Position{FileNumber: number}
	_, _, _ = frame.Scan(data, "", number, func(offset int64, payload []byte) error { // Log.load reports damage.
		end.Offset = offset + frame.HeaderSize + int64(len(payload))
		return nil
	})
	return end
}

// writeTail durably writes stored.tail to the last page of segment.
func (l *Log) writeTail(segment logSegment, stored logEnd) error {
	file, err := l.files.Open(l.formatPath(segment), vfs.ReadWrite)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(stored.tail, stored.getPageOffset()); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// compareWithLogEnd says so if the loaded log ends before its logEnd, or returns "".
func (l *Log) compareWithLogEnd() string {
	end, synced := l.getActive().getEnd(), l.syncedEndAtOpen
	if !end.IsBefore(synced) {
		return ""
	}
	return fmt.Sprintf("the log ends at offset %d of segment %d, and was synced up to offset %d of segment %d", end.Offset, end.FileNumber, synced.Offset, synced.FileNumber)
}
