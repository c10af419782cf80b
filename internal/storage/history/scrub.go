package history

import (
	"encoding/binary"
	"iter"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// scrubbedBucketCount makes each read of a sealed index 256 KiB.
const scrubbedBucketCount = 4096

// Scrub verifies the checksums and parent links of the newest maxBytes of the history, newest segment first, and yields
// the size of each read so that the caller can limit the rate. Damage has the same effect as in any other read.
func (h *History) Scrub(maxBytes int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		remainingBytes := maxBytes
		for _, segment := range slices.Backward(h.listSegments()) {
			for size, err := range segment.verifyChecksums {
				if h.classifyReadError(segment, err) != nil {
					break
				}
				if !yield(size) {
					return
				}
			}
			if remainingBytes -= segment.getSize(); remainingBytes <= 0 {
				return
			}
		}
	}
}

// verifyChecksums yields the size and the error of a read of each block, and of each part of a sealed index.
// It reads the synced bytes as a reboot would: by the file's path, and not from the page cache. A salvage reads
// that cache, so it keeps the blocks that are damaged only on the disk.
func (s *segment) verifyChecksums(yield func(int, error) bool) {
	s.mutex.RLock()
	blockCount, syncedLength, indexOffset, bucketCount := len(s.offsets)-1, s.syncedLength.Load(), s.indexOffset, s.index.bucketCount
	s.mutex.RUnlock()
	onDisk, err := s.file.files.Open(s.getPath(), vfs.ReadDirect)
	if err != nil {
		return // CheckFiles unlists a deleted file, and the next pass reads a renamed one.
	}
	defer func() { _ = onDisk.Close() }() // Nothing was written to it.
	var buffer []byte
	var previous *chain.Block
	for ordinal := range blockCount {
		block, file := new(chain.Block), onDisk
		at, size := s.locateFrame(ordinal)
		if at.Offset+int64(size) > syncedLength {
			file = s.file
		}
		if buffer, err = s.appendPayloadFrom(file, buffer[:0], ordinal); err == nil {
			block.Header, block.ID, _ = decodePayloadHeader(buffer) // An invalid header links to nothing.
			err = s.checkLink(previous, block, at.Offset)
		}
		if previous = block; !yield(len(buffer), err) {
			return
		}
	}
	for first := uint32(0); indexOffset != 0 && first < bucketCount; first += scrubbedBucketCount {
		count := min(scrubbedBucketCount, bucketCount-first)
		buffer, err = storage.ReadRange(onDisk, s.getPath(), indexOffset+int64(first)*bucketSize, int64(count)*bucketSize)
		for index := uint32(0); err == nil && index < count; index++ {
			err = s.verifyBucket(buffer[index*bucketSize:][:bucketSize], first+index)
		}
		if !yield(len(buffer), err) {
			return
		}
	}
}

// verifyBucket checks the checksum of entries, which were read from a sealed file.
func (s *segment) verifyBucket(entries []byte, bucket uint32) error {
	if binary.BigEndian.Uint32(entries[bucketEntryBytes:]) != computeBucketChecksum(entries, bucket) {
		return &storage.DamageError{Path: s.formatPath(sealedSuffix), Offset: s.indexOffset + int64(bucket)*bucketSize, Reason: "index bucket checksum mismatch"}
	}
	return nil
}
