package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/roster"
)

func newLiveTopology(memberCount int) *Topology {
	topology := &Topology{Self: roster.Slot(memberCount)}
	for slot := range roster.Slot(memberCount) {
		topology.LocalSite = append(topology.LocalSite, Member{slot, true})
	}
	return topology
}

func TestRootsAndTheirReplacementsAreNotInOneFifthOfTheSlots(t *testing.T) {
	for memberCount := 5; memberCount <= 700; memberCount++ {
		topology := newLiveTopology(memberCount)
		roots := topology.PlanProposal()
		replacement, _ := topology.Reassign(roots[0])
		require.GreaterOrEqual(t, 5*int(min(roots[1].To, replacement.To)-roots[0].To), memberCount)
	}
}

func TestReassignTriesEveryMemberOnce(t *testing.T) {
	for memberCount := rootCount; memberCount <= 100; memberCount++ {
		topology, tried := newLiveTopology(memberCount), map[roster.Slot]bool{}
		for hop, found := topology.Reassign(topology.PlanProposal()[0]); found; hop, found = topology.Reassign(hop) {
			require.False(t, tried[hop.To])
			tried[hop.To] = true
		}
		require.Len(t, tried, memberCount-rootCount)
	}
}
