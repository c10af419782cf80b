package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryBeatCarriesTheLoadAcrossAWrapOfTheCounter(t *testing.T) {
	var origin, peer Table
	origin.ResetSlot(0, 0)
	peer.ResetSlot(0, 0)
	for now := time.Duration(1); now < 1<<15; now++ {
		load := Load(now * now / 7 % degradedBit)
		origin.SetOwnLoad(load)
		origin.SetOwnDegraded(now%3 == 0)
		origin.Beat(now, 0)
		peer.Merge(now, origin.AppendSegment(nil, 100))
		require.True(t, peer.GetLoad(0) == load && peer.IsDegraded(0) == (now%3 == 0) && peer.GetLastAdvance(0) == now, "beat %d", now)
	}
}

func TestLoadFollowsTheBusyShareAndIgnoresNoiseAtAThreshold(t *testing.T) {
	var meter LoadMeter
	feedSamples := func(busyShares ...float64) (load Load) {
		for _, busyShare := range busyShares {
			load = meter.AddSample(busyShare)
		}
		return load
	}
	require.Equal(t, FullLoad, feedSamples(1, 1, 1, 1))
	require.Equal(t, HighLoad, feedSamples(0.75, 0.75, 0.75))
	for range 10 {
		require.Equal(t, HighLoad, feedSamples(0.71))
		require.Equal(t, HighLoad, feedSamples(0.79))
	}
	require.Equal(t, LowLoad, feedSamples(0.1))
}
