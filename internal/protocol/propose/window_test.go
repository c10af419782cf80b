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

func TestBlocksShareTheWindowEvenly(t *testing.T) {
	for blockCount, expectedSizes := range map[int][2]int{1: {12_000, 15_000}, 3: {7500, 15_000}, 5: {5000, 10_000}} {
		v, p := newPacedProposer(t)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: 20_000})}))
		for range blockCount {
			v.AttachBlock(v.BuildBlock(v.Chain.GetTip(), chain.Header{}))
		}
		v.PassTime(400*time.Millisecond, 9)
		require.Equal(t, expectedSizes, [2]int{p.getTargetSize(), p.getSizeLimit()}, "with %d undecided blocks", blockCount)
	}
}

func TestOneSlowDecisionChangesTheWindowLittle(t *testing.T) {
	v, p := newPacedProposer(t)
	estimateAfter := func(decisionTime time.Duration) int {
		block := v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: 20_000})
		v.AttachBlock(block)
		v.PassTime(decisionTime, 9)
		window, _ := p.estimateWindow()
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{block}))
		return window
	}
	p.average, p.averagedHeight = decisionSample{undecidedCount: 20_000, seconds: 0.4}, 1
	estimateAfter(0)
	require.Equal(t, 30_000, estimateAfter(400*time.Millisecond))
	require.InDelta(t, 26_000, estimateAfter(800*time.Millisecond), 1000, "by itself, that decision gives 15,000")
}
