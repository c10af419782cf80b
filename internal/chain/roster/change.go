package roster

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// MinSizeAfterEviction is the least roster size that an eviction may leave.
const MinSizeAfterEviction = 3

const (
	// In any depth consecutive blocks, joins and leaves change at most a quarter of the roster and
	// evictions at most a twentieth. One of each is always allowed, and a returning node is exempt.
	requestDivisor, evictionDivisor = 4, 20
	// A leave may shrink the roster to one member.
	minSizeAfterLeave = 1
	// A change expires lifetimeDepths*depth blocks after its RequestHeight. A departed member's
	// entry is kept as long, so it outlives every change that it makes stale.
	lifetimeDepths = 4
)

// Apply executes the changes of the block at height. It returns the next roster, which is r itself
// if nothing changed, and the changes that took effect. The others were stale or over a limit.
//
// The join of a departed name that still has its entry counts against no limit: after evictions, the
// roster is small exactly when most of its nodes need to return. Nor does the leave of a key that is not
// staying. It changes no members, and only makes the earlier requests of its name stale.
func (r *Roster) Apply(height uint64, changes []chain.RosterChange) (*Roster, []chain.RosterChange) {
	return r.ApplyUnder(chain.CurrentFormat, chain.Rules2, height, changes)
}

// ApplyUnder is Apply for a block of any version. Under chain.Rules1, every join is limited, and only a
// staying key can leave. In chain.Format0, a returning node can reuse only the first entry of its name.
func (r *Roster) ApplyUnder(format chain.FormatVersion, rules chain.RuleVersion, height uint64, changes []chain.RosterChange) (*Roster, []chain.RosterChange) {
	if len(changes) == 0 {
		return r, nil
	}
	isOld := func(changeHeight uint64) bool { return changeHeight+r.depth <= height }
	next := &Roster{
		depth:     r.depth,
		members:   slices.Clone(r.members),
		requested: slices.DeleteFunc(slices.Clone(r.requested), isOld),
		evicted:   slices.DeleteFunc(slices.Clone(r.evicted), isOld),
	}
	size := r.GetSize(height)
	var applied []chain.RosterChange
	for _, change := range changes {
		if change.Kind == chain.Leave && rules >= chain.Rules2 && !next.isStaying(change.Validator.ID) {
			if !next.IsStale(height, change) && next.cancelRequests(height, change.Validator) {
				applied = append(applied, change)
			}
			continue
		}
		recent, divisor := &next.requested, requestDivisor
		if change.Kind == chain.Evict {
			recent, divisor = &next.evicted, evictionDivisor
		}
		formerSlot := -1
		if change.Kind == chain.Join && rules >= chain.Rules2 {
			formerSlot = next.findFormerSlot(height, change.Validator.Name)
		}
		if formerSlot >= 0 && format >= chain.Format1 {
			formerSlot = max(formerSlot, slices.IndexFunc(next.members, func(member Member) bool {
				return member.Name == change.Validator.Name && next.isReusable(height, member)
			}))
		}
		isLimited := formerSlot < 0
		if isLimited && len(*recent) >= max(1, size/divisor) || next.IsStale(height, change) || !next.applyChange(height, change, formerSlot) {
			continue
		}
		if applied = append(applied, change); isLimited {
			*recent = append(*recent, height)
		}
	}
	if len(applied) == 0 {
		return r, nil
	}
	return next.buildIndex(), applied
}

// CountAllowedRequests returns how many limited joins and leaves the block at height may apply.
func (r *Roster) CountAllowedRequests(height uint64) int {
	count := max(1, r.GetSize(height)/requestDivisor)
	for _, changeHeight := range r.requested {
		if changeHeight+r.depth > height {
			count--
		}
	}
	return count
}

// IsLimitedRequest reports whether Apply counts change against the limit on joins and leaves.
func (r *Roster) IsLimitedRequest(height uint64, change chain.RosterChange) bool {
	return change.Kind == chain.Join && r.findFormerSlot(height, change.Validator.Name) < 0 || change.Kind == chain.Leave && r.isStaying(change.Validator.ID)
}

// GetLastChangeHeight returns the height of the last block that changed an entry of name, or 0.
func (r *Roster) GetLastChangeHeight(name string) (height uint64) {
	for _, member := range r.members {
		if member.Name == name {
			height = max(height, member.changedAt)
		}
	}
	return height
}

