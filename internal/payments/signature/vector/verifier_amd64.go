package vector

import "slices"

// maxBatchSize bounds a batch's memory at about 3 MiB. Longer inputs are split.
const maxBatchSize = 4096

// minAVX2Count is the fewest entries that the AVX2 backend verifies faster than curve25519-voi.
const minAVX2Count = 12

// GetMinEfficientCount returns the number of entries below which curve25519-voi is faster.
func GetMinEfficientCount() int {
	if usesIFMA {
		return 0
	}
	return minAVX2Count
}

// Entry is one signature to verify.
type Entry struct {
	PublicKey [32]byte
	Signature [64]byte
	Message   [MessageSize]byte
}

func (e *Entry) getR() *pointEncoding { return (*pointEncoding)(e.Signature[:32]) }

func (e *Entry) getS() scalar { return decodeWords((*[32]byte)(e.Signature[32:])) }

// Verifier verifies entries. Its zero value is ready to use, and it is safe for concurrent use.
type Verifier struct {
	keys keyCache
}

// VerifyAll reports whether every entry is valid.
func (v *Verifier) VerifyAll(entries []Entry) bool {
	if len(entries) <= laneCount {
		return len(v.appendInvalid(nil, entries, 0)) == 0
	}
	for chunk := range slices.Chunk(entries, maxBatchSize) {
		if !verifyBatch(chunk) {
			return false
		}
	}
	return true
}

// FindInvalid returns the indexes of the invalid entries, in rising order. However many there are,
// it checks each entry at most twice: once in a batch, and once by its own equation.
func (v *Verifier) FindInvalid(entries []Entry) (invalid []int) {
	for offset := 0; offset < len(entries); offset += maxBatchSize {
		chunk := entries[offset:min(offset+maxBatchSize, len(entries))]
		if len(chunk) <= laneCount || !verifyBatch(chunk) {
			invalid = v.appendInvalid(invalid, chunk, offset)
		}
	}
	return invalid
}

// appendInvalid checks each entry by its own equation, and appends offset plus the index of each
// invalid one.
func (v *Verifier) appendInvalid(invalid []int, entries []Entry, offset int) []int {
	for chunk := range slices.Chunk(entries, laneCount) {
		var decoded equations
		validLanes := decoded.decodeEntries(chunk)
		if len(chunk) <= maxSegmentedEntries {
			validLanes &= decoded.checkBySegments(chunk, &v.keys)
		} else {
			validLanes &= decoded.checkInParallel()
		}
		for lane := range chunk {
			if !validLanes.hasLane(lane) {
				invalid = append(invalid, offset+lane)
			}
		}
		offset += len(chunk)
	}
	return invalid
}
