package peers_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
)

func TestDrawsLeaveOutTheLongestSaturatedTenth(t *testing.T) {
	const rosterSize, liveCount = 600, 590
	v, beat := parttest.NewWithID(t, rosterSize, 1), uint16(1000*liveness.BeatIncrement)
	v.PassTime(3*time.Second, liveCount)
	publishLoads := func(firstFull, endFull int) {
		segment := []byte{0, 0}
		beat, v.Now = beat+liveness.BeatIncrement, v.Now+liveness.Interval
		for slot := range liveCount {
			if segment = binary.BigEndian.AppendUint16(segment, beat); firstFull <= slot && slot < endFull {
				segment[len(segment)-1] += byte(liveness.FullLoad)
			}
		}
		v.Peers.MergeHeartbeats(segment)
		v.Peers.SetOwnLoad(liveness.LowLoad)
		v.Peers.Refresh()
	}
	publishLoads(300, 350)
	publishLoads(200, 350)
	draw := v.Peers.DrawUniform(rosterSize)
	require.Len(t, draw.Slots, rosterSize-rosterSize/10, "the suspects count towards the tenth")
	require.Equal(t, len(draw.Slots), draw.Restrict(1).PopulationSize, "the population of the draw")
	require.Equal(t, liveCount, v.Peers.GetSpan().LiveCount)
	for _, slot := range append(draw.Slots, v.Peers.DrawLocalTurn(rosterSize, peers.Turn{Stride: 1})...) {
		require.False(t, 300 <= slot && slot < 350, "slot %d is drawn", slot)
	}
	publishLoads(0, 0)
	require.Contains(t, v.Peers.DrawUniform(rosterSize).Slots, roster.Slot(300))
	require.Len(t, draw.Slots, draw.Restrict(1).PopulationSize, "an earlier draw keeps its population")
}

func TestFewChangesOfALargeRosterAreAdoptedTogether(t *testing.T) {
	const rosterSize = 2000
	v := parttest.NewWithID(t, rosterSize, 1)
	v.PassTime(3*time.Second, rosterSize-100)
	v.PassTime(liveness.Interval, rosterSize-50)
	require.Equal(t, rosterSize-50, v.Peers.GetSpan().LiveCount, "many changes wait")
	v.PassTime(liveness.Interval, rosterSize-48)
	require.Equal(t, rosterSize-50, v.Peers.GetSpan().LiveCount, "each change causes a rebuild")
	v.PassTime(rosterSize*v.Timing.RebuildTimePerSlot, rosterSize-48)
	require.Equal(t, rosterSize-48, v.Peers.GetSpan().LiveCount)
}
