package client

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// runAtEachSize runs test with few busy nodes, many mostly idle ones, and hardly any load.
func runAtEachSize(t *testing.T, test func(*testing.T, *script)) {
	for _, size := range []struct{ nodeCount, rate int }{{5, 2000}, {600, 2000}, {5, 5}} {
		t.Run(fmt.Sprintf("%d nodes at %d per second", size.nodeCount, size.rate), func(t *testing.T) { test(t, newScript(t, size.nodeCount, size.rate)) })
	}
}

func (s *script) failFifth(fail func(*scriptedNode)) {
	for index := 0; index < len(s.peers); index += 5 {
		fail(s.peers[index])
	}
}

func TestHealthyNetworkGetsNoResends(t *testing.T) {
	runAtEachSize(t, func(t *testing.T, s *script) {
		s.advance(3 * time.Second)
		require.Less(t, s.finish(0), 520*time.Millisecond)
		require.Zero(t, s.stats.Resent)
	})
}

func TestTransfersLeavePausedNodesWithinASecond(t *testing.T) {
	runAtEachSize(t, func(t *testing.T, s *script) {
		s.failFifth(func(peer *scriptedNode) { peer.isPaused = true })
		s.advance(3 * time.Second)
		require.Less(t, s.finish(0), time.Second)
	})
}

func TestResendsGoOnceToRunningNodesOfThePreferredSite(t *testing.T) {
	for _, rate := range []int{0, 2000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			s := newScript(t, 100, rate)
			s.options.PreferredSite = "local"
			for _, peer := range s.peers[:50] {
				peer.node.Site = "local"
			}
			s.advance(time.Second)
			var held []*record
			for index := 0; index < 50; index += 5 {
				held = append(held, s.submit(s.peers[index].node))
			}
			s.failFifth(func(peer *scriptedNode) { peer.isPaused = true })
			s.finish(0)
			for _, submitted := range held {
				require.Equal(t, 2, submitted.answer.Attempts)
				require.Less(t, submitted.latency, time.Second)
				require.True(t, slices.ContainsFunc(s.peers[:50], func(peer *scriptedNode) bool { return peer.node.Name == submitted.answer.Node }), submitted.answer.Node)
			}
		})
	}
}

func TestResendGoesOnlyThroughANodeHeardSince(t *testing.T) {
	for runningIndex := 1; runningIndex < 10; runningIndex++ {
		t.Run(fmt.Sprint(runningIndex), func(t *testing.T) {
			s := newScript(t, 10, 0)
			for index, peer := range s.peers {
				peer.isPaused = index != runningIndex
			}
			submitted := s.submit(s.peers[0].node)
			s.finish(0)
			require.Equal(t, []any{2, fmt.Sprint("n", runningIndex)}, []any{submitted.answer.Attempts, submitted.answer.Node})
		})
	}
}

func TestQueueDrainsWithFewFurtherRefusals(t *testing.T) {
	const transferCount = 6000
	s := newScript(t, 1, 0)
	s.peers[0].capacity = 1200
	for range transferCount {
		s.submit(nil)
	}
	s.advance(scriptBlockInterval)
	throttledCount := s.stats.Throttled
	require.Less(t, s.finish(0), 5*time.Second)
	require.LessOrEqual(t, s.stats.Throttled-throttledCount, uint64(transferCount/100))
}

func TestTransfersLeaveNodesThatCannotForward(t *testing.T) {
	runAtEachSize(t, func(t *testing.T, s *script) {
		s.failFifth(func(peer *scriptedNode) { peer.isCutOff = true })
		s.advance(20 * time.Second)
		require.Less(t, s.finish(0), 1500*time.Millisecond)
		require.Less(t, s.countDuplicates(), len(s.records)/10, "the nodes get ever fewer new transfers")
	})
}

func TestSuspendedNodeIsUsedAgain(t *testing.T) {
	s := newScript(t, 5, 500)
	s.peers[0].isCutOff = true
	s.advance(2 * time.Second)
	s.peers[0].isCutOff = false
	s.advance(suspensionTimeouts * maxTimeout)
	readCount := s.peers[0].readCount
	s.advance(time.Second)
	require.InDelta(t, 100, s.peers[0].readCount-readCount, 20)
}

func TestSuspendedNodesTakeResendsIfNoOtherIsWorking(t *testing.T) {
	s := newScript(t, 2, 0)
	s.suspendStream(s.peers[1].stream, s.now)
	s.peers[0].isCutOff = true
	s.submit(nil)
	require.Less(t, s.finish(0), 1500*time.Millisecond)
}

