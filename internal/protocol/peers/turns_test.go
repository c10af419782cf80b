package peers_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
)

func TestTurnsDivideEachSiteEvenlyForAnyNumberOfSites(t *testing.T) {
	const siteSize, stride = 8, 4
	for siteCount := 1; siteCount <= 8; siteCount++ {
		var site []*parttest.Validator
		for rank := range siteSize {
			site = append(site, parttest.NewInSites(t, siteCount*siteSize, siteCount, chain.ValidatorID(rank*siteCount+1)))
		}
		for height := range uint64(stride) {
			turn := peers.Turn{Height: height, Stride: stride}
			var samplers []roster.Slot
			for _, v := range site {
				if _, slot := v.Peers.GetSelf(); v.Peers.HasTurn(turn) {
					samplers = append(samplers, slot)
				}
			}
			require.Len(t, samplers, siteSize/stride, "uneven turns in %d sites", siteCount)
			for _, v := range site {
				expected := slices.DeleteFunc(slices.Clone(samplers), v.Peers.IsSelf)
				require.ElementsMatch(t, expected, v.Peers.DrawLocalTurn(siteSize, turn), "the other samplers of the site")
			}
		}
	}
}

// The roster of a later height may still change, so an early draw says nothing about it.
func TestDrawIsEmptyAboveTheHorizon(t *testing.T) {
	v := parttest.New(t, 30)
	draw := v.Peers.DrawUniform(10)
	require.Len(t, draw.Restrict(v.Chain.GetHorizon()).Slots, 10)
	require.Zero(t, draw.Restrict(v.Chain.GetHorizon()+1), "a draw above the horizon")
}

func TestSaturatedPeersArePooledLast(t *testing.T) {
	v, segment := parttest.NewWithID(t, 90, 1), []byte{0, 0}
	for range 30 {
		segment = binary.BigEndian.AppendUint16(segment, liveness.BeatIncrement+uint16(liveness.FullLoad))
	}
	v.Peers.MergeHeartbeats(segment)
	require.EqualValues(t, 30, slices.Min(v.Peers.DrawLocalTurn(20, peers.Turn{Stride: 1})))
	require.Len(t, v.Peers.DrawLocalTurn(25, peers.Turn{Stride: 1}), 25)
}
