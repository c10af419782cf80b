package ledger

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// hashMultiplier is random, so that clients cannot choose accounts that collide. No result depends on it.
var hashMultiplier = rand.Uint64() | 1

// positionTable maps account indexes to positions, by linear probing. It is at most half full.
// Its zero value is empty.
type positionTable struct {
	// slots hold index<<32 | position+1, or 0. Their number is a power of two.
	slots []uint64
	count int
}

// reset empties t, and reserves room for capacity indexes.
func (t *positionTable) reset(capacity int) {
	slotCount := 2 << bits.Len(uint(capacity))
	t.slots, t.count = slices.Grow(t.slots[:0], slotCount)[:slotCount], 0
	clear(t.slots)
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
	if t.count == 0 {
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
		*entry = uint64(index)<<32 | uint64(t.count)
	}
	return uint32(*entry) - 1
}

func (t *positionTable) grow() {
	previous := t.slots
	t.slots = make([]uint64, max(2*len(previous), 8))
	for _, entry := range previous {
		if entry != 0 {
			*t.findSlot(uint32(entry >> 32)) = entry
		}
	}
}
