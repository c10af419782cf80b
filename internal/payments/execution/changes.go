package execution

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// IsEffective reports whether change would take effect if it were the only one of the next block.
func (s *State) IsEffective(change chain.RosterChange) bool {
	base, header := s.getCommittedTip(), chain.Header{Format: chain.CurrentFormat, Rules: s.Schedule.InForce, Height: s.Height + 1, Epoch: s.Epoch}
	_, applied, _ := s.applyChanges(&base, &header, []chain.RosterChange{change}) // Only the start of an epoch can fail.
	return len(applied) > 0
}

// applyChanges begins the Result of a child of base. It returns the changes that took effect: those of the
// members, then those of the rule schedule, then the others.
func (s *State) applyChanges(base *tip, header *chain.Header, changes []chain.RosterChange) (*Result, []chain.RosterChange, error) {
	memberChanges := slices.DeleteFunc(slices.Clone(changes), func(change chain.RosterChange) bool { return !change.Kind.HasMembers() })
	nextRoster, applied, err := s.applyRosterChanges(base, header, memberChanges)
	if err != nil {
		return nil, nil, err
	}
	result := &Result{Roster: nextRoster, Schedule: base.schedule, Archives: base.archives, Ancestry: base.ancestry, keys: base.keys.NewChild()}
	if base.format < chain.Format1 && header.Format >= chain.Format1 {
		result.Archives = result.Archives.WithUnlistedHeight(base.height)
	}
	if header.Format >= chain.Format1 {
		result.Archives = result.Archives.RecordEvictions(header.Height, applied)
	}
	if header.HasResult() {
		var ruleChanges []chain.RosterChange
		result.Schedule, ruleChanges = base.schedule.Apply(nextRoster, header.Height, changes)
		applied = append(applied, ruleChanges...)
	}
	for _, change := range changes {
		if header.Format >= chain.Format1 && result.applyHistoryChange(header.Height, header.Epoch != base.epoch, change) {
			applied = append(applied, change)
		}
	}
	return result, applied, nil
}

// applyHistoryChange executes change if it is about the archive set or the ancestry, and reports whether it took effect.
func (r *Result) applyHistoryChange(height uint64, startsEpoch bool, change chain.RosterChange) (isApplied bool) {
	archives, accumulator := r.Archives, r.Ancestry
	if change.Kind != chain.RecordSpans {
		r.Archives = archives.Apply(height, startsEpoch, change)
	} else {
		r.Ancestry = accumulator.RecordSpans(change.Spans)
	}
	return r.Archives != archives || r.Ancestry != accumulator
}

// applyRosterChanges returns the roster after a child of base, and the changes that took effect.
func (s *State) applyRosterChanges(base *tip, header *chain.Header, changes []chain.RosterChange) (*roster.Roster, []chain.RosterChange, error) {
	if header.Epoch == base.epoch {
		next, applied := base.roster.ApplyUnder(header.Format, header.Rules, header.Height, changes)
		return next, applied, nil
	}
	var survivors []chain.Validator
	var applied []chain.RosterChange
	for _, change := range changes {
		if change.Kind == chain.Survive {
			survivors, applied = append(survivors, change.Validator), append(applied, change)
		}
	}
	if header.Epoch < base.epoch || len(survivors) == 0 {
		return nil, nil, fmt.Errorf("block %d changes the epoch from %d to %d with %d survivors", header.Height, base.epoch, header.Epoch, len(survivors))
	}
	return roster.New(s.genesis.Parameters.Depth, survivors, header.Height+1), applied, nil
}