func TestTransferThatANodeLosesIsResent(t *testing.T) {
	s := newScript(t, 5, 500)
	for range 20 {
		s.peers[0].held = s.peers[0].held[:len(s.peers[0].held)-1]
		s.advance(100 * time.Millisecond)
	}
	require.Less(t, s.finish(0), 1500*time.Millisecond)
}

func TestStallCausesFewResends(t *testing.T) {
	for _, duration := range []time.Duration{700 * time.Millisecond, 5 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runAtEachSize(t, func(t *testing.T, s *script) {
				rate := s.rate
				s.isStalled = true
				s.advance(duration)
				s.isStalled = false
				s.advance(time.Second)
				require.Less(t, s.finish(0), duration+time.Second)
				require.Less(t, float64(s.countDuplicates()), float64(rate)*(duration.Seconds()+1)/5+minResendRate*duration.Seconds())
			})
		})
	}
}

func TestTimeoutFollowsTheLatencyUpToItsCap(t *testing.T) {
	// A block then has more answers than there are samples, and its last ones are the youngest.
	s := newScript(t, 1, 10_000)
	for range 10 {
		s.advance(scriptBlockInterval)
		require.InDelta(t, 2*(scriptMinLatency+scriptBlockInterval), s.timeout, float64(scriptAnswerSpread))
	}
	s.rate, s.isStalled = 0, true
	s.advance(3 * time.Second)
	s.isStalled = false
	s.finish(0)
	s.advance(idleCheckInterval)
	require.Equal(t, maxTimeout, s.timeout)
}

func TestResendBudgetFollowsRecentAnswers(t *testing.T) {
	s := newScript(t, 5, 2000)
	s.advance(3 * time.Second)
	require.InEpsilon(t, 2000*resendRatio+minResendRate, s.resendTokens, 0.2)
	s.finish(0)
	s.advance(10 * resendTokenLifetime)
	require.InDelta(t, minResendRate, s.resendTokens, 1)
}

func TestOnlyTheFirstResendIsExempt(t *testing.T) {
	s := newScript(t, 3, 0)
	s.peers[0].isPaused = true
	s.submit(s.peers[0].node)
	s.advance(defaultSilenceTimeout + 3*checkInterval)
	require.EqualValues(t, 1, s.stats.Resent)
	entry := s.timers[0].entry
	entry.holder.isSilent, s.resendTokens = true, 0
	require.False(t, s.resendOverdue(entry, s.now))
}

func TestSuspensionDoublesUntilATimelyAnswer(t *testing.T) {
	s := newScript(t, 2, 0)
	late := s.peers[0]
	late.isCutOff = true
	for _, factor := range []time.Duration{1, 2} {
		s.advance(max(0, late.suspendedUntil-s.now) + idleCheckInterval)
		timeout := s.timeout
		s.submit(late.node)
		s.finish(0)
		require.InEpsilon(t, factor*suspensionTimeouts*timeout, late.suspendedUntil-s.now, 0.1)
	}
	late.isCutOff, s.peers[1].reportedHealth = false, HealthDraining
	s.advance(scriptBlockInterval)
	s.submit(nil)
	s.finish(0)
	require.Equal(t, rankLocal, s.getRank(late.stream, s.now))
}

func TestAnswersWithoutForwardingDoNotClearANode(t *testing.T) {
	for name, result := range map[string]Result{
		"repeat": {Status: StatusAccepted, AlreadyKnown: true}, "loser": {Status: StatusRejected, WinnerID: "rival"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 2, 0)
			s.peers[0].isCutOff = true
			s.submit(s.peers[0].node)
			s.submit(s.peers[0].node)
			s.advance(scriptBlockInterval)
			s.writeEvent(s.peers[0], StreamEvent{Index: 2, Result: &result})
			s.finish(0)
			require.Equal(t, rankSuspended, s.getRank(s.peers[0].stream, s.now))
		})
	}
}

func TestNodeGetsItsFullShareAgainAfterA429(t *testing.T) {
	s := newScript(t, 1, 0)
	s.peers[0].capacity, s.rate = 1, 1000
	s.advance(scriptBlockInterval)
	s.peers[0].capacity = maxUnanswered
	s.advance(3 * time.Second)
	require.Less(t, s.finish(s.now-time.Second), 520*time.Millisecond)
}

