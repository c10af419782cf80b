package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// A chunk is split above maxChunkLength ranges, and merged with the next below minChunkLength.
const minChunkLength, maxChunkLength = 8, 32

// rangeSet is a sorted set of disjoint nonce ranges. It packs neighbors into chunks of varints, which
// takes a sixth to a third of the memory of a tree of ranges. See journal/nonce-window.md.
type rangeSet struct{ chunks *btree.BTreeG[rangeChunk] }

// rangeChunk is a run of ranges, keyed by the account and first nonce of the first. It is immutable.
type rangeChunk struct {
	first   uint64
	account uint32
	packed  string
}

func newRangeSet() rangeSet {
	return rangeSet{btree.NewBTreeG(func(a, b rangeChunk) bool {
		return a.account < b.account || a.account == b.account && a.first < b.first
	})}
}

// clone shares the tree's nodes until either set changes them.
func (s rangeSet) clone() rangeSet { return rangeSet{s.chunks.Copy()} }

// packChunk writes accountDelta<<2|state, offset and length-1 for each range. The offset is from the
// end of the account's previous range in the chunk, if there is one.
func packChunk(ranges []nonceRange) rangeChunk {
	packed, previous := make([]byte, 0, 512), nonceRange{account: ranges[0].account}
	for _, current := range ranges {
		if current.account != previous.account {
			previous.last = 0
		}
		packed = binary.AppendUvarint(packed, uint64(current.account-previous.account)<<2|uint64(current.state))
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, current.first-previous.last), current.last-current.first)
		previous = current
	}
	return rangeChunk{ranges[0].first, ranges[0].account, string(packed)}
}

// unpack reverses packChunk.
func (c rangeChunk) unpack(yield func(nonceRange) bool) {
	offset, current := 0, nonceRange{account: c.account}
	// This is binary.Uvarint for a string that is known to be well formed.
	readVarint := func() (value uint64) {
		for shift := 0; ; shift += 7 {
			digit := c.packed[offset]
			if offset, value = offset+1, value|uint64(digit&0x7f)<<shift; digit < 0x80 {
				return value
			}
		}
	}
	for offset < len(c.packed) {
		head := readVarint()
		if current.state = NonceState(head & 3); head>>2 > 0 {
			current.account, current.last = current.account+uint32(head>>2), 0
		}
		current.first = current.last + readVarint()
		if current.last = current.first + readVarint(); !yield(current) {
			return
		}
	}
}

// findChunk returns the last chunk that starts at or before key, or else the first chunk.
func (s rangeSet) findChunk(key nonceRange) (chunk rangeChunk, found bool) {
	s.chunks.Descend(rangeChunk{first: key.first, account: key.account}, func(candidate rangeChunk) bool {
		chunk, found = candidate, true
		return false
	})
	if !found {
		return s.chunks.Min()
	}
	return chunk, true
}

// findFloor returns the last range that starts at or before key.
func (s rangeSet) findFloor(key nonceRange) (floor nonceRange, found bool) {
	chunk, _ := s.findChunk(key)
	for current := range chunk.unpack {
		if current.account > key.account || current.account == key.account && current.first > key.first {
			break
		}
		floor, found = current, true
	}
	return floor, found
}

// iterateFromChunk yields the ranges in order, from the start of findChunk's result.
func (s rangeSet) iterateFromChunk(key nonceRange) iter.Seq[nonceRange] {
	return func(yield func(nonceRange) bool) {
		start, _ := s.findChunk(key)
		s.chunks.Ascend(start, func(chunk rangeChunk) bool {
			for current := range chunk.unpack {
				if !yield(current) {
					return false
				}
			}
			return true
		})
	}
}

// iterateFrom yields the ranges that start at or after key, in order.
func (s rangeSet) iterateFrom(key nonceRange) iter.Seq[nonceRange] {
	return func(yield func(nonceRange) bool) {
		for current := range s.iterateFromChunk(key) {
			if compareRanges(current, key) >= 0 && !yield(current) {
				return
			}
		}
	}
}

// chunkDraft is an unpacked chunk, for any number of changes before the next chunk.
type chunkDraft struct {
	ranges []nonceRange
	// Either is the zero rangeChunk if the set has none.
	original, next rangeChunk
}

// openChunk returns a draft that covers key. The set must not change before storeChunk.
func (s rangeSet) openChunk(key nonceRange) (draft chunkDraft) {
	draft.original, _ = s.findChunk(key)
	draft.ranges = slices.AppendSeq(make([]nonceRange, 0, maxChunkLength+minChunkLength), draft.original.unpack)
	s.chunks.Ascend(draft.original, func(candidate rangeChunk) bool {
		if candidate != draft.original {
			draft.next = candidate
		}
		return candidate == draft.original
	})
	return draft
}

// covers reports whether key, which is not below the one that opened the draft, belongs in it.
func (d *chunkDraft) covers(key nonceRange) bool {
	return d.next.packed == "" || compareRanges(key, nonceRange{account: d.next.account, first: d.next.first}) < 0
}

// replace removes the range that starts where key does, if there is one, and inserts replacements in
// its place. They must be sorted, and must fit between its neighbors.
func (d *chunkDraft) replace(key nonceRange, replacements ...nonceRange) {
	start, isEqual := slices.BinarySearchFunc(d.ranges, key, compareRanges)
	end := start
	if isEqual {
		end++
	}
	d.ranges = slices.Replace(d.ranges, start, end, replacements...)
}

// storeChunk replaces the draft's original with its ranges, in chunks of nearly equal length.
func (s rangeSet) storeChunk(draft chunkDraft) {
	ranges := draft.ranges
	if len(ranges) < minChunkLength && draft.next.packed != "" {
		s.chunks.Delete(draft.next)
		ranges = slices.AppendSeq(ranges, draft.next.unpack)
	}
	if len(ranges) == 0 || ranges[0].account != draft.original.account || ranges[0].first != draft.original.first {
		s.chunks.Delete(draft.original)
	}
	for chunkCount := (len(ranges) + maxChunkLength - 1) / maxChunkLength; chunkCount > 0; chunkCount-- {
		length := len(ranges) / chunkCount
		s.chunks.Set(packChunk(ranges[:length]))
		ranges = ranges[length:]
	}
}

// replace is chunkDraft.replace for a single change.
func (s rangeSet) replace(key nonceRange, replacements ...nonceRange) {
	draft := s.openChunk(key)
	draft.replace(key, replacements...)
	s.storeChunk(draft)
}

// appendChunk adds 1 to maxChunkLength sorted ranges that follow all others.
func (s rangeSet) appendChunk(ranges []nonceRange) { s.chunks.Load(packChunk(ranges)) }
