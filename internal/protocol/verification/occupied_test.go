package verification

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/parttest"
)

func TestRootsAndCollectorsAreTheLastVerifiers(t *testing.T) {
	v := parttest.NewWithID(t, 300, 1)
	var candidates []candidate
	for _, member := range v.Peers.GetTopology().LocalSite {
		candidates = append(candidates, candidate{v.Peers.GetID(member.Slot), uint64(v.Peers.GetMachine(member.Slot)), true})
	}
	ordered := New(v.Context, v.Chain, v.Peers, nil).orderCandidates(candidates, 0, len(candidates))
	require.ElementsMatch(t, candidates, ordered)
	for _, listed := range ordered[:80] {
		slot, _ := v.Peers.GetRoster().FindSlot(listed.id)
		require.False(t, v.Peers.GetTopology().IsOnRootMachine(slot))
		require.NotContains(t, v.Peers.GetRoles().Collectors, slot)
	}
}
