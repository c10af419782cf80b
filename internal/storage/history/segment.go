package history

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

const (
	// maxSegmentBlocks keeps a block's ordinal within an index entry.
	maxSegmentBlocks = 1<<16 - 1

	openSuffix    = ".open"
	sealedSuffix  = ".sealed"
	damagedSuffix = ".damaged"
	stubSuffix    = ".stub"
)

// direction is the order of heights within a segment. Backfill writes descending segments.
type direction string

const (
	ascending  direction = "ascending"
	descending direction = "descending"
)

// isLinked reports whether a parent link lets next follow previous in a segment of this direction.
func (d direction) isLinked(previous, next *chain.Block) bool {
	if d == descending {
		return previous.Parent == next.ID
	}
	return next.Parent == previous.ID
}

// segment is one file of history: blocks of consecutive heights, and an index of their nonces.
// It accepts blocks until it is finished, and is then sealed, which moves the index to the file.
type segment struct {
	directory   string
	startHeight uint64
	direction   direction
	file        *segmentHandle
	// capacityBytes is the length that the index was sized for.
	capacityBytes int64
	// object is nil unless the segment is a stub.
	object *stubObject

	// droppedLength is the last argument of the file's DropCache. maintenanceMutex guards it.
	droppedLength int64
	// probedCount is the number of blocks that probeNewFrames has covered. maintenanceMutex guards it.
	probedCount int

	isFinished atomic.Bool
	// hasUnverifiedLinks is set from loadSealed until verifyLinks.
	hasUnverifiedLinks atomic.Bool
	syncedLength       atomic.Int64
	// damage is set by the first read that finds any. Maintenance then salvages the segment.
	damage atomic.Pointer[storage.DamageError]
	// withheldFrom is the lowest height without a proof, and refutedFrom the lowest that belongs to another chain.
	// Each is 0 if there is none.
	withheldFrom, refutedFrom atomic.Uint64
	// suffix is the string that ends the file's name.
	suffix atomic.Value

	// mutex guards the fields below. It is never held during a read or write of a block.
	mutex sync.RWMutex
	// offsets has the start of each block's frame, then the end of the last.
	offsets []uint32
	index   nonceIndex
	// indexOffset is the position of the first bucket in a sealed file, and 0 before.
	indexOffset int64
}

func (s *segment) formatPath(suffix string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016d.%s%s", s.startHeight, s.direction, suffix))
}

func (s *segment) isSealed() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.indexOffset != 0
}

func (s *segment) getSuffix() string { return s.suffix.Load().(string) }

func (s *segment) getPath() string { return s.formatPath(s.getSuffix()) }

// renameFile gives the file another suffix, without a sync.
func (s *segment) renameFile(files vfs.FileSystem, suffix string) error {
	if err := files.Rename(s.getPath(), s.formatPath(suffix)); err != nil {
		return err
	}
	s.suffix.Store(suffix)
	return nil
}

// spareIndexEntries is the room in an index for the block that passes its segment's capacity. A larger one begins the next segment.
const spareIndexEntries = 4096

// initializeIndex prepares an empty segment for capacityBytes.
func (s *segment) initializeIndex(capacityBytes int64) {
	s.capacityBytes, s.offsets = capacityBytes, []uint32{0}
	s.index = newNonceIndex(capacityBytes/chain.TransferSize + spareIndexEntries)
}

// getExtent returns the number of blocks and the length of their frames.
func (s *segment) getExtent() (blockCount int, length int64) {
	if !s.isStub() { // An archive has thousands of stubs, which never change.
		s.mutex.RLock()
		defer s.mutex.RUnlock()
	}
	return len(s.offsets) - 1, int64(s.offsets[len(s.offsets)-1])
}

// getSize returns about the size that the file has, or will have once it is sealed.
func (s *segment) getSize() int64 {
	blockCount, length := s.getExtent()
	return length + 4*int64(blockCount) + int64(s.index.bucketCount)*bucketSize
}

// getWrittenSize returns the least size of an intact file.
func (s *segment) getWrittenSize() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.indexOffset == 0 {
		return int64(s.offsets[len(s.offsets)-1])
	}
	return s.indexOffset + int64(s.index.bucketCount)*bucketSize + trailerSize
}

func (s *segment) getHeight(ordinal int) uint64 {
	if s.direction == descending {
		return s.startHeight - uint64(ordinal)
	}
	return s.startHeight + uint64(ordinal)
}

func (s *segment) getOrdinal(height uint64) int {
	return int(max(height, s.startHeight) - min(height, s.startHeight))
}

// getRange returns the heights of a segment that is not empty.
func (s *segment) getRange() interval.Range {
	blockCount, _ := s.getExtent()
	endHeight := s.getHeight(blockCount - 1)
	return interval.Range{First: min(s.startHeight, endHeight), Last: max(s.startHeight, endHeight)}
}

// canAppend reports whether block is next, and there is room for it.
func (s *segment) canAppend(block *chain.Block) bool {
	blockCount, length := s.getExtent()
	return !s.isFinished.Load() && !s.hasWithheld() && block.Height == s.getHeight(blockCount) && s.hasRoom(block, blockCount, length)
}

// hasRoom reports whether block may follow blockCount blocks of length bytes.
func (s *segment) hasRoom(block *chain.Block, blockCount int, length int64) bool {
	return length < s.capacityBytes && blockCount < maxSegmentBlocks && length+int64(len(block.Transfers)-spareIndexEntries)*chain.TransferSize <= s.capacityBytes
}

func (s *segment) finishBlockFrame(unfinishedFrame []byte, offset int64) []byte {
	return frame.Finish(unfinishedFrame, frame.Data, frame.Position{FileNumber: s.startHeight, Offset: offset}, s.syncedLength.Load())
}

