package peers

import (
	"slices"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/relay"
)

// Turn selects one validator in Stride of each site, by its rank there. It must not depend on any draw. Slots
// would not do, since they alternate between the sites.
type Turn struct{ Height, Stride uint64 }

func (t Turn) includes(rank int) bool { return (t.Height+uint64(rank))%t.Stride == 0 }

// GetSiteSize returns the number of members in the node's own site, suspected or not.
func (v *View) GetSiteSize() int { return len(v.topology.LocalSite) }

// HasTurn reports whether turn selects this node. One outside the roster has rank -1.
func (v *View) HasTurn(turn Turn) bool {
	return turn.includes(slices.IndexFunc(v.topology.LocalSite, func(member relay.Member) bool { return v.IsSelf(member.Slot) }))
}

// DrawLocalTurn draws up to count peers of the node's own site that turn selects. Saturated ones, which
// would answer late, come last. Which peers are pooled does not affect the error bound.
func (v *View) DrawLocalTurn(count int, turn Turn) []roster.Slot {
	var candidates, saturated []roster.Slot
	for rank, member := range v.topology.LocalSite {
		switch {
		case !member.Live || !turn.includes(rank) || v.IsSelf(member.Slot):
		case v.GetLoad(member.Slot) == liveness.FullLoad:
			saturated = append(saturated, member.Slot)
		default:
			candidates = append(candidates, member.Slot)
		}
	}
	drawn := v.drawFrom(candidates, count)
	return append(drawn, v.drawFrom(saturated, count-len(drawn))...)
}
