package ledger

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// hashMultiplier is random, so that clients cannot choose accounts that collide. No result depends on it.
var hashMultiplier = rand.Uint64() | 1

const slotsPerFilterWord = 16

// positionTable maps account indexes to positions, by linear probing. It is at most half full.
// Its zero value is empty.
type positionTable struct {
	// slots hold index<<32 | position+1, or 0. Their number is a power of two.
	slots []uint64
	// filter is a Bloom filter in which each index sets three bits of one word. An ancestor's slots have left the processor's
	// caches, and most searches there fail, which this decides from a 16th of the memory for about 98% of them.
	filter []uint64
	count  int
}

// reset empties t, and reserves room for capacity indexes.
func (t *positionTable) reset(capacity int) {
	slotCount := max(2<<bits.Len(uint(capacity)), slotsPerFilterWord)
	t.slots, t.count = slices.Grow(t.slots[:0], slotCount)[:slotCount], 0
	t.filter = slices.Grow(t.filter[:0], slotCount/slotsPerFilterWord)[:slotCount/slotsPerFilterWord]
	clear(t.slots)
	clear(t.filter)
}

func (t *positionTable) locateFilterBits(index uint32) (word *uint64, mask uint64) {
	hash := uint64(index) * hashMultiplier
	wordIndex, rest := bits.Mul64(hash, uint64(len(t.filter)))
	return &t.filter[wordIndex], 1<<(rest>>58) | 1<<(rest>>52&63) | 1<<(rest>>46&63)
}

// mayContain needs a table that is not empty.
func (t *positionTable) mayContain(index uint32) bool {
	word, mask := t.locateFilterBits(index)
	return *word&mask == mask
}

func (t *positionTable) findSlot(index uint32) *uint64 {
	mask := uint64(len(t.slots) - 1)
	for slot := uint64(index) * hashMultiplier >> bits.LeadingZeros64(mask); ; slot = (slot + 1) & mask {
		if entry := &t.slots[slot]; *entry == 0 || uint32(*entry>>32) == index {
			return entry
		}
	}
}

func (t *positionTable) find(index uint32) (position uint32, found bool) {
	if t.count == 0 || !t.mayContain(index) {
		return 0, false
	}
	entry := *t.findSlot(index)
	return uint32(entry) - 1, entry != 0
}

// findOrAdd gives index the next position if it is absent.
func (t *positionTable) findOrAdd(index uint32) (position uint32) {
	if 2*t.count >= len(t.slots) {
		t.grow()
	}
	entry := t.findSlot(index)
	if *entry == 0 {
		t.count++
		word, mask := t.locateFilterBits(index)
		*entry, *word = uint64(index)<<32|uint64(t.count), *word|mask
	}
	return uint32(*entry) - 1
}

func (t *positionTable) grow() {
	grown := positionTable{}
	grown.reset(t.count)
	for _, entry := range t.slots {
		if index := uint32(entry >> 32); entry != 0 {
			word, mask := grown.locateFilterBits(index)
			*grown.findSlot(index), *word = entry, *word|mask
		}
	}
	t.slots, t.filter = grown.slots, grown.filter
}