// findFormerSlot returns a slot that name has departed from, or -1 if it has none or is a member at
// height or later.
func (r *Roster) findFormerSlot(height uint64, name string) int {
	if slices.ContainsFunc(r.members, func(member Member) bool { return member.Name == name && member.Until > height }) {
		return -1
	}
	return slices.IndexFunc(r.members, func(member Member) bool { return member.Name == name })
}

// IsStale reports whether the block at height ignores change because of its RequestHeight. If that is below
// height, so does every later block.
func (r *Roster) IsStale(height uint64, change chain.RosterChange) bool {
	if change.RequestHeight >= height || change.RequestHeight+lifetimeDepths*r.depth <= height {
		return true
	}
	return slices.ContainsFunc(r.members, func(member Member) bool {
		return member.Name == change.Validator.Name && member.changedAt > change.RequestHeight
	})
}

// searchSlot is FindSlot for a roster whose index is not built yet. It returns -1 if id has no entry.
func (r *Roster) searchSlot(id chain.ValidatorID) int {
	return slices.IndexFunc(r.members, func(member Member) bool { return member.ID == id })
}

func (r *Roster) isStaying(id chain.ValidatorID) bool {
	slot := r.searchSlot(id)
	return slot >= 0 && r.members[slot].Until == NoEnd
}

// cancelRequests marks the entry of validator as changed at height. A key without an entry gets one
// that is active at no height.
func (r *Roster) cancelRequests(height uint64, validator chain.Validator) bool {
	slot := r.searchSlot(validator.ID)
	if slot < 0 {
		if slot = r.allocateSlot(height, -1); slot < 0 {
			return false
		}
		r.members[slot] = Member{Validator: validator, From: height, Until: height}
	}
	r.members[slot].changedAt = height
	return true
}

// isReusable reports whether member's entry has outlived, at height, every change that it makes stale.
func (r *Roster) isReusable(height uint64, member Member) bool {
	return member.Until < height && height-max(member.Until, member.changedAt) >= lifetimeDepths*r.depth
}

// allocateSlot returns a slot for a key without an entry, or -1 if the table is full. A returning node
// reuses only its formerSlot, so that it does not erase the entry of another that may return.
func (r *Roster) allocateSlot(height uint64, formerSlot int) int {
	isReusable := func(member Member) bool { return r.isReusable(height, member) }
	if formerSlot >= 0 && isReusable(r.members[formerSlot]) {
		return formerSlot
	}
	if slot := slices.IndexFunc(r.members, isReusable); slot >= 0 && formerSlot < 0 {
		return slot
	}
	if len(r.members) == chain.MaxRosterSize {
		return -1
	}
	r.members = append(r.members, Member{})
	return len(r.members) - 1
}

func (r *Roster) applyChange(height uint64, change chain.RosterChange, formerSlot int) bool {
	slot := r.searchSlot(change.Validator.ID)
	switch change.Kind {
	case chain.Join:
		return r.join(height, slot, formerSlot, change.Validator)
	case chain.Leave:
		return r.remove(height, slot, minSizeAfterLeave)
	case chain.Evict:
		return r.remove(height, slot, MinSizeAfterEviction)
	default:
		return false
	}
}

// join adds validator, whose previous slot is slot, or -1 if it has none.
func (r *Roster) join(height uint64, slot, formerSlot int, validator chain.Validator) bool {
	if slot >= 0 && r.members[slot].Until > height {
		return false // Still a member, and one entry holds only one range of heights.
	}
	if slot < 0 {
		if slot = r.allocateSlot(height, formerSlot); slot < 0 {
			return false
		}
	}
	for i := range r.members {
		if old := &r.members[i]; old.Name == validator.Name && old.Until == NoEnd {
			old.Until, old.changedAt = height+r.depth, height
		}
	}
	r.members[slot] = Member{Validator: validator, From: height + r.depth, Until: NoEnd, changedAt: height}
	return true
}

func (r *Roster) remove(height uint64, slot, minSize int) bool {
	finalSize := 0
	for i := range r.members {
		if r.members[i].Until == NoEnd {
			finalSize++
		}
	}
	if slot < 0 || r.members[slot].Until != NoEnd || finalSize <= minSize {
		return false
	}
	r.members[slot].Until, r.members[slot].changedAt = height+r.depth, height
	return true
}
