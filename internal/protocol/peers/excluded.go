package peers

import (
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

// One late answer spoils a round's tally, and a saturated machine answers late. So rounds leave out the members that have been
// saturated for longest, which also spares those the queries. A smaller population needs more samples, and never changes the quorum.
const (
	// The excluded members and the suspects together are at most one in maxExcludedDivisor.
	maxExcludedDivisor = 10
	// A roster below minExcludingRoster counts its locks, and so waits for no slow member.
	minExcludingRoster = 500
)

// rebuildSampled sets sampled, excluded and each span's SampledCount, from the population.
func (v *View) rebuildSampled() {
	var saturated []roster.Slot
	room := v.spans[0].LiveCount - v.spans[0].Size + v.spans[0].Size/maxExcludedDivisor
	for _, slot := range v.population {
		if room > 0 && v.spans[0].Size >= minExcludingRoster && v.busy.getState(slot).fullSince != 0 {
			saturated = append(saturated, slot)
		}
	}
	slices.SortStableFunc(saturated, func(a, b roster.Slot) int {
		return cmp.Compare(v.busy.getState(a).fullSince, v.busy.getState(b).fullSince)
	})
	v.excluded, v.spans = snow.Set(nil), slices.Clone(v.spans)
	for i := range v.spans {
		v.spans[i].SampledCount = v.spans[i].LiveCount
	}
	for _, slot := range saturated[:min(len(saturated), max(room, 0))] {
		v.excluded.Add(slot)
		for i := range v.spans {
			if v.roster.GetMember(slot).IsActive(v.spans[i].From) {
				v.spans[i].SampledCount--
			}
		}
	}
	v.sampled = slices.DeleteFunc(append(v.sampled[:0], v.population...), v.excluded.Contains)
}
