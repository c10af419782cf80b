// Package roster tracks which validators count at which heights.
//
// The roster is chain state. A change in block h applies from height h+depth, so the state at
// height h fixes the members of every height up to h+depth. A Roster is immutable and may be
// shared: Apply returns a new one.
package roster

import (
	"encoding/binary"
	"math"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// Slot is a member's index in the roster. It does not change while the validator is a member, and
// is not reused until long after it has left, so per-peer tables are arrays indexed by Slot.
type Slot uint16

// NoEnd is the Until of a member that has not been asked to leave.
const NoEnd = math.MaxUint64

// Member is a validator that counts at heights From <= height < Until.
type Member struct {
	chain.Validator
	From, Until uint64
	// changedAt is the height of the block that last changed this entry.
	changedAt uint64
}

// IsActive reports whether m counts at height.
func (m *Member) IsActive(height uint64) bool { return m.From <= height && height < m.Until }

// Span is a run of heights with the same members. It ends where the next Span begins.
type Span struct {
	From uint64
	Size int
}

// Roster is the table of present, future and recently departed members.
type Roster struct {
	depth   uint64
	members []Member
	// requested and evicted hold the block height of each recent change, for the rate limits.
	requested, evicted []uint64

	// Derived by buildIndex.
	slots map[chain.ValidatorID]Slot
	spans []Span
}

// New returns a roster in which validators count from fromHeight.
func New(depth uint64, validators []chain.Validator, fromHeight uint64) *Roster {
	r := &Roster{depth: depth}
	for _, validator := range validators {
		r.members = append(r.members, Member{Validator: validator, From: fromHeight, Until: NoEnd, changedAt: fromHeight - 1})
	}
	return r.buildIndex()
}

func (r *Roster) buildIndex() *Roster {
	r.slots, r.spans = make(map[chain.ValidatorID]Slot, len(r.members)), nil
	sizeChanges := map[uint64]int{}
	for slot, member := range r.members {
		r.slots[member.ID] = Slot(slot)
		sizeChanges[member.From]++
		sizeChanges[member.Until]--
	}
	delete(sizeChanges, NoEnd)
	for height := range sizeChanges {
		r.spans = append(r.spans, Span{From: height})
	}
	slices.SortFunc(r.spans, func(a, b Span) int { return compareSpan(a, b.From) })
	size := 0
	for i := range r.spans {
		size += sizeChanges[r.spans[i].From]
		r.spans[i].Size = size
	}
	return r
}

func compareSpan(span Span, height uint64) int { return int(int64(span.From - height)) }

// SlotCount returns the number of slots, departed members included.
func (r *Roster) SlotCount() int { return len(r.members) }

// GetMember returns the entry in slot, which the caller must not modify.
func (r *Roster) GetMember(slot Slot) *Member { return &r.members[slot] }

// FindSlot returns the slot of a present, future or recently departed member.
func (r *Roster) FindSlot(id chain.ValidatorID) (Slot, bool) {
	slot, found := r.slots[id]
	return slot, found
}

// ListSpans returns the Span that contains height and all later ones.
func (r *Roster) ListSpans(height uint64) []Span {
	index, found := slices.BinarySearchFunc(r.spans, height, compareSpan)
	if !found {
		index = max(index-1, 0)
	}
	return r.spans[index:]
}

// GetSize returns the number of members at height.
func (r *Roster) GetSize(height uint64) int { return r.ListSpans(height)[0].Size }

// ListMembers returns the members at height, in slot order.
func (r *Roster) ListMembers(height uint64) (validators []chain.Validator) {
	for i := range r.members {
		if r.members[i].IsActive(height) {
			validators = append(validators, r.members[i].Validator)
		}
	}
	return validators
}

// AppendEncoded appends the counted list of members, each a validator followed by from(8) until(8)
// changedAt(8), then the counted lists of the heights of recent requests and evictions.
func (r *Roster) AppendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(r.members)))
	for _, member := range r.members {
		buffer = member.AppendEncoded(buffer)
		for _, height := range []uint64{member.From, member.Until, member.changedAt} {
			buffer = binary.BigEndian.AppendUint64(buffer, height)
		}
	}
	for _, heights := range [][]uint64{r.requested, r.evicted} {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(heights)))
		for _, height := range heights {
			buffer = binary.BigEndian.AppendUint64(buffer, height)
		}
	}
	return buffer
}

// Read reads what AppendEncoded wrote. The result is usable only if reader has no error.
func Read(reader *wire.Reader, depth uint64) *Roster {
	const minMemberSize = 8 + 2 + 3*8
	r := &Roster{depth: depth, members: make([]Member, reader.ReadCount(minMemberSize))}
	if len(r.members) == 0 || len(r.members) > chain.MaxRosterSize {
		reader.Fail("roster has %d slots, expected 1 to %d", len(r.members), chain.MaxRosterSize)
	}
	for i := range r.members {
		r.members[i] = Member{chain.ReadValidator(reader), reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()}
	}
	for _, heights := range []*[]uint64{&r.requested, &r.evicted} {
		for range reader.ReadCount(8) {
			*heights = append(*heights, reader.ReadUint64())
		}
	}
	return r.buildIndex()
}
