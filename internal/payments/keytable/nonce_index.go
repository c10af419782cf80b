package keytable

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

// nonceHashSeed is unknown to clients, so they cannot fill one bucket. No result depends on it.
var nonceHashSeed = maphash.MakeSeed()

func hashNonceKey(key chain.NonceKey) uint32 { return uint32(maphash.Comparable(nonceHashSeed, key)) }

// nonceIndex finds records by the hashes of their nonces, or of their keys in a keyIndex. It uses linear hashing with one bucket for each record, so an insertion
// splits one bucket and never rehashes the table.
type nonceIndex struct {
	slots memory.Array[nonceSlot]
	count int
}

// nonceSlot holds both the bucket and the record's entry with its position. first and next are positions, or noRecord.
type nonceSlot struct {
	first, next int32
	hash        uint32
}

func (n *nonceIndex) findBucket(hash uint32) int {
	mask := 1<<bits.Len(uint(n.count-1)) - 1
	if bucket := int(hash) & mask; bucket < n.count {
		return bucket
	}
	return int(hash) & (mask >> 1)
}

// appendHash indexes the next record.
func (n *nonceIndex) appendHash(hash uint32) {
	added := nonceSlot{first: noRecord, next: noRecord, hash: hash}
	if n.count > 0 { // The new bucket differs from the one that it splits in its highest bit.
		splitBucket := n.count - 1<<(bits.Len(uint(n.count))-1)
		split := n.slots.Get(splitBucket)
		added.next, split.first = split.first, noRecord
		n.slots.Set(splitBucket, split)
	}
	n.slots.Set(n.count, added)
	n.count++
	for position := int32(n.count - 1); position != noRecord; {
		position = n.moveToBucket(position)
	}
}

// moveToBucket prepends the entry at position to its bucket, and returns the entry that followed it before.
func (n *nonceIndex) moveToBucket(position int32) (formerNext int32) {
	bucket := n.findBucket(n.slots.Get(int(position)).hash)
	head := n.slots.Get(bucket)
	next := head.first
	head.first = position
	n.slots.Set(bucket, head)
	entry := n.slots.Get(int(position))
	formerNext, entry.next = entry.next, next
	n.slots.Set(int(position), entry)
	return formerNext
}

// findCandidates yields the positions of the records that were appended with hash.
func (n *nonceIndex) findCandidates(hash uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		if n.count == 0 {
			return
		}
		for position := n.slots.Get(n.findBucket(hash)).first; position != noRecord; {
			entry := n.slots.Get(int(position))
			if entry.hash == hash && !yield(int(position)) {
				return
			}
			position = entry.next
		}
	}
}
