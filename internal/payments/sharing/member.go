package sharing

import (
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
)

// Slot is one validator's exclusive position in a group.
type Slot struct {
	Table *Table
	// GroupSize is the number of the Table's slots, and Index is below it.
	GroupSize, Index int
	// Authority identifies the validator's build and network.
	Authority *verdict.Authority
}

// Member is one validator's access to its group. Its zero value is in no group. It is safe for concurrent use.
type Member struct {
	// mutex is held for reading during each access to slot.Table.
	mutex sync.RWMutex
	slot  Slot
}

// Join enters a slot that the caller holds until Leave. nonce must be random. It voids the earlier tags, on which
// the slot's previous holder may have relied.
func (m *Member) Join(slot Slot, nonce uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot.Table.nonce.Store(nonce)
	slot.Table.claims[slot.Index].Store(0)
	m.slot = slot
}

// Leave ends all access to the Table.
func (m *Member) Leave() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.slot = Slot{}
}

// Publisher is a verdict.Checker that tells Member's group of the signatures that FindInvalid has found valid. It relies
// on no tag, so a validator checks itself whatever it takes from a client or forwards to a proposer.
type Publisher struct {
	verdict.Checker
	Member *Member
}

// FindInvalid implements verdict.Checker.
func (p Publisher) FindInvalid(transfers []chain.Transfer) []int {
	invalidIndexes := p.Checker.FindInvalid(transfers)
	p.Member.mutex.RLock()
	defer p.Member.mutex.RUnlock()
	if slot := &p.Member.slot; slot.Table != nil {
		tags, first := make([]tag, 0, len(transfers)), 0
		for _, index := range invalidIndexes {
			tags, first = slot.Table.appendTags(tags, slot.Authority, transfers[first:index], 1), index+1
		}
		slot.Table.addTags(slot.Table.appendTags(tags, slot.Authority, transfers[first:], 1))
	}
	return invalidIndexes
}
