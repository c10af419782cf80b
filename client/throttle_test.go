package client

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStalledScript returns a script whose nodes have stalled for so long that they refuse every transfer.
func newStalledScript(t *testing.T) *script {
	s := newScript(t, 2, 1000)
	s.isStalled, s.capacity = true, 1200
	for _, peer := range s.peers {
		peer.reportedHealth, peer.capacity = HealthStalled, 2000
	}
	s.advance(10 * time.Second)
	require.Positive(t, s.stats.Throttled)
	s.isStalled = false
	for _, peer := range s.peers {
		peer.reportedHealth, peer.capacity, peer.reservedCapacity = HealthServing, 4000, 2500
	}
	return s
}

func TestRefusedBacklogDoesNotThrottleNewTransfers(t *testing.T) {
	s := newStalledScript(t)
	healedAt, throttledCount := s.now, s.stats.Throttled
	s.advance(5 * time.Second)
	require.Greater(t, s.stats.Throttled, throttledCount)
	require.Less(t, s.finish(healedAt), promisedLatency)
	require.Zero(t, s.stats.Outstanding)
}

func TestThrottleOfAStallEndsWithTheStall(t *testing.T) {
	s := newStalledScript(t)
	require.Greater(t, len(s.urgent), 500)
	s.advance(scriptBlockInterval)
	require.Less(t, len(s.urgent), 10)
}

// Each run of consecutive nonces that is answered before an earlier one is a gap in the ledger.
func TestLastingOverloadKeepsAnAccountInOrderAndResendsNothing(t *testing.T) {
	const capacity = 1000
	s := newScript(t, 5, 0)
	for _, peer := range s.peers {
		peer.capacity = 200
	}
	countGaps := func() (count int) {
		for index, submitted := range s.records[1:] {
			if submitted.latency < time.Hour && s.records[index].latency == time.Hour {
				count++
			}
		}
		return count
	}
	s.rate, s.capacity = 3*capacity, capacity
	s.advance(20 * time.Second)
	require.Greater(t, len(s.records)-s.stats.Outstanding, 18*capacity)
	require.Less(t, countGaps(), 50)
	require.Less(t, s.countDuplicates(), capacity/5)
}

func TestSlightOverloadKeepsAnAccountInOrder(t *testing.T) {
	const capacity = 5000
	s := newScript(t, 5, 0)
	for _, peer := range s.peers {
		peer.capacity = 600
	}
	s.rate, s.capacity = capacity*6/5, capacity
	s.advance(30 * time.Second)
	firstOpen := slices.IndexFunc(s.records, func(submitted *record) bool { return submitted.latency == time.Hour })
	overtakingCount := len(s.records) - s.stats.Outstanding - firstOpen
	require.Greater(t, s.stats.Outstanding, 5*capacity)
	require.Less(t, overtakingCount, capacity)
}

func TestNodeThatIsTooSlowToRefuseGetsLittleOfAnExcess(t *testing.T) {
	s := newScript(t, 5, 0)
	for _, peer := range s.peers {
		peer.capacity = 200
	}
	s.rate, s.capacity = 5000, 1000
	s.advance(5 * time.Second)
	slow := s.peers[0]
	slow.capacity, slow.throttle = math.MaxInt, throttle{}
	for account := range uint32(5 * maxUnansweredBacklog) {
		s.addSubmission(&submission{createdAt: s.now, callback: func(Answer) {}, preferred: slow.node, transfer: Transfer{Payment: Payment{From: 1 + account}}})
	}
	s.advance(checkInterval)
	require.Equal(t, 2*maxUnansweredBacklog, slow.activeCount)
}

func TestFastNodeGetsABacklogAtItsOwnRate(t *testing.T) {
	s := newScript(t, 1, 0)
	for range 100 * maxUnansweredBacklog {
		s.addSubmission(&submission{createdAt: s.now - 5*time.Second, callback: func(Answer) {}, transfer: Transfer{Payment: Payment{Nonce: uint64(s.stats.Outstanding)}}})
	}
	s.advance(8 * time.Second)
	require.Greater(t, s.peers[0].readCount, 40*maxUnansweredBacklog, "the fixed limit allows 20 times itself in 8 s")
}

// Every tenth transfer is overtaken for a second, as a busy account's are.
func TestOvertakenTransfersAreNotResentWhileOthersLackRoom(t *testing.T) {
	s := newScript(t, 5, 3000)
	for _, peer := range s.peers {
		peer.capacity = 100
	}
	for range 1000 {
		s.advance(10 * time.Millisecond)
		for _, peer := range s.peers {
			for index, held := range peer.held {
				if held.index%10 == 0 && held.receivedAt <= s.now && held.receivedAt > s.now-10*time.Millisecond && held.createdAt != 0 {
					peer.held[index].receivedAt, peer.held[index].createdAt = s.now+time.Second, 0
				}
			}
		}
	}
	require.Less(t, s.countDuplicates(), 50)
}
