package peers

import (
	"slices"

	"rowena.example/snownet/internal/chain/roster"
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

// DrawLocalTurn draws up to count peers of the node's own site that turn selects.
func (v *View) DrawLocalTurn(count int, turn Turn) []roster.Slot {
	var candidates []roster.Slot
	for rank, member := range v.topology.LocalSite {
		if member.Live && !v.excluded.Contains(member.Slot) && turn.includes(rank) && !v.IsSelf(member.Slot) {
			candidates = append(candidates, member.Slot)
		}
	}
	return v.drawFrom(candidates, count)
}
