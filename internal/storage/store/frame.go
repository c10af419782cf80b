package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"rowena.example/snownet/internal/platform/vfs"
)

const (
	frameMagic      = "\xf5N"
	formatVersion   = 1
	frameHeaderSize = 24
)

// frameKind says what a frame holds. Its values are stored on disk.
type frameKind uint8

const (
	// dataFrame holds a batch of log records or one block of history.
	dataFrame frameKind = iota + 1
	// syncedFrame is empty. It records a sync that no dataFrame has followed yet.
	syncedFrame
	// continuedFrame is empty. It ends a log segment that has a successor.
	continuedFrame
	tableFrame
	manifestFrame
	identityFrame
	markFrame
	checkedFrame
	receiptFrame
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// frame is the checksummed unit of every file. The package comment draws its encoding.
type frame struct {
	kind frameKind
	// syncedLength is how much of the file was durable when the frame was written.
	syncedLength int64
	payload      []byte
}

// position locates a frame. It is part of the checksum, so a frame is valid nowhere else.
type position struct {
	fileNumber uint64
	offset     int64
}

func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.fileNumber, other.fileNumber), cmp.Compare(p.offset, other.offset)) < 0
}

func computeHeaderChecksum(header []byte, at position) uint32 {
	salted := make([]byte, 0, 16+frameHeaderSize)
	salted = binary.BigEndian.AppendUint64(salted, at.fileNumber)
	salted = binary.BigEndian.AppendUint64(salted, uint64(at.offset))
	return crc32.Checksum(append(salted, header[:frameHeaderSize-4]...), castagnoliTable)
}

// beginFrame empties buffer and reserves a header. The caller appends the payload and calls finishFrame.
func beginFrame(buffer []byte) []byte { return append(buffer[:0], make([]byte, frameHeaderSize)...) }

// finishFrame fills in the header that beginFrame reserved, and returns encoded.
func finishFrame(encoded []byte, kind frameKind, at position, syncedLength int64) []byte {
	payload := encoded[frameHeaderSize:]
	header := append(append(encoded[:0], frameMagic...), formatVersion, byte(kind))
	header = binary.BigEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.BigEndian.AppendUint64(header, uint64(syncedLength))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(payload, castagnoliTable))
	binary.BigEndian.PutUint32(encoded[len(header):], computeHeaderChecksum(header, at))
	return encoded
}

// encodeMarker returns an empty frame which states that everything before it is durable.
func encodeMarker(kind frameKind, at position) []byte {
	return finishFrame(beginFrame(nil), kind, at, at.offset)
}

func writeMarker(file vfs.File, kind frameKind, at position) error {
	_, err := file.WriteAt(encodeMarker(kind, at), at.offset)
	return err
}

// getFrameSize returns the encoded size that the header at the start of data declares, and false
// if there is no valid header.
func getFrameSize(data []byte, at position) (int64, bool) {
	if len(data) < frameHeaderSize || !bytes.HasPrefix(data, []byte(frameMagic)) ||
		binary.BigEndian.Uint32(data[20:]) != computeHeaderChecksum(data, at) {
		return 0, false
	}
	return frameHeaderSize + int64(binary.BigEndian.Uint32(data[4:])), true
}

// describesPayload reports whether header is valid, and has the length and the checksum of payload.
func describesPayload(header []byte, at position, payload []byte) bool {
	size, ok := getFrameSize(header, at)
	return ok && size == frameHeaderSize+int64(len(payload)) && binary.BigEndian.Uint32(header[16:]) == crc32.Checksum(payload, castagnoliTable)
}

// parseFrame decodes the frame at the start of data. It returns a *DamageError for an invalid
// frame, and another error for a valid frame of another format version.
func parseFrame(data []byte, path string, at position) (frame, error) {
	size, ok := getFrameSize(data, at)
	switch {
	case !ok:
		return frame{}, &DamageError{path, at.offset, "invalid frame header"}
	case data[2] != formatVersion:
		return frame{}, fmt.Errorf("%s has format version %d, expected %d: run the release that wrote it", path, data[2], formatVersion)
	case size > int64(len(data)):
		return frame{}, &DamageError{path, at.offset, fmt.Sprintf("frame of %d bytes is cut to %d", size, len(data))}
	case !describesPayload(data, at, data[frameHeaderSize:size]):
		return frame{}, &DamageError{path, at.offset, "payload checksum mismatch"}
	}
	return frame{frameKind(data[3]), int64(binary.BigEndian.Uint64(data[8:])), data[frameHeaderSize:size:size]}, nil
}

