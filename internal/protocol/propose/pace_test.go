package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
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
		{150 * time.Millisecond, 1000, 100, 8709},
		{50 * time.Millisecond, 1000, 100, chain.DefaultBlockTransfers},
		{400 * time.Millisecond, 1000, 137, 2000},
		{400 * time.Millisecond, chain.DefaultBlockTransfers, 100, 5000 - chain.DefaultBlockTransfers},
		{1600 * time.Millisecond, 1000, 175, 5000/8 - 1000},
	} {
		v, p := newPacedProposer(t)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{UndecidedTransfers: 5000})}))
		tip := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, buildTransfers(test.transferCount)...))
		v.PassTime(test.decisionTime, 9)
		require.EqualValues(t, test.expectedIntervalMs, p.getIntervalMs(tip))
		require.Equal(t, test.expectedTarget, p.getTargetSize())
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
	require.EqualValues(t, 100, p.getIntervalMs(tip), "the stall was no overload")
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