func TestOverloadKeepsItsGoodput(t *testing.T) {
	const capacity, duration = 1000, 10 * time.Second
	s := newScript(t, 5, 0)
	for _, peer := range s.peers {
		peer.capacity = 500
	}
	s.rate, s.capacity = 5*capacity, capacity
	s.advance(duration)
	answeredCount := len(s.records) - s.stats.Outstanding
	t.Logf("%d answered, %+v", answeredCount, s.stats)
	require.Greater(t, float64(answeredCount), 0.85*capacity*duration.Seconds())
	require.Less(t, s.stats.Throttled, uint64(answeredCount/2), "a full node gets only probes")
	require.True(t, slices.ContainsFunc(s.records, func(r *record) bool { return r.latency > 5*time.Second && r.latency < time.Hour }), "the backlog has its share")
}

func TestNewTransfersOvertakeTheBacklogAfterAHeal(t *testing.T) {
	runAtEachSize(t, func(t *testing.T, s *script) {
		s.isStalled, s.capacity = true, 6000
		for _, peer := range s.peers {
			peer.reportedHealth, peer.capacity = HealthStalled, 1500
		}
		s.advance(15 * time.Second)
		healedAt := s.now
		s.isStalled = false
		for _, peer := range s.peers {
			peer.reportedHealth = HealthServing
			s.advance(500 * time.Millisecond / time.Duration(len(s.peers)))
		}
		s.advance(6 * time.Second)
		require.Less(t, s.finish(healedAt), promisedLatency)
		require.Less(t, s.now-healedAt, 10*time.Second)
		require.Less(t, s.countDuplicates(), len(s.records)/5+minResendRate)
	})
}

// newSitesScript has a Pool that prefers the first third of 1,332 nodes, whose turns come every 4 s.
func newSitesScript(t *testing.T) (s *script, localPeers []*scriptedNode) {
	s = newScript(t, 1332, 0)
	s.options.PreferredSite, localPeers, s.rate = "local", s.peers[:444], 1600
	for _, peer := range localPeers {
		peer.node.Site = "local"
	}
	s.advance(2 * time.Second)
	return s, localPeers
}

func TestTransfersLeaveAPreferredSiteThatIsCutOff(t *testing.T) {
	s, localPeers := newSitesScript(t)
	for _, peer := range localPeers {
		peer.isCutOff = true
	}
	s.advance(3 * time.Second)
	for _, peer := range localPeers {
		peer.reportedHealth = HealthStalled
	}
	s.advance(time.Second)
	require.Less(t, s.finish(0), promisedLatency)

	for _, peer := range localPeers {
		peer.isCutOff, peer.reportedHealth = false, HealthServing
	}
	s.rate = 1600
	s.advance(2 * time.Second)
	require.Len(t, s.ranked[rankLocal].streams, len(localPeers), "the site is preferred again")
}

func TestOldTransfersLeaveStalledNodesOnceOthersWork(t *testing.T) {
	s, _ := newSitesScript(t)
	s.isStalled = true
	for _, peer := range s.peers {
		peer.reportedHealth = HealthStalled
	}
	s.advance(6 * time.Second)
	healedAt := s.now
	s.isStalled = false
	for index, peer := range s.peers {
		if peer.isCutOff = index%3 == 0; !peer.isCutOff {
			peer.reportedHealth = HealthServing
		}
	}
	s.advance(scriptBlockInterval)
	require.Greater(t, s.countWorking(), 800, "a node that has recovered is not suspended")
	s.advance(2 * time.Second)
	require.Less(t, s.finish(healedAt), promisedLatency)
	require.Less(t, s.now-healedAt, 5*time.Second)
}

func TestBacklogIsNotResentWhileItDrains(t *testing.T) {
	s, _ := newSitesScript(t)
	s.isStalled, s.capacity = true, 4000
	s.advance(10 * time.Second)
	s.isStalled = false
	s.advance(time.Second)
	resentCount := s.stats.Resent
	s.advance(4 * time.Second)
	require.Less(t, s.stats.Resent-resentCount, uint64(400))
}

func TestNewTransfersLeaveSlowNodesWhileABacklogDrains(t *testing.T) {
	s, localPeers := newSitesScript(t)
	s.isStalled, s.capacity = true, 4000
	s.advance(15 * time.Second)
	s.isStalled = false
	s.advance(2 * time.Second)
	failedAt := s.now
	for _, peer := range localPeers[:10] {
		peer.isCutOff = true
	}
	s.advance(4 * time.Second)
	require.Less(t, s.finish(failedAt), promisedLatency)
}

func TestSubmitDoesNotWaitForAnswers(t *testing.T) {
	s := newScript(t, 3, 0)
	s.mutex.Lock()
	s.takeSubmissions()
	require.NoError(t, s.Submit(Transfer{}, "", func(Answer) {}))
	s.mutex.Unlock()
	require.Equal(t, 1, s.GetStats().Outstanding)
}

