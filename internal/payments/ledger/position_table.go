package ledger

import (
	"math/bits"
	"math/rand/v2"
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

func newPositionTable(capacity int) positionTable {
	return positionTable{slots: make([]uint64, 2<<bits.Len(uint(capacity)))}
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

// add gives index, which must be absent, the next position.
func (t *positionTable) add(index uint32) (position uint32) {
	if t.count++; 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = newPositionTable(t.count).slots
		for _, entry := range previous {
			if entry != 0 {
				*t.findSlot(uint32(entry >> 32)) = entry
			}
		}
	}
	*t.findSlot(index) = uint64(index)<<32 | uint64(t.count)
	return uint32(t.count - 1)
}
