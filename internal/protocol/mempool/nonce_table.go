package mempool

import (
	"math/bits"
	"math/rand/v2"

	"rowena.example/snownet/internal/chain"
)

// A nonceTable has minBucketCount buckets, and at least bucketsPerEntry for each entry.
const minBucketCount, bucketsPerEntry = 256, 4

// nonceTable finds entries by their nonce. A validator looks up every transfer of every block, and holds few of
// them. So a miss reads only one byte of filters, which stay in the cache.
type nonceTable struct {
	// Each bucket is a list in order of arrival. Its filter has the bit of each of its entries.
	buckets []*Entry
	filters []uint8
	// seed keeps clients from choosing nonces that share a bucket. No result depends on it.
	seed uint64
}

func (t *nonceTable) locate(key chain.NonceKey) (index uint64, bit uint8) {
	high, low := bits.Mul64(key.Nonce^t.seed, (uint64(key.Account)+t.seed)<<1|1)
	index, fraction := bits.Mul64((high^low)*0x9e3779b97f4a7c15, uint64(len(t.buckets)))
	return index, 1 << (fraction >> 61)
}

// find returns the first entry with key in a table that is not empty, or nil.
func (t *nonceTable) find(key chain.NonceKey) *Entry {
	index, bit := t.locate(key)
	if t.filters[index]&bit == 0 {
		return nil
	}
	return findInList(t.buckets[index], key)
}

// findInList returns the first entry with key in the list that begins at entry, or nil.
func findInList(entry *Entry, key chain.NonceKey) *Entry {
	for entry != nil && entry.NonceKey() != key {
		entry = entry.next
	}
	return entry
}

// insert adds entry to a table of count entries.
func (t *nonceTable) insert(entry *Entry, count int) {
	if count*bucketsPerEntry >= len(t.buckets) {
		previous := t.buckets
		t.buckets, t.seed = make([]*Entry, max(2*len(previous), minBucketCount)), rand.Uint64()
		t.filters = make([]uint8, len(t.buckets))
		for _, moved := range previous {
			for moved != nil {
				next := moved.next
				t.appendEntry(moved)
				moved = next
			}
		}
	}
	t.appendEntry(entry)
}

func (t *nonceTable) appendEntry(entry *Entry) {
	index, bit := t.locate(entry.NonceKey())
	link := &t.buckets[index]
	t.filters[index] |= bit
	for *link != nil {
		link = &(*link).next
	}
	*link, entry.next = entry, nil
}

// remove unlinks an entry of the table.
func (t *nonceTable) remove(entry *Entry) {
	index, _ := t.locate(entry.NonceKey())
	link := &t.buckets[index]
	for *link != entry {
		link = &(*link).next
	}
	*link, entry.next, t.filters[index] = entry.next, nil, 0
	for other := t.buckets[index]; other != nil; other = other.next {
		_, bit := t.locate(other.NonceKey())
		t.filters[index] |= bit
	}
}
