package peers

import (
	"slices"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

// Draw is a uniform sample, with what is needed to weigh it at each height.
type Draw struct {
	Slots  []roster.Slot
	roster *roster.Roster
	spans  []Span
	// horizon is the greatest height whose roster was known when the sample was drawn.
	horizon uint64
}

// Restrict returns how the draw bears on height. It is empty for a height that the draw does not cover.
func (d *Draw) Restrict(height uint64) (restricted snow.Draw) {
	if height > d.horizon {
		return snow.Draw{}
	}
	for _, span := range d.spans {
		if span.From <= height {
			restricted.PopulationSize = span.LiveCount
		}
	}
	restricted.Slots = slices.DeleteFunc(slices.Clone(d.Slots), func(slot roster.Slot) bool { return !d.roster.GetMember(slot).IsActive(height) })
	return restricted
}

// drawFrom returns up to count of candidates, which it shuffles, without replacement.
func (v *View) drawFrom(candidates []roster.Slot, count int) []roster.Slot {
	count = min(count, len(candidates))
	for i := range count {
		j := i + v.step.Random.IntN(len(candidates)-i)
		candidates[i], candidates[j] = candidates[j], candidates[i]
	}
	return slices.Clone(candidates[:count])
}

// GetPopulationSize returns the number of validators that rounds draw from.
func (v *View) GetPopulationSize() int { return len(v.population) }

// DrawUniform draws up to count validators from the whole population.
func (v *View) DrawUniform(count int) Draw {
	return Draw{v.drawFrom(v.population, count), v.roster, v.spans, v.chain.GetHorizon()}
}

// DrawStratified draws up to count validators, from each site in proportion to its size. Preferences
// follow the sites, so this shows every validator nearly the same split. It is no evidence.
func (v *View) DrawStratified(count int) []roster.Slot {
	if siteCount := 1 + len(v.topology.RemoteSites); count < len(v.bySite) && count > siteCount {
		count -= count % siteCount
	}
	slots := make([]roster.Slot, min(count, len(v.bySite)))
	// One random offset gives every validator the same chance. Otherwise each site of a small roster
	// could see a majority of its own for good.
	offset := v.step.Random.IntN(max(len(v.bySite), 1))
	for i := range slots {
		slots[i] = v.bySite[(i*len(v.bySite)+offset)/len(slots)]
	}
	return slots
}

// DrawLocal draws up to count peers of the node's own site.
func (v *View) DrawLocal(count int) []roster.Slot { return v.drawFrom(v.localPopulation, count) }

// DrawSuspect draws one suspected member, if there is any.
func (v *View) DrawSuspect() []roster.Slot { return v.drawFrom(v.suspects, 1) }
