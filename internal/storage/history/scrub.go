package history

import (
	"encoding/binary"
	"iter"
	"slices"

	"rowena.example/snownet/internal/chain"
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
func (s *segment) verifyChecksums(yield func(int, error) bool) {
	var buffer []byte
	var previous *chain.Block
	var err error
	blockCount, _ := s.getExtent()
	for ordinal := range blockCount {
		block := new(chain.Block)
		if buffer, err = s.appendPayload(buffer[:0], ordinal); err == nil {
			block.Header, block.ID, _ = decodePayloadHeader(buffer) // An invalid header links to nothing.
			at, _ := s.locateFrame(ordinal)
			err = s.checkLink(previous, block, at.Offset)
		}
		if previous = block; !yield(len(buffer), err) {
			return
		}
	}
	s.mutex.RLock()
	indexOffset, bucketCount := s.indexOffset, s.index.bucketCount
	s.mutex.RUnlock()
	for first := uint32(0); indexOffset != 0 && first < bucketCount; first += scrubbedBucketCount {
		count := min(scrubbedBucketCount, bucketCount-first)
		buffer, err = storage.ReadRange(s.file, s.getPath(), indexOffset+int64(first)*bucketSize, int64(count)*bucketSize)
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
