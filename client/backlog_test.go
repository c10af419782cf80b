package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// submitAged submits a transfer that is age old, and returns where its answer appears.
func (s *script) submitAged(account uint32, nonce uint64, age time.Duration) *Answer {
	answer := new(Answer)
	s.addSubmission(&submission{transfer: Transfer{Payment: Payment{From: account, Nonce: nonce}}, createdAt: s.now - age, callback: func(received Answer) { *answer = received }})
	s.requestStep(s.now)
	return answer
}

// advanceWithout is advance, except that no block holds a transfer for which intercept returns true.
// The node then keeps it for good, unless intercept answers it.
func (s *script) advanceWithout(duration time.Duration, intercept func(*scriptedNode, heldTransfer) bool) {
	for end := s.now + duration; s.now < end; {
		s.advance(scriptTick)
		for _, peer := range s.peers {
			peer.held = slices.DeleteFunc(peer.held, func(held heldTransfer) bool { return intercept(peer, held) })
			s.writeEvent(peer, StreamEvent{Health: HealthServing})
		}
	}
}

func TestWaitingTransfersHoldBackNeitherOtherAccountsNorTheirPredecessor(t *testing.T) {
	const waitingCount = 3000
	s := newScript(t, 2, 0)
	isWaiting := func(_ *scriptedNode, held heldTransfer) bool { return held.payment.From == 1 && held.payment.Nonce > 0 }
	for nonce := range uint64(waitingCount) {
		s.submitAged(1, nonce+1, time.Minute)
	}
	s.advanceWithout(time.Second, isWaiting)
	other, predecessor := s.submitAged(2, 0, promisedLatency), s.submitAged(1, 0, promisedLatency)
	s.advanceWithout(time.Second, isWaiting)
	require.Equal(t, StatusAccepted, other.Status)
	s.advanceWithout(5*time.Second, isWaiting)
	require.Equal(t, StatusAccepted, predecessor.Status)
}

func TestNodeGetsOneCopyOfAWaitingTransfer(t *testing.T) {
	s := newScript(t, 2, 0)
	s.isStalled = true
	s.submit(nil)
	s.advance(time.Minute)
	require.Equal(t, []int{1, 1}, []int{s.peers[0].readCount, s.peers[1].readCount})
}

func TestBacklogIsSentInNonceOrder(t *testing.T) {
	s := newScript(t, 1, 0)
	for index, nonce := range []uint64{1 << 63, 5, 0, 7} {
		s.submitAged(1, nonce, time.Minute-time.Duration(index))
	}
	s.advance(scriptBlockInterval)
	var nonces []uint64
	for _, held := range s.peers[0].held {
		nonces = append(nonces, held.payment.Nonce)
	}
	require.Equal(t, []uint64{0, 5, 7, 1 << 63}, nonces)
}

func TestRepeatsWithUnreachableHistoryDoNotStarveTheirAccount(t *testing.T) {
	const repeatCount, lookupTimeout = 6000, 4 * time.Second
	s := newScript(t, 1, 0)
	for nonce := range uint64(repeatCount) {
		s.submitAged(1, nonce, time.Minute)
	}
	undecided := s.submitAged(1, repeatCount, promisedLatency)
	for range repeatCount/(maxUnansweredBacklog/2) + 1 {
		var lookups []uint64
		s.advanceWithout(lookupTimeout, func(_ *scriptedNode, held heldTransfer) bool {
			if held.payment.Nonce < repeatCount {
				lookups = append(lookups, held.index)
			}
			return held.payment.Nonce < repeatCount
		})
		for _, index := range lookups {
			s.writeEvent(s.peers[0], StreamEvent{Index: index, Result: &Result{Status: StatusRefused, Reason: CodeUnavailable}})
		}
	}
	require.Equal(t, StatusAccepted, undecided.Status)
}

