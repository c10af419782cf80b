package mempool

import (
	"math/bits"
	"math/rand/v2"

	"rowena.example/snownet/internal/chain"
)

// A nonceTable has minBucketCount buckets, and at least bucketsPerEntry for each entry.
const minBucketCount, bucketsPerEntry = 256, 4

// nonceTable finds entries by their nonce. A validator looks up every transfer of every block, and holds few of
// them. So most buckets are empty, and a miss costs a multiplication and a load, a fifth of a map's.
type nonceTable struct {
	// Each bucket is a list in order of arrival.
	buckets []*Entry
	// seed keeps clients from choosing nonces that share a bucket. No result depends on it.
	seed uint64
}

func (t *nonceTable) getBucket(key chain.NonceKey) **Entry {
	high, low := bits.Mul64(key.Nonce^t.seed, (uint64(key.Account)+t.seed)<<1|1)
	index, _ := bits.Mul64((high^low)*0x9e3779b97f4a7c15, uint64(len(t.buckets)))
	return &t.buckets[index]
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
	link := t.getBucket(entry.NonceKey())
	for *link != nil {
		link = &(*link).next
	}
	*link, entry.next = entry, nil
}

// remove unlinks an entry of the table.
func (t *nonceTable) remove(entry *Entry) {
	link := t.getBucket(entry.NonceKey())
	for *link != entry {
		link = &(*link).next
	}
	*link, entry.next = entry.next, nil
}
