package propose

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
)

func newPacedProposer(t *testing.T) (*parttest.Validator, *Proposer) {
	v := parttest.New(t, 9)
	v.PassTime(5*time.Second, 9)
	return v, New(v.Context, Parts{Chain: v.Chain, Peers: v.Peers})
}

func buildTransfers(count int) []chain.Transfer {
	transfers := make([]chain.Transfer, count)
	for i := range transfers {
		transfers[i].Nonce = uint64(i)
	}
	return transfers
}

func TestPaceFollowsTheTimeToADecision(t *testing.T) {
	for _, test := range []struct {
		decisionTime                       time.Duration
		transferCount                      int
		expectedIntervalMs, expectedTarget int
	}{
		{150 * time.Millisecond, 1000, 52, 8709},
		{50 * time.Millisecond, 250, 50, chain.DefaultBlockTransfers},
		{400 * time.Millisecond, 1000, 87, 3000},
		{400 * time.Millisecond, chain.DefaultBlockTransfers, 50, 3000},
		{1600 * time.Millisecond, 1000, 88, 921},
	} {
		v, p := newPacedProposer(t)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: 5000})}))
		tip := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, buildTransfers(test.transferCount)...))
		v.PassTime(test.decisionTime, 9)
		require.EqualValues(t, test.expectedIntervalMs, p.getIntervalMs(tip))
		require.Equal(t, test.expectedTarget, p.getTargetSize())
	}
}

func TestSlowDecisionsShrinkTheWindowOnlyOnSaturatedMachines(t *testing.T) {
	for saturatedCount, expectedWindow := range map[int]int{0: 3750, 9: 1767} {
		v, p := newPacedProposer(t)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: 5000})}))
		v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		v.PassTime(800*time.Millisecond, 9)
		heartbeat := binary.BigEndian.AppendUint16(nil, 200*liveness.BeatIncrement+uint16(liveness.FullLoad))
		v.Peers.MergeHeartbeats(append([]byte{0, 0}, bytes.Repeat(heartbeat, saturatedCount)...))
		window, _ := p.estimateWindow()
		require.Equal(t, expectedWindow, window, "the cap on undecided transfers is twice this")
	}
}

// settleInterval returns the interval that blocks reach from startMs, at transferRate transfers a second.
func settleInterval(p *Proposer, startMs uint16, transferRate int) uint16 {
	for range 100 {
		header := chain.Header{IntervalMs: startMs}
		startMs = p.getIntervalMs(&consensus.Node{Block: &chain.Block{Header: header, Transfers: make([]chain.Transfer, transferRate*int(startMs)/1000)}})
	}
	return startMs
}

func TestSlowDecisionsLengthenOnlyTheIntervalOfSmallBlocks(t *testing.T) {
	v, p := newPacedProposer(t)
	v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	v.PassTime(1600*time.Millisecond, 9)
	for transferRate, expectedMs := range map[int]int{5000: 400, 20_000: 205, 30_000: 150, 50_000: 150} {
		require.InDelta(t, expectedMs, settleInterval(p, 50, transferRate), 4, "at %d transfers/s", transferRate)
	}
}

func TestIntervalRisesWithTheRateOfTransfers(t *testing.T) {
	_, p := newPacedProposer(t)
	for transferRate, expectedMs := range map[int]int{100: 50, 5000: 50, 15_000: 50, 30_000: 90, 50_000: 150, 100_000: 82, 200_000: 50} {
		require.InDelta(t, expectedMs, settleInterval(p, 50, transferRate), 4, "at %d transfers/s", transferRate)
	}
}

func TestIntervalFollowsTheLoadOfTheMachines(t *testing.T) {
	for name, test := range map[string]struct {
		mediumCount, highCount, fullCount int
		expectedMs                        uint16
	}{
		"some are saturated":        {50, 10, 5, 150},
		"some have little to spare": {50, 10, 0, 100},
		"all have enough to spare":  {90, 0, 0, 50},
		"only a fifth is saturated": {0, 0, 20, 50},
	} {
		v := parttest.New(t, 100)
		segment := []byte{0, 0}
		for load, count := range []int{liveness.MediumLoad: test.mediumCount, liveness.HighLoad: test.highCount, liveness.FullLoad: test.fullCount} {
			segment = append(segment, bytes.Repeat([]byte{0, liveness.BeatIncrement + byte(load)}, count)...)
		}
		v.Peers.MergeHeartbeats(segment)
		require.Equal(t, test.expectedMs, settleInterval(New(v.Context, Parts{Chain: v.Chain, Peers: v.Peers}), 100, 5000), name)
	}
}

func TestSlowDecisionsHalveTheCapOnUndecidedTransfers(t *testing.T) {
	v, p := newPacedProposer(t)
	transfers := buildTransfers(2 * minSizeLimit)
	v.AttachBlock(v.BuildBlock(v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, transfers[:minSizeLimit]...)), chain.Header{}, transfers...))
	require.False(t, p.isChainFull(0))
	require.True(t, p.isChainFull(1))
	v.PassTime(time.Second, 9)
	require.True(t, p.isChainFull(0))
}

func TestProposalsWaitBrieflyForTheBlocksFromBeforeAStall(t *testing.T) {
	v, p := newPacedProposer(t)
	tip := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	require.False(t, p.isResuming())
	v.PassTime(10*time.Second, 3)
	v.PassTime(100*time.Millisecond, 9)
	require.True(t, p.isResuming())
	require.EqualValues(t, 50, p.getIntervalMs(tip), "the stall was no overload")
	require.Zero(t, p.getTargetSize())
	v.PassTime(time.Second, 9)
	require.False(t, p.isResuming())
}

func TestBacklogStartsSlowlyAfterAStall(t *testing.T) {
	v, p := newPacedProposer(t)
	v.PassTime(10*time.Second, 3)
	v.PassTime(time.Second, 9)
	require.Equal(t, minSizeLimit/3, p.getTargetSize())
	v.PassTime(time.Second, 9)
	require.Equal(t, chain.DefaultBlockTransfers, p.getTargetSize())
}
