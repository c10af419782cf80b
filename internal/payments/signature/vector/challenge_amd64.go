package vector

import (
	"encoding/binary"
	"math/bits"
)

const (
	// MessageSize is the length of every message. R, the key and the message fit in one SHA-512 block.
	MessageSize = 44

	hashInputSize = 2*len(pointEncoding{}) + MessageSize
	// paddingStart follows the message's last four bytes in their word.
	paddingStart = 0x80 << 24
)

// challenge is a SHA-512 digest as a little-endian integer, not reduced modulo the group order.
type challenge [8]uint64

// computeChallenges hashes up to laneCount entries.
func computeChallenges(challenges *[laneCount]challenge, entries []Entry) {
	var blocks [16]wordVector
	for lane := range entries {
		entry := &entries[lane]
		for word := range 4 {
			blocks[word][lane] = binary.BigEndian.Uint64(entry.Signature[8*word:])
			blocks[4+word][lane] = binary.BigEndian.Uint64(entry.PublicKey[8*word:])
			blocks[8+word][lane] = binary.BigEndian.Uint64(entry.Message[8*word:])
		}
		blocks[12][lane] = binary.BigEndian.Uint64(entry.Message[32:])
		blocks[13][lane] = uint64(binary.BigEndian.Uint32(entry.Message[40:]))<<32 | paddingStart
		blocks[15][lane] = uint64(8 * hashInputSize)
	}
	var digests [8]wordVector
	hashBlocks(&digests, &blocks)
	for lane := range entries {
		for word := range digests {
			challenges[lane][word] = bits.ReverseBytes64(digests[word][lane])
		}
	}
}