// appendBlock writes block without a sync. unfinishedFrame holds its encoding.
func (s *segment) appendBlock(block chain.ExecutedBlock, unfinishedFrame []byte) error {
	_, length := s.getExtent()
	encoded := s.finishBlockFrame(unfinishedFrame, length)
	if _, err := s.file.WriteAt(encoded, length); err != nil {
		return err
	}
	s.indexBlock(block, length+int64(len(encoded)))
	return nil
}

func (s *segment) indexBlock(block chain.ExecutedBlock, endOffset int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index.insertBlock(block, len(s.offsets)-1)
	s.offsets = append(s.offsets, uint32(endOffset))
}

// locateFrame returns the position and the size of the frame of the block with this ordinal.
func (s *segment) locateFrame(ordinal int) (at frame.Position, size int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return frame.Position{FileNumber: s.startHeight, Offset: int64(s.offsets[ordinal])}, int(s.offsets[ordinal+1] - s.offsets[ordinal])
}

// getPayloadSize returns the size of a result of appendBlockPayload.
func (s *segment) getPayloadSize(ordinal int) int {
	if s.isStub() {
		return int(s.object.bounds[ordinal] - s.object.bounds[ordinal+1])
	}
	_, size := s.locateFrame(ordinal)
	return size - frame.HeaderSize
}

// sumBlockBytes returns the size of the blocks between two ordinals, both included, in either order.
func (s *segment) sumBlockBytes(ordinal, otherOrdinal int) int64 {
	first, end := min(ordinal, otherOrdinal), max(ordinal, otherOrdinal)+1
	if s.isStub() {
		return int64(s.object.bounds[first] - s.object.bounds[end])
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return int64(s.offsets[end] - s.offsets[first])
}

// appendPayload appends the checksummed encoding of the block with this ordinal. That of a stub ends after the header.
func (s *segment) appendPayload(buffer []byte, ordinal int) ([]byte, error) {
	return s.appendPayloadFrom(s.file, buffer, ordinal)
}

func (s *segment) appendPayloadFrom(file vfs.File, buffer []byte, ordinal int) ([]byte, error) {
	at, size := s.locateFrame(ordinal)
	buffer = slices.Grow(buffer, size)
	path, data := s.getPath(), buffer[len(buffer):][:size]
	if err := storage.FillFromFile(data, file, path, at.Offset); err != nil {
		return nil, err
	}
	parsed, err := frame.Parse(data, path, at)
	return append(buffer, parsed.Payload...), err
}

// hasFrame reports whether the block with this ordinal was stored with the length and checksum of
// unfinishedFrame's payload. It reads only a frame header, which spares a restart from reading the
// blocks of its log a second time.
func (s *segment) hasFrame(ordinal int, unfinishedFrame []byte) bool {
	at, _ := s.locateFrame(ordinal)
	header, err := storage.ReadRange(s.file, s.getPath(), at.Offset, frame.HeaderSize)
	return err == nil && frame.DescribesPayload(header, at, unfinishedFrame[frame.HeaderSize:])
}

// readUncheckedHeader reads a block's header without the frame's checksum. After a failure the ID is zero.
func (s *segment) readUncheckedHeader(ordinal int) (chain.Header, chain.Hash) {
	at, _ := s.locateFrame(ordinal)
	var data [chain.MaxHeaderSize]byte
	count, _ := s.file.ReadAt(data[:], at.Offset+frame.HeaderSize+blockLengthSize) // A short header may end near the end of the file.
	header, id, _ := chain.DecodeHeader(data[:count])
	return header, id
}

func (s *segment) readBlock(ordinal int) (chain.ExecutedBlock, error) {
	payload, err := s.appendPayload(nil, ordinal)
	if err != nil {
		return chain.ExecutedBlock{}, err
	}
	at, _ := s.locateFrame(ordinal)
	return s.decodeBlock(payload, ordinal, at.Offset)
}

func (s *segment) decodeBlock(payload []byte, ordinal int, offset int64) (chain.ExecutedBlock, error) {
	reader := wire.NewReader(payload)
	block := readExecuted(&reader)
	if block.Block != nil && block.Height != s.getHeight(ordinal) {
		reader.Fail("block has height %d, expected %d", block.Height, s.getHeight(ordinal))
	}
	if err := reader.Finish(); err != nil {
		return chain.ExecutedBlock{}, &storage.DamageError{Path: s.getPath(), Offset: offset, Reason: err.Error()}
	}
	return block, nil
}

// checkLink returns a *DamageError unless block, whose frame is at offset, may follow previous. That is nil for the first.
func (s *segment) checkLink(previous, block *chain.Block, offset int64) error {
	if previous == nil || s.direction.isLinked(previous, block) {
		return nil
	}
	return &storage.DamageError{Path: s.getPath(), Offset: offset, Reason: fmt.Sprintf("blocks %d and %d belong to different chains", previous.Height, block.Height)}
}

// findOrdinals returns the blocks that may have used key.
func (s *segment) findOrdinals(key chain.NonceKey) ([]int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.findOrdinals(key, s.readBucket)
}

// readBucket returns one bucket of the index. The caller holds the mutex.
func (s *segment) readBucket(bucket uint32) ([]byte, error) {
	if s.indexOffset == 0 {
		return s.index.getBucket(bucket), nil
	}
	offset, entries := s.indexOffset+int64(bucket)*bucketSize, make([]byte, bucketSize)
	if _, err := s.file.ReadAt(entries, offset); err != nil && !errors.Is(err, io.EOF) && !storage.IsUnreadable(err) {
		return nil, err
	}
	return entries, s.verifyBucket(entries, bucket)
}
