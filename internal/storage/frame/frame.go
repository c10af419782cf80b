// Package frame encodes the checksummed unit of every file in a data directory.
//
// A frame is:
//
//	magic(2) version(1) kind(1) length(4) syncedLength(8) payloadCRC(4) headerCRC(4) payload
//
// syncedLength says how much of the file was durable when the frame was written. That tells a torn
// tail, which is trimmed, from damage to synced data, which is a *DamageError.
package frame

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

const (
	FrameMagic = "\xf5N"
	// formatVersion is that of new frames. Version 1 has the same layout. A release that cannot decode the
	// present chain format refuses version 2, where it would otherwise take the payload for damage.
	formatVersion = 2
	HeaderSize    = 24
)

// Kind says what a frame holds. Its values are stored on disk.
type Kind uint8

const (
	// Data holds a batch of log records or one block of history.
	Data Kind = iota + 1
	// Synced is empty. It records a sync that no Data has followed yet.
	Synced
	// Continued is empty. It ends a log segment that has a successor.
	Continued
	Table
	Manifest
	Identity
	Mark
	Checked
	Receipt
)

var CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Frame is the checksummed unit of every file. The package comment draws its encoding.
type Frame struct {
	Kind Kind
	// SyncedLength is how much of the file was durable when the frame was written.
	SyncedLength int64
	Payload      []byte
}

// Position locates a frame. It is part of the checksum, so a frame is valid nowhere else.
type Position struct {
	FileNumber uint64
	Offset     int64
}

func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.FileNumber, other.FileNumber), cmp.Compare(p.Offset, other.Offset)) < 0
}

func ComputeHeaderChecksum(header []byte, at Position) uint32 {
	salted := make([]byte, 0, 16+HeaderSize)
	salted = binary.BigEndian.AppendUint64(salted, at.FileNumber)
	salted = binary.BigEndian.AppendUint64(salted, uint64(at.Offset))
	return crc32.Checksum(append(salted, header[:HeaderSize-4]...), CastagnoliTable)
}

// Begin empties buffer and reserves a header. The caller appends the payload and calls Finish.
func Begin(buffer []byte) []byte { return append(buffer[:0], make([]byte, HeaderSize)...) }

// Finish fills in the header that Begin reserved, and returns encoded.
func Finish(encoded []byte, kind Kind, at Position, syncedLength int64) []byte {
	payload := encoded[HeaderSize:]
	header := append(append(encoded[:0], FrameMagic...), formatVersion, byte(kind))
	header = binary.BigEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.BigEndian.AppendUint64(header, uint64(syncedLength))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(payload, CastagnoliTable))
	binary.BigEndian.PutUint32(encoded[len(header):], ComputeHeaderChecksum(header, at))
	return encoded
}

// EncodeMarker returns an empty frame which states that everything before it is durable.
func EncodeMarker(kind Kind, at Position) []byte {
	return Finish(Begin(nil), kind, at, at.Offset)
}

func WriteMarker(file vfs.File, kind Kind, at Position) error {
	_, err := file.WriteAt(EncodeMarker(kind, at), at.Offset)
	return err
}

// GetSize returns the encoded size that the header at the start of data declares, and false
// if there is no valid header.
func GetSize(data []byte, at Position) (int64, bool) {
	if len(data) < HeaderSize || !bytes.HasPrefix(data, []byte(FrameMagic)) ||
		binary.BigEndian.Uint32(data[20:]) != ComputeHeaderChecksum(data, at) {
		return 0, false
	}
	return HeaderSize + int64(binary.BigEndian.Uint32(data[4:])), true
}

// DescribesPayload reports whether header is valid, and has the length and the checksum of payload.
func DescribesPayload(header []byte, at Position, payload []byte) bool {
	size, ok := GetSize(header, at)
	return ok && size == HeaderSize+int64(len(payload)) && binary.BigEndian.Uint32(header[16:]) == crc32.Checksum(payload, CastagnoliTable)
}

