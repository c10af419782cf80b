package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// trailerSize is the last field of a sealed file: the offset of its table frame.
const trailerSize = 8

// syncBlocks makes the blocks written so far durable. Appends may continue meanwhile.
func (s *segment) syncBlocks() error {
	_, length := s.getExtent()
	if length == s.syncedLength.Load() {
		return nil
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.syncedLength.Store(length)
	return nil
}

// beginTable returns an unfinished frame with seed(8) bucketCount(4) offsetCount(4) and the offsets.
func (s *segment) beginTable() []byte {
	table := binary.BigEndian.AppendUint64(frame.Begin(nil), s.index.seed)
	table = binary.BigEndian.AppendUint32(table, s.index.bucketCount)
	table = binary.BigEndian.AppendUint32(table, uint32(len(s.offsets)))
	for _, offset := range s.offsets {
		table = binary.BigEndian.AppendUint32(table, offset)
	}
	return table
}

// seal appends the table and the index to a finished segment, and renames the file. After a failure it can be repeated.
func (s *segment) seal(files vfs.FileSystem) error {
	_, length := s.getExtent()
	table := s.beginTable()
	frame.Finish(table, frame.Table, frame.Position{FileNumber: s.startHeight, Offset: length}, s.syncedLength.Load())
	s.index.fillChecksums()
	trailer := binary.BigEndian.AppendUint64(nil, uint64(length))
	if err := vfs.ReplaceTail(s.file, length, table, s.index.buckets, trailer); err != nil {
		return err
	}
	if err := s.renameFile(files, sealedSuffix); err != nil {
		return err
	}
	s.syncedLength.Store(length)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexOffset, s.index.buckets, s.index.fills = length+int64(len(table)), nil, nil
	return nil
}

// loadSealed reads the table of a sealed file or a stub of size bytes.
func (s *segment) loadSealed(size int64) error {
	s.hasUnverifiedLinks.Store(true)
	path, trailerOffset := s.getPath(), max(size-trailerSize, 0)
	trailer, err := storage.ReadRange(s.file, path, trailerOffset, trailerSize)
	if err != nil {
		return err
	}
	length := int64(binary.BigEndian.Uint64(trailer))
	if length <= 0 || length > size {
		return &storage.DamageError{Path: path, Offset: trailerOffset, Reason: fmt.Sprintf("table offset %d is outside the file", length)}
	}
	table, err := frame.Read(s.file, path, frame.Position{FileNumber: s.startHeight, Offset: length}, frame.Table)
	if err != nil {
		return err
	}
	reader := wire.NewReader(table)
	s.index = nonceIndex{seed: reader.ReadUint64(), bucketCount: reader.ReadUint32()}
	s.offsets = make([]uint32, reader.ReadCount(4))
	for index := range s.offsets {
		s.offsets[index] = reader.ReadUint32()
	}
	if s.getSuffix() == stubSuffix {
		s.object = readStubObject(&reader, len(s.offsets))
	}
	s.indexOffset = length + frame.HeaderSize + int64(len(table))
	if len(s.offsets) < 2 || !slices.IsSorted(s.offsets) || int64(s.offsets[len(s.offsets)-1]) != length ||
		s.indexOffset+int64(s.index.bucketCount)*bucketSize != trailerOffset {
		reader.Fail("the table does not match the file size %d", size)
	}
	if err := reader.Finish(); err != nil {
		return &storage.DamageError{Path: path, Offset: length, Reason: err.Error()}
	}
	s.isFinished.Store(true)
	s.syncedLength.Store(length)
	s.probedCount = len(s.offsets) - 1
	return nil
}

// probeNewFrames checks the frame headers of the blocks since its last call, and of the one before. An append after
// a truncation, as by an older copy of the file, leaves a hole there that the file's size does not show.
func (s *segment) probeNewFrames() error {
	blockCount, _ := s.getExtent()
	if s.probedCount == blockCount && s.isSealed() {
		return nil
	}
	for ordinal := max(0, s.probedCount-1); ordinal < blockCount; ordinal++ {
		at, _ := s.locateFrame(ordinal)
		header, err := storage.ReadRange(s.file, s.getPath(), at.Offset, frame.HeaderSize)
		if err != nil {
			return err
		} else if _, isValid := frame.GetSize(header, at); !isValid {
			return &storage.DamageError{Path: s.getPath(), Offset: at.Offset, Reason: "a block was overwritten while the node ran"}
		}
	}
	s.probedCount = blockCount
	return nil
}

// loadOpen rebuilds the index of an unsealed file of size bytes, and trims its torn tail.
func (s *segment) loadOpen(size, capacityBytes int64) error {
	path := s.formatPath(openSuffix)
	data, err := storage.ReadRange(s.file, path, 0, size)
	if err != nil {
		return err
	}
	s.initializeIndex(max(size, capacityBytes))
	s.capacityBytes = capacityBytes
	var previous *chain.Block
	length, _, err := frame.Scan(data, path, s.startHeight, func(offset int64, payload []byte) error {
		block, err := s.decodeBlock(payload, len(s.offsets)-1, offset)
		if err == nil {
			err = s.checkLink(previous, block.Block, offset)
		}
		if previous = block.Block; err == nil {
			s.indexBlock(block, offset+frame.HeaderSize+int64(len(payload)))
		}
		return err
	})
	if err != nil {
		return err
	}
	s.syncedLength.Store(length)
	return frame.TrimTail(s.file, data, frame.Position{FileNumber: s.startHeight, Offset: length}, 0)
}
