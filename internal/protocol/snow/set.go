package snow

import (
	"encoding/binary"
	"math/bits"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
)

// Set is a set of roster slots, one bit each. The nil Set is empty.
type Set []uint64

const (
	// listFlag marks an encoding as a list of slots.
	listFlag = 1 << 15
	// MinSetSize is the length of an empty Set's encoding.
	MinSetSize       = 2
	bitmapHeaderSize = 4
	maxSetWords      = (chain.MaxRosterSize + 63) / 64
)

// Contains reports whether slot is in s.
func (s Set) Contains(slot roster.Slot) bool {
	return int(slot/64) < len(s) && s[slot/64]>>(slot%64)&1 != 0
}

// Count returns the number of slots in s.
func (s Set) Count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *Set) grow(wordCount int) {
	if wordCount > len(*s) {
		*s = append(*s, make([]uint64, wordCount-len(*s))...)
	}
}

// Add inserts slot.
func (s *Set) Add(slot roster.Slot) {
	s.grow(int(slot/64) + 1)
	(*s)[slot/64] |= 1 << (slot % 64)
}

// Merge inserts every slot of other.
func (s *Set) Merge(other Set) {
	s.grow(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

// AppendEncoded appends as much of s as fits in maxSize bytes, and at least MinSetSize bytes:
//
//	list    listFlag|count(2) slot(2)...
//	bitmap  wordCount(2) firstWord(2) word(8)...
//
// A bitmap that does not fit is cut to a window, which rotation selects.
func (s Set) AppendEncoded(buffer []byte, maxSize int, rotation uint64) []byte {
	count, wordCount := s.Count(), min(len(s), (maxSize-bitmapHeaderSize)/8)
	if listSize := MinSetSize + 2*count; listSize <= min(maxSize, bitmapHeaderSize+8*len(s)) {
		buffer = binary.BigEndian.AppendUint16(buffer, listFlag|uint16(count))
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				buffer = binary.BigEndian.AppendUint16(buffer, uint16(64*i+bits.TrailingZeros64(word)))
			}
		}
		return buffer
	}
	if wordCount <= 0 {
		return binary.BigEndian.AppendUint16(buffer, listFlag)
	}
	windowCount := uint64((len(s) + wordCount - 1) / wordCount)
	firstWord := min(int(rotation%windowCount)*wordCount, len(s)-wordCount)
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(wordCount)), uint16(firstWord))
	for _, word := range s[firstWord:][:wordCount] {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

// CountWindows returns how many rotations AppendEncoded needs to encode all of s, if maxSize fits at least one word.
func (s Set) CountWindows(maxSize int) uint64 {
	if MinSetSize+2*s.Count() <= maxSize {
		return 1
	}
	wordCount := (maxSize - bitmapHeaderSize) / 8
	return uint64((len(s) + wordCount - 1) / wordCount)
}

// Read replaces s with what AppendEncoded wrote, and reuses its memory.
func (s *Set) Read(reader *wire.Reader) {
	*s = (*s)[:0]
	header := int(reader.ReadUint16())
	if header&listFlag != 0 {
		for data := reader.ReadBytes(2 * (header &^ listFlag)); len(data) >= 2; data = data[2:] {
			if slot := binary.BigEndian.Uint16(data); slot < chain.MaxRosterSize {
				s.Add(roster.Slot(slot))
			} else {
				reader.Fail("a set holds slot %d, expected less than %d", slot, chain.MaxRosterSize)
			}
		}
		return
	}
	firstWord := int(reader.ReadUint16())
	if firstWord+header > maxSetWords {
		reader.Fail("a set ends at word %d, expected at most %d", firstWord+header, maxSetWords)
		return
	}
	s.grow(firstWord + header)
	for i := range header {
		(*s)[firstWord+i] = reader.ReadUint64()
	}
}