// readFrame reads the synced frame at a position, which must be of the expected kind.
func readFrame(file vfs.File, path string, at position, expected frameKind) (payload []byte, err error) {
	data, err := readRange(file, path, at.offset, frameHeaderSize)
	if err != nil {
		return nil, err
	}
	fileSize, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if size, ok := getFrameSize(data, at); ok {
		if data, err = readRange(file, path, at.offset, min(size, fileSize-at.offset)); err != nil {
			return nil, err
		}
	}
	parsed, err := parseFrame(data, path, at)
	if err == nil && parsed.kind != expected {
		err = &DamageError{path, at.offset, fmt.Sprintf("frame kind is %d, expected %d", parsed.kind, expected)}
	}
	return parsed.payload, err
}

// scanFrames calls visit for each dataFrame at the start of a file's contents. It returns their
// total length and the kind of the frame after them, which is 0 if no valid frame follows.
//
// What follows them is a torn tail, unless a later frame states that it was synced: then the
// result is a *DamageError.
func scanFrames(data []byte, path string, fileNumber uint64, visit func(offset int64, payload []byte) error) (length int64, last frameKind, err error) {
	for {
		parsed, err := parseFrame(data[length:], path, position{fileNumber, length})
		damage, isInvalid := errors.AsType[*DamageError](err)
		if err != nil && !isInvalid {
			return 0, 0, err
		}
		if parsed.kind != dataFrame {
			if findSyncedLength(data, position{fileNumber, length + 1}) > length {
				return 0, 0, cmp.Or(damage, &DamageError{path, length, "a synced frame is missing"})
			}
			return length, parsed.kind, nil
		}
		if err := visit(length, parsed.payload); err != nil {
			return 0, 0, err
		}
		length += frameHeaderSize + int64(len(parsed.payload))
	}
}

// findValidFrames yields the valid frames at or after a position, and skips whatever lies between them.
func findValidFrames(data []byte, at position) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for at.offset < int64(len(data)) {
			distance := bytes.Index(data[at.offset:], []byte(frameMagic))
			if distance < 0 {
				return
			}
			at.offset += int64(distance)
			parsed, err := parseFrame(data[at.offset:], "", at)
			if err != nil {
				at.offset++
			} else if at.offset += frameHeaderSize + int64(len(parsed.payload)); !yield(parsed) {
				return
			}
		}
	}
}

// findSyncedLength returns the greatest syncedLength of the valid frames at or after a position.
func findSyncedLength(data []byte, at position) (syncedLength int64) {
	for parsed := range findValidFrames(data, at) {
		syncedLength = max(syncedLength, parsed.syncedLength)
	}
	return syncedLength
}

// trimTail cuts file, whose contents are data, at the end of its valid frames and syncs it. It first
// rewrites the frames that are not known to be synced: after a failed fsync, Linux keeps them
// readable in the page cache but marks them clean, so another fsync would not store them.
// minSyncedLength is how much of the file the caller knows to be synced.
func trimTail(file vfs.File, data []byte, end position, minSyncedLength int64) error {
	syncedLength := min(max(findSyncedLength(data, position{end.fileNumber, 0}), minSyncedLength), end.offset)
	if err := vfs.ReplaceTail(file, syncedLength, data[syncedLength:end.offset]); err != nil {
		return err
	}
	markSynced(file, end)
	return nil
}

// markSynced writes a syncedFrame, which the next dataFrame overwrites. It only improves the
// detection of damage, so its failure is not an error.
func markSynced(file vfs.File, end position) { _ = writeMarker(file, syncedFrame, end) }
