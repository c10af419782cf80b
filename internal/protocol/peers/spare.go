package peers

import "rowena.example/snownet/internal/chain/roster"

// SetSpareNeeded says whether a member's key is being replaced, which a roster of two cannot decide without its spare.
func (v *View) SetSpareNeeded(isNeeded bool) {
	if v.isSpareNeeded != isNeeded {
		v.isSpareNeeded, v.isStale = isNeeded, true
		v.chain.MarkDirty()
	}
}

// FindSpare is Roster.FindSpare while the spare is needed, and otherwise finds none.
func (v *View) FindSpare(height uint64) (slot roster.Slot, found bool) {
	if !v.isSpareNeeded {
		return 0, false
	}
	return v.roster.FindSpare(height)
}

// IsVoter reports whether the validator in slot is a member at height, or its needed spare.
func (v *View) IsVoter(slot roster.Slot, height uint64) bool {
	return v.roster.GetMember(slot).IsActive(height) || v.isSpareNeeded && v.roster.IsSpare(slot, height)
}

// ListVotersWithSpare returns the two members of height and its needed spare, or nil without one.
func (v *View) ListVotersWithSpare(height uint64) (slots []roster.Slot) {
	if _, found := v.FindSpare(height); !found {
		return nil
	}
	for slot := range roster.Slot(v.roster.SlotCount()) {
		if v.IsVoter(slot, height) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// IsSelfVoter is IsVoter for the node itself.
func (v *View) IsSelfVoter(height uint64) bool { return v.self != nil && v.IsVoter(v.selfSlot, height) }
