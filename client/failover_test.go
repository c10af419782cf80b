package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scriptedPool is a Pool without goroutines or sockets, on a virtual clock. Its nodes alternate
// between a local and a remote site, and send heartbeats as real ones do, but answer nothing.
type scriptedPool struct {
	*Pool
	now time.Time
	// getHeight returns the accepted height of the node with an index, and false if it is stopped.
	getHeight func(index int) (uint64, bool)
	// The nodes with an index below stalledCount report HealthStalled.
	stalledCount int
}

func newScriptedPool(t *testing.T, nodeCount int) *scriptedPool {
	now := time.Now()
	p := &scriptedPool{now: now, getHeight: func(int) (uint64, bool) { return 1, true }, Pool: &Pool{
		options: PoolOptions{SilenceTimeout: defaultSilenceTimeout, PreferredSite: "site0"}, createdAt: now, lastCheck: now, ctx: t.Context(),
	}}
	for index := range nodeCount {
		s := &stream{
			node: &node{Endpoint: Endpoint{Site: fmt.Sprint("site", index%2)}}, ctx: t.Context(), cancel: func(error) {},
			unanswered: map[uint64]*submission{}, lastSent: now.Add(-idleHeartbeatInterval),
		}
		p.streams = append(p.streams, s)
		p.receiveEvent(s, &StreamEvent{Health: HealthServing, AcceptedHeight: 1}, now.Add(-idleHeartbeatInterval*time.Duration(index)/time.Duration(nodeCount)))
	}
	p.advance(checkInterval)
	return p
}

func (p *scriptedPool) advance(duration time.Duration) {
	for range duration / checkInterval {
		p.now = p.now.Add(checkInterval)
		for index, s := range p.streams {
			silence := p.now.Sub(s.lastHeard)
			isDue := s.needsProbe || silence >= idleHeartbeatInterval || len(s.unanswered) > 0 && silence >= busyHeartbeatInterval
			if height, isRunning := p.getHeight(index); isRunning && isDue {
				s.needsProbe = false
				event := &StreamEvent{Health: HealthServing, AcceptedHeight: height}
				if index < p.stalledCount {
					event.Health = HealthStalled
				}
				p.receiveEvent(s, event, p.now)
			}
		}
		p.checkStreams(p.now)
	}
}

func (p *scriptedPool) submitTo(s *stream) *submission {
	entry := &submission{callback: func(Answer) {}, submittedAt: p.now.Sub(p.createdAt)}
	p.sendSubmission(s, entry, p.now)
	return entry
}

func TestStoppedNodesGetNoNewTransfersAfterTheRecentWindow(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 1000)
	p.getHeight = func(index int) (uint64, bool) { return 1, index%5 != 0 }
	p.advance(p.getRecentWindow())
	var entries []*submission
	for range idleHeartbeatInterval / checkInterval {
		first, second := p.chooseStream("", p.now), p.chooseStream("", p.now)
		require.NotSame(t, first, second)
		entries = append(entries, p.submitTo(first), p.submitTo(second))
		p.advance(checkInterval)
	}
	p.advance(time.Second)
	for _, entry := range entries {
		require.Equal(t, 1, entry.attempts)
		require.Equal(t, "site0", entry.holder.node.Site)
	}
}

func TestResendsPreferRunningNodesOfThePreferredSite(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 1000)
	var entries []*submission
	for index := 0; index < len(p.streams); index += 10 {
		entries = append(entries, p.submitTo(p.streams[index]))
	}
	p.getHeight = func(index int) (uint64, bool) { return 1, index%5 != 0 }
	p.advance(time.Second)
	for _, entry := range entries {
		require.Equal(t, 2, entry.attempts)
		require.Equal(t, "site0", entry.holder.node.Site)
	}
}

func TestSilentStreamIsClosed(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 2)
	var cause error
	p.streams[0].cancel = func(err error) { cause = err }
	p.getHeight = func(index int) (uint64, bool) { return 1, index != 0 }
	p.advance(idleHeartbeatInterval + disconnectTimeout)
	require.NoError(t, cause)
	p.advance(defaultSilenceTimeout + checkInterval)
	require.ErrorIs(t, cause, errSilent)
}

func TestTransfersLeaveOnlyAMinorityThatIsBehind(t *testing.T) {
	t.Parallel()
	for behindCount, expectedResent := range map[int]uint64{0: 0, 4: 4, 5: 0, 9: 0} {
		p := newScriptedPool(t, 10)
		var entries []*submission
		for _, s := range p.streams {
			entries = append(entries, p.submitTo(s))
		}
		p.getHeight = func(index int) (uint64, bool) {
			if index < behindCount {
				return 1, true
			}
			return 2, true
		}
		p.advance(p.getRecentWindow())
		require.Zero(t, p.stats.Resent, "%d nodes are behind", behindCount)
		p.advance(time.Second)
		require.Equal(t, expectedResent, p.stats.Resent, "%d nodes are behind", behindCount)
		require.False(t, slices.ContainsFunc(entries, func(entry *submission) bool { return entry.holder.isBehind }))
	}
}

func TestNodeThatIsBehindKeepsALargeBacklog(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 3)
	for range maxMovedWhenBehind + 1 {
		p.submitTo(p.streams[0])
	}
	p.submitTo(p.streams[1])
	p.submitTo(p.streams[2])
	p.getHeight = func(index int) (uint64, bool) { return uint64(1 + index), true }
	p.advance(time.Second)
	require.NotContains(t, p.candidates, p.streams[0])
	require.Zero(t, p.stats.Resent)
}

func TestNodeThatIsBehindKeepsItsOldTransfers(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 3)
	old := p.submitTo(p.streams[0])
	p.submitTo(p.streams[1])
	p.submitTo(p.streams[2])
	p.advance(backlogAge)
	recent := p.submitTo(p.streams[0])
	p.getHeight = func(index int) (uint64, bool) { return uint64(1 + index), true }
	p.advance(time.Second)
	require.Same(t, p.streams[0], old.holder)
	require.NotSame(t, p.streams[0], recent.holder)
}

func TestFirstNodeToRecoverFromAStallDoesNotGetEveryTransfer(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 10)
	p.stalledCount = len(p.streams)
	p.advance(2 * idleHeartbeatInterval)
	for _, s := range p.streams {
		p.submitTo(s)
	}
	p.stalledCount--
	p.advance(recoveryTime / 2)
	require.Zero(t, p.stats.Resent)
	p.stalledCount = 1
	p.advance(recoveryTime)
	require.EqualValues(t, 1, p.stats.Resent)
}

func TestNodeThatIsBehindIsUsedWhenAllOthersStop(t *testing.T) {
	t.Parallel()
	p := newScriptedPool(t, 3)
	entries := []*submission{p.submitTo(p.streams[1]), p.submitTo(p.streams[2])}
	p.getHeight = func(index int) (uint64, bool) { return uint64(min(index, 1)), true }
	p.advance(2 * time.Second)
	require.True(t, p.streams[0].isBehind)
	p.getHeight = func(index int) (uint64, bool) { return 0, index == 0 }
	p.advance(defaultSilenceTimeout + 3*checkInterval)
	for _, entry := range entries {
		require.Same(t, p.streams[0], entry.holder)
	}
}
