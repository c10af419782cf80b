package peers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
)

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