// Parse decodes the frame at the start of data. It returns a *DamageError for an invalid
// frame, and another error for a valid frame of another format version.
func Parse(data []byte, path string, at Position) (Frame, error) {
	size, ok := GetSize(data, at)
	switch {
	case !ok:
		return Frame{}, &storage.DamageError{Path: path, Offset: at.Offset, Reason: "invalid frame header"}
	case data[2] < 1 || data[2] > formatVersion:
		return Frame{}, fmt.Errorf("%s has format version %d, expected %d: run the release that wrote it", path, data[2], formatVersion)
	case size > int64(len(data)):
		return Frame{}, &storage.DamageError{Path: path, Offset: at.Offset, Reason: fmt.Sprintf("frame of %d bytes is cut to %d", size, len(data))}
	case !DescribesPayload(data, at, data[HeaderSize:size]):
		return Frame{}, &storage.DamageError{Path: path, Offset: at.Offset, Reason: "payload checksum mismatch"}
	}
	return Frame{Kind(data[3]), int64(binary.BigEndian.Uint64(data[8:])), data[HeaderSize:size:size]}, nil
}

// Read reads the synced frame at a position, which must be of the expected kind.
func Read(file vfs.File, path string, at Position, expected Kind) (payload []byte, err error) {
	data, err := storage.ReadRange(file, path, at.Offset, HeaderSize)
	if err != nil {
		return nil, err
	}
	fileSize, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if size, ok := GetSize(data, at); ok {
		if data, err = storage.ReadRange(file, path, at.Offset, min(size, fileSize-at.Offset)); err != nil {
			return nil, err
		}
	}
	parsed, err := Parse(data, path, at)
	if err == nil && parsed.Kind != expected {
		err = &storage.DamageError{Path: path, Offset: at.Offset, Reason: fmt.Sprintf("frame kind is %d, expected %d", parsed.Kind, expected)}
	}
	return parsed.Payload, err
}

// Scan calls visit for each Data at the start of a file's contents. It returns their
// total length and the kind of the frame after them, which is 0 if no valid frame follows.
//
// What follows them is a torn tail, unless a later frame states that it was synced: then the
// result is a *DamageError.
func Scan(data []byte, path string, fileNumber uint64, visit func(offset int64, payload []byte) error) (length int64, last Kind, err error) {
	for {
		parsed, err := Parse(data[length:], path, Position{fileNumber, length})
		damage, isInvalid := errors.AsType[*storage.DamageError](err)
		if err != nil && !isInvalid {
			return 0, 0, err
		}
		if parsed.Kind != Data {
			if findSyncedLength(data, Position{fileNumber, length + 1}) > length {
				return 0, 0, cmp.Or(damage, &storage.DamageError{Path: path, Offset: length, Reason: "a synced frame is missing"})
			}
			return length, parsed.Kind, nil
		}
		if err := visit(length, parsed.Payload); err != nil {
			return 0, 0, err
		}
		length += HeaderSize + int64(len(parsed.Payload))
	}
}

// FindValid yields the valid frames at or after a position, and skips whatever lies between them.
func FindValid(data []byte, at Position) iter.Seq[Frame] {
	return func(yield func(Frame) bool) {
		for at.Offset < int64(len(data)) {
			distance := bytes.Index(data[at.Offset:], []byte(FrameMagic))
			if distance < 0 {
				return
			}
			at.Offset += int64(distance)
			parsed, err := Parse(data[at.Offset:], "", at)
			if err != nil {
				at.Offset++
			} else if at.Offset += HeaderSize + int64(len(parsed.Payload)); !yield(parsed) {
				return
			}
		}
	}
}

// findSyncedLength returns the greatest SyncedLength of the valid frames at or after a position.
func findSyncedLength(data []byte, at Position) (syncedLength int64) {
	for parsed := range FindValid(data, at) {
		syncedLength = max(syncedLength, parsed.SyncedLength)
	}
	return syncedLength
}

// TrimTail cuts file, whose contents are data, at the end of its valid frames and syncs it. It first
// rewrites the frames that are not known to be synced: after a failed fsync, Linux keeps them
// readable in the page cache but marks them clean, so another fsync would not store them.
// minSyncedLength is how much of the file the caller knows to be synced.
func TrimTail(file vfs.File, data []byte, end Position, minSyncedLength int64) error {
	syncedLength := min(max(findSyncedLength(data, Position{end.FileNumber, 0}), minSyncedLength), end.Offset)
	if err := vfs.ReplaceTail(file, syncedLength, data[syncedLength:end.Offset]); err != nil {
		return err
	}
	MarkSynced(file, end)
	return nil
}

// MarkSynced writes a Synced, which the next Data overwrites. It only improves the
// detection of damage, so its failure is not an error.
func MarkSynced(file vfs.File, end Position) { _ = WriteMarker(file, Synced, end) }
