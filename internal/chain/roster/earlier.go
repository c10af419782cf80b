package roster

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// GuessEarlier returns the roster after the block at height, if that block changed it under chain.Rules1.
// listChanges returns the changes of a block up to height. The result is wrong if a later join has overwritten
// an entry, or after a new epoch, so the caller must check it against a digest.
func (r *Roster) GuessEarlier(height uint64, listChanges func(height uint64) []chain.RosterChange) *Roster {
	earlier := &Roster{depth: r.depth}
	for _, member := range r.members {
		if member.From > height+r.depth {
			continue
		}
		joinHeight := member.From - min(member.From, r.depth) // It is 0 for a validator of the genesis.
		if joinHeight > 0 && member.From > height {
			earlier.requested = append(earlier.requested, joinHeight)
		}
		if member.Until > height+r.depth {
			member.Until, member.changedAt = NoEnd, joinHeight
		} else if member.Until > height {
			switch r.findDepartureKind(member, listChanges(member.changedAt)) {
			case chain.Evict:
				earlier.evicted = append(earlier.evicted, member.changedAt)
			case chain.Leave:
				earlier.requested = append(earlier.requested, member.changedAt)
			}
		}
		earlier.members = append(earlier.members, member)
	}
	slices.Sort(earlier.requested)
	slices.Sort(earlier.evicted)
	return earlier.buildIndex()
}

// findDepartureKind returns the kind of the first of changes that removes member: chain.Join if another key has replaced it.
func (r *Roster) findDepartureKind(member Member, changes []chain.RosterChange) chain.ChangeKind {
	for _, change := range changes {
		slot, hasEntry := r.FindSlot(change.Validator.ID)
		isReplacement := hasEntry && r.members[slot].Name == member.Name && r.members[slot].From == member.Until
		if change.Kind == chain.Join && isReplacement || change.Kind != chain.Join && change.Validator.ID == member.ID {
			return change.Kind
		}
	}
	return chain.Join
}