func TestStalledNodesGetNoOverflow(t *testing.T) {
	s := newScript(t, 3, 0)
	s.peers[0].reportedHealth = HealthStalled
	s.peers[1].capacity, s.peers[2].capacity, s.rate = 10, 10, 1000
	s.advance(scriptBlockInterval)
	readCount := s.peers[0].readCount
	s.advance(2 * time.Second)
	require.Equal(t, readCount, s.peers[0].readCount)
}

func TestOldTransfersEnterAStreamGradually(t *testing.T) {
	s := newScript(t, 1, 0)
	for range 3 * maxUnansweredBacklog {
		s.addSubmission(&submission{createdAt: s.now - 5*time.Second, callback: func(Answer) {}})
	}
	s.submit(nil)
	s.advance(scriptBlockInterval)
	require.Equal(t, maxUnansweredBacklog+1, s.peers[0].readCount)
	require.Equal(t, s.now-scriptBlockInterval-5*time.Second, s.peers[0].held[0].createdAt)
}

func TestStuckTransferIsResentEverMoreRarely(t *testing.T) {
	s := newScript(t, 50, 0) // No node gets a second copy, so a few nodes would bound the resends by themselves.
	s.isStalled = true
	s.submit(nil)
	s.advance(30 * time.Second)
	require.InDelta(t, 6, s.stats.Resent, 1)
}

func TestSecondResendLeavesTimeForTwoMoreNodes(t *testing.T) {
	s := newScript(t, 5, 0)
	s.isStalled = true
	s.submit(nil)
	s.advance(3*maxTimeout/2 + 4*checkInterval)
	require.EqualValues(t, 3, s.stats.Resent)
}

func TestPauseOfThePoolIsNotSilenceOfTheNodes(t *testing.T) {
	s := newScript(t, 5, 1000)
	s.now += 400 * time.Millisecond
	s.step(s.now)
	require.False(t, slices.ContainsFunc(s.streams, func(open *stream) bool { return open.isSilent }))
}

func TestSilentStreamIsClosedByAPoolThatPausesOften(t *testing.T) {
	s := newScript(t, 2, 1000)
	s.peers[0].isPaused = true
	for range 3 {
		s.advance(time.Second)
		s.now += 2 * heartbeatInterval
	}
	require.Error(t, s.peers[0].ctx.Err())
	require.NoError(t, s.peers[1].ctx.Err())
}

func TestIdleStreamIsProbedAndClosedIfSilent(t *testing.T) {
	s := newScript(t, 2, 0)
	s.peers[0].isPaused = true
	s.advance(keepAliveInterval + disconnectTimeout + 2*idleCheckInterval)
	require.Error(t, s.peers[0].ctx.Err())
	require.NoError(t, s.peers[1].ctx.Err())
}

func TestInvalidTransferNeedsASecondOpinion(t *testing.T) {
	refusal := &Result{Status: StatusRefused, Reason: CodeBadSignature}
	for refusalCount := 1; refusalCount <= 2; refusalCount++ {
		t.Run(fmt.Sprint(refusalCount), func(t *testing.T) {
			s := newScript(t, 2, 0)
			submitted := s.submit(s.peers[0].node)
			for _, peer := range s.peers[:refusalCount] {
				s.advance(2 * writeInterval)
				peer.held = nil
				s.writeEvent(peer, StreamEvent{Index: 1, Result: refusal})
			}
			s.finish(0)
			require.Equal(t, refusalCount == 2, HasCode(submitted.answer.Err, CodeBadSignature))
			require.Equal(t, refusalCount == 1, submitted.answer.IsFinal())
		})
	}
}

func TestOwnResendIsNotAlreadyKnown(t *testing.T) {
	for height, expected := range map[uint64]bool{7: true, 8: false} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			s := newScript(t, 2, 0)
			s.writeEvent(s.peers[1], StreamEvent{Health: HealthServing, AcceptedHeight: 7})
			s.peers[0].isPaused = true
			submitted := s.submit(s.peers[0].node)
			s.advance(defaultSilenceTimeout + 3*checkInterval)
			s.writeEvent(s.peers[1], StreamEvent{Index: 1, Result: &Result{Status: StatusAccepted, Height: height, AlreadyKnown: true}})
			require.Equal(t, []any{2, expected}, []any{submitted.answer.Attempts, submitted.answer.AlreadyKnown})
		})
	}
}

func TestTransferLineIsTheTransfersJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		transfer := rapid.Make[Transfer]().Draw(t, "transfer")
		expected, err := json.Marshal(transfer)
		require.NoError(t, err)
		require.Equal(t, string(expected)+"\n", string(appendTransferLine(nil, &transfer)))
	})
}
