package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *script) setBusy(peers []*scriptedNode, isBusy bool) {
	for _, peer := range peers {
		peer.reportedBusy = isBusy
	}
	s.advance(scriptBlockInterval)
}

func TestBusyNodesGetNoTransfersWhileEnoughOthersAreNot(t *testing.T) {
	s := newScript(t, 8, 500)
	countNewReads := func() int {
		before := s.peers[0].readCount
		s.advance(time.Second)
		return s.peers[0].readCount - before
	}
	s.setBusy(s.peers[:6], true)
	require.Zero(t, countNewReads())
	s.setBusy(s.peers[:7], true)
	require.Positive(t, countNewReads(), "one node of eight would get every transfer")
	s.setBusy(s.peers[1:], false)
	require.Zero(t, countNewReads())
	s.setBusy(s.peers[:1], false)
	require.Positive(t, countNewReads())
	require.Zero(t, s.stats.Resent)
}

func TestBacklogOfATakeoverIsNotResent(t *testing.T) {
	s := newScript(t, 200, 10_000)
	s.isStalled, s.capacity = true, 20_000
	s.advance(500 * time.Millisecond)
	s.isStalled = false
	s.advance(2 * time.Second)
	require.Less(t, s.finish(0), 1200*time.Millisecond)
	require.Less(t, s.countDuplicates(), 100)
}

func TestTransfersLeaveAStragglerInALateNetwork(t *testing.T) {
	s := newScript(t, 20, 2000)
	s.minLatency = 1200 * time.Millisecond
	s.advance(10 * time.Second)
	require.True(t, s.isOverloaded())
	straggler := s.peers[0]
	straggler.isCutOff = true
	s.advance(3 * time.Second)
	require.Greater(t, straggler.heldCount, 100)
	straggler.reportedHealth = HealthLagging
	s.advance(200 * time.Millisecond)
	require.Zero(t, straggler.heldCount)
}

func TestRiseOfTheLatencyLeavesTheLoadSpread(t *testing.T) {
	s := newScript(t, 20, 2000)
	s.minLatency = 1200 * time.Millisecond
	s.advance(6 * time.Second)
	for _, peer := range s.peers {
		require.Less(t, peer.heldCount, s.stats.Outstanding/4)
	}
}
