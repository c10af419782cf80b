package propose

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
)

// In a large roster whose machines are busy, stragglers make a decision take 800 ms at any size.
func TestBacklogWindowFollowsTheMedianMachine(t *testing.T) {
	const rosterSize = 500
	for _, test := range []struct{ fullCount, undecidedCount, expectedWindow int }{
		{rosterSize / 5, 20_000, 25_000},
		{rosterSize / 5, 200, minUndecidedTransfers},
		{rosterSize / 2, 20_000, 9882},
	} {
		v := parttest.New(t, rosterSize)
		v.PassTime(5*time.Second, rosterSize)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: uint32(test.undecidedCount)})}))
		v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		v.PassTime(800*time.Millisecond, rosterSize)
		segment := []byte{0, 0}
		for load, count := range []int{liveness.HighLoad: rosterSize / 4, liveness.FullLoad: test.fullCount} {
			segment = append(segment, bytes.Repeat(binary.BigEndian.AppendUint16(nil, 200*liveness.BeatIncrement+uint16(load)), count)...)
		}
		v.Peers.MergeHeartbeats(segment)
		require.Equal(t, test.expectedWindow, New(v.Context, Parts{Chain: v.Chain, Peers: v.Peers}).estimateBacklogWindow(), "%+v", test)
	}
}
