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

// appendRanges reverses packChunk.
func (c rangeChunk) appendRanges(ranges []nonceRange) []nonceRange {
	varints, current := varintReader{data: append(make([]byte, 0, 512), c.packed...)}, nonceRange{account: c.account}
	for len(varints.data) > 0 {
		head := varints.readVarint()
		if current.state = NonceState(head & 3); head>>2 > 0 {
			current.account, current.last = current.account+uint32(head>>2), 0
		}
		current.first = current.last + varints.readVarint()
		current.last = current.first + varints.readVarint()
		ranges = append(ranges, current)
	}
	return ranges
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
	ranges := chunk.appendRanges(make([]nonceRange, 0, maxChunkLength))
	index, isEqual := slices.BinarySearchFunc(ranges, key, compareRanges)
	if !isEqual {
		index--
	}
	if index < 0 {
		return nonceRange{}, false
	}
	return ranges[index], true
}

// iterateFrom yields the ranges that start at or after key, in order.
func (s rangeSet) iterateFrom(key nonceRange) iter.Seq[nonceRange] {
	return func(yield func(nonceRange) bool) {
		start, _ := s.findChunk(key)
		ranges := make([]nonceRange, 0, maxChunkLength)
		s.chunks.Ascend(start, func(chunk rangeChunk) bool {
			return !slices.ContainsFunc(chunk.appendRanges(ranges), func(current nonceRange) bool {
				return compareRanges(current, key) >= 0 && !yield(current)
			})
		})
	}
}

// replace removes the range that starts where key does, if there is one, and inserts replacements in
// its place. They must be sorted, and must fit between its neighbors.
func (s rangeSet) replace(key nonceRange, replacements ...nonceRange) {
	chunk, hasChunk := s.findChunk(key)
	ranges := chunk.appendRanges(make([]nonceRange, 0, maxChunkLength+minChunkLength))
	start, isEqual := slices.BinarySearchFunc(ranges, key, compareRanges)
	end := start
	if isEqual {
		end++
	}
	if ranges = slices.Replace(ranges, start, end, replacements...); hasChunk && len(ranges) < minChunkLength {
		ranges = s.removeNextChunk(chunk).appendRanges(ranges)
	}
	if hasChunk && (len(ranges) == 0 || ranges[0].account != chunk.account || ranges[0].first != chunk.first) {
		s.chunks.Delete(chunk)
	}
	if half := len(ranges) / 2; len(ranges) > maxChunkLength {
		s.chunks.Set(packChunk(ranges[half:]))
		ranges = ranges[:half]
	}
	if len(ranges) > 0 {
		s.chunks.Set(packChunk(ranges))
	}
}

// removeNextChunk removes and returns the chunk after previous, or returns an empty one.
func (s rangeSet) removeNextChunk(previous rangeChunk) (next rangeChunk) {
	s.chunks.Ascend(previous, func(candidate rangeChunk) bool {
		if candidate != previous {
			next = candidate
		}
		return candidate == previous
	})
	if next.packed != "" {
		s.chunks.Delete(next)
	}
	return next
}

// appendChunk adds 1 to maxChunkLength sorted ranges that follow all others.
func (s rangeSet) appendChunk(ranges []nonceRange) { s.chunks.Load(packChunk(ranges)) }
