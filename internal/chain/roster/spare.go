package roster

// FindSpare returns the one validator whose departure left the two members of height. Any two of those three
// share a validator with any other two, so the spare's votes at height may count like a member's.
func (r *Roster) FindSpare(height uint64) (spare Slot, found bool) {
	span, departedCount := r.ListSpans(height)[0], 0
	if span.Size != 2 || r.GetSize(span.From-1) != 3 {
		return 0, false
	}
	for slot, member := range r.members {
		if member.Until == span.From && member.From < member.Until {
			spare, departedCount = Slot(slot), departedCount+1
		}
	}
	return spare, departedCount == 1
}

// IsSpare reports whether FindSpare returns slot for height.
func (r *Roster) IsSpare(slot Slot, height uint64) bool {
	spare, found := r.FindSpare(height)
	return found && spare == slot
}