func TestRefusalForOneAccountSlowsOnlyThatAccount(t *testing.T) {
	const rate, duration = 1000, 10 * time.Second
	s := newScript(t, 2, 200)
	refusalCount := 0
	for nonce := range uint64(rate * duration.Seconds() / 2) {
		s.submitAged(1, 2*nonce, 0)
		s.submitAged(1, 2*nonce+1, 0)
		s.advanceWithout(scriptTick, func(peer *scriptedNode, held heldTransfer) bool {
			if held.payment.From == 1 {
				refusalCount++
				s.writeEvent(peer, StreamEvent{Index: held.index, RetryAfterMs: 200, AccountOnly: true, Result: &Result{Status: StatusRefused, Reason: CodePoolFull}})
			}
			return held.payment.From == 1
		})
	}
	require.Less(t, float64(refusalCount), 2.5*rate*duration.Seconds())
	require.Less(t, s.finish(0), 520*time.Millisecond)
}

func TestHeightOfAnEarlierEpochMakesNoResendAlreadyKnown(t *testing.T) {
	s := newScript(t, 2, 0)
	s.writeEvent(s.peers[1], StreamEvent{Health: HealthServing, AcceptedHeight: 100})
	s.peers[0].isPaused = true
	submitted := s.submit(s.peers[0].node)
	s.advance(defaultSilenceTimeout + 3*checkInterval)
	s.writeEvent(s.peers[1], StreamEvent{Index: 1, Epoch: 1, AcceptedHeight: 50, Result: &Result{Status: StatusAccepted, Height: 50}})
	require.Equal(t, []any{2, false}, []any{submitted.answer.Attempts, submitted.answer.AlreadyKnown})
}

func TestAnswerResendsTheRefusedTransfersNearItsNonce(t *testing.T) {
	const refusedCount, farNonce = 100, 1 << 20
	s := newScript(t, 1, 0)
	isRefusing := true
	intercept := func(peer *scriptedNode, held heldTransfer) bool {
		if held.payment.Nonce < farNonce && isRefusing {
			s.writeEvent(peer, StreamEvent{Index: held.index, RetryAfterMs: 200, AccountOnly: true, Result: &Result{Status: StatusRefused, Reason: CodePoolFull}})
		}
		return held.payment.Nonce >= farNonce || isRefusing
	}
	var answers []*Answer
	for nonce := range uint64(refusedCount) {
		answers = append(answers, s.submitAged(1, nonce+1, time.Minute))
	}
	// The timeouts grow to 8 s, and waiting transfers then take all of the stream's room for old ones.
	s.advanceWithout(10*time.Second, intercept)
	for offset := range uint64(2 * maxUnansweredBacklog) {
		s.submitAged(1, farNonce+offset, time.Minute)
	}
	s.backlog.addSends(1, 2*maxUnansweredBacklog)
	s.advanceWithout(scriptBlockInterval, intercept)
	isRefusing = false
	s.submitAged(1, 0, 0)
	s.advanceWithout(promisedLatency, intercept)
	for _, answer := range answers {
		require.Equal(t, StatusAccepted, answer.Status)
	}
	require.Empty(t, s.refusals)
}

// The nodes take only the nonces that are at most maxLead above the lowest undecided one.
func TestBacklogKeepsItsOrderAtALimitOnTheLead(t *testing.T) {
	const transferCount, maxLead = 20_000, 256
	s := newScript(t, 2, 0)
	var answers []*Answer
	for nonce := range uint64(transferCount) {
		answers = append(answers, s.submitAged(1, nonce, time.Minute))
	}
	answeredCount := 0
	for answeredCount < transferCount {
		s.advanceWithout(scriptTick, func(peer *scriptedNode, held heldTransfer) bool {
			isRefused := held.payment.Nonce > uint64(answeredCount+maxLead)
			if isRefused {
				s.writeEvent(peer, StreamEvent{Index: held.index, RetryAfterMs: 200, AccountOnly: true, Result: &Result{Status: StatusRefused, Reason: CodePoolFull}})
			}
			return isRefused
		})
		for answeredCount < transferCount && answers[answeredCount].Status == StatusAccepted {
			answeredCount++
		}
		require.Less(t, s.now, transferCount/maxLead*time.Second, "%d of %d transfers are answered, expected maxLead in each second", answeredCount, transferCount)
	}
}
