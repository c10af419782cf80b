package roster

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// MinSizeAfterEviction is the least roster size that an eviction may leave.
const MinSizeAfterEviction = 3

const (
	// In any depth consecutive blocks, joins and leaves change at most a quarter of the roster and
	// evictions at most a twentieth. One of each is always allowed.
	requestDivisor, evictionDivisor = 4, 20
	// A leave may shrink the roster to one member.
	minSizeAfterLeave = 1
	// A change expires lifetimeDepths*depth blocks after its RequestHeight. A departed member's
	// entry is kept as long, so it outlives every change that it makes stale.
	lifetimeDepths = 4
)

// Apply executes the changes of the block at height. It returns the next roster, which is r itself
// if nothing changed, and the changes that took effect. The others were stale or over a limit.
func (r *Roster) Apply(height uint64, changes []chain.RosterChange) (*Roster, []chain.RosterChange) {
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
		recent, divisor := &next.requested, requestDivisor
		if change.Kind == chain.Evict {
			recent, divisor = &next.evicted, evictionDivisor
		}
		if len(*recent) < max(1, size/divisor) && !next.isStale(height, change) && next.applyChange(height, change) {
			*recent = append(*recent, height)
			applied = append(applied, change)
		}
	}
	if len(applied) == 0 {
		return r, nil
	}
	return next.buildIndex(), applied
}

func (r *Roster) isStale(height uint64, change chain.RosterChange) bool {
	if change.RequestHeight >= height || change.RequestHeight+lifetimeDepths*r.depth <= height {
		return true
	}
	return slices.ContainsFunc(r.members, func(member Member) bool {
		return member.Name == change.Validator.Name && member.changedAt > change.RequestHeight
	})
}

func (r *Roster) applyChange(height uint64, change chain.RosterChange) bool {
	slot := slices.IndexFunc(r.members, func(member Member) bool { return member.ID == change.Validator.ID })
	switch change.Kind {
	case chain.Join:
		return r.join(height, slot, change.Validator)
	case chain.Leave:
		return r.remove(height, slot, minSizeAfterLeave)
	case chain.Evict:
		return r.remove(height, slot, MinSizeAfterEviction)
	default:
		return false
	}
}

// join adds validator, whose previous slot is slot, or -1 if it has none.
func (r *Roster) join(height uint64, slot int, validator chain.Validator) bool {
	if slot >= 0 && r.members[slot].Until > height {
		return false // Still a member, and one entry holds only one range of heights.
	}
	if slot < 0 {
		slot = slices.IndexFunc(r.members, func(member Member) bool {
			return member.Until < height && height-member.Until >= lifetimeDepths*r.depth
		})
	}
	if slot < 0 {
		if len(r.members) == chain.MaxRosterSize {
			return false
		}
		slot, r.members = len(r.members), append(r.members, Member{})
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
