package peers_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/relay"
)

func TestFullMachineIsNoRootForAWhileAndARootKeepsItsRoleAtHighLoad(t *testing.T) {
	const rosterSize = 90
	v, beat := parttest.NewWithID(t, rosterSize, 1), uint16(0)
	isRoot := func(fullCount int, otherLoad liveness.Load) bool {
		segment := []byte{0, 0}
		beat += liveness.BeatIncrement
		for slot := range rosterSize {
			load := otherLoad
			if slot < fullCount {
				load = liveness.FullLoad
			}
			segment = binary.BigEndian.AppendUint16(segment, beat+uint16(load))
		}
		v.Peers.MergeHeartbeats(segment)
		v.Peers.SetOwnLoad(liveness.LowLoad)
		v.Peers.Refresh()
		return v.Peers.GetTopology().IsOnRootMachine(1)
	}
	require.Equal(t, []bool{true, false, false}, []bool{isRoot(0, liveness.HighLoad), isRoot(2, liveness.HighLoad), isRoot(0, liveness.LowLoad)})
	v.Now += v.Timing.BusyTime
	require.Equal(t, []bool{true, false}, []bool{isRoot(0, liveness.LowLoad), isRoot(rosterSize/2, liveness.LowLoad)})
}

func TestCollectorsAndTheProposerGetNoRange(t *testing.T) {
	for id := range chain.ValidatorID(3) {
		v := parttest.NewWithID(t, 600, id+1)
		holders := slices.Concat(v.Peers.GetRoles().Collectors, v.Peers.GetRoles().Proposers)
		for _, holder := range holders {
			// The range begins at the holder, which would otherwise be the first part's delegate.
			for _, hop := range v.Peers.GetTopology().PlanAssignment(relay.Route{Origin: chain.MaxRosterSize}, relay.Assignment{First: holder, End: holder + 120}) {
				require.False(t, hop.Assignment.HasRange() && slices.Contains(holders, hop.To), "slot %d", hop.To)
			}
		}
	}
}
