package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// n0 gets the transfer and answers at once from its own blocks. n1 serves. The Pool knows of no recovery.
func TestPoolTakesOnlyConfirmedOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		health        string
		isUnconfirmed NegatedBool
		otherEpoch    uint32
		expectedNode  string
	}{
		"stalled":                    {HealthStalled, true, 0, "n1"},
		"draining in a stall":        {HealthDraining, true, 0, "n1"},
		"lagging":                    {HealthLagging, false, 0, "n0"},
		"serving below another node": {HealthServing, false, 9, "n0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 2, 0)
			first := s.peers[0]
			s.writeEvent(s.peers[1], StreamEvent{Health: HealthServing, Epoch: test.otherEpoch, AcceptedHeight: 10})
			submitted := s.submit(first.node)
			s.advance(checkInterval)
			require.Len(t, first.held, 1)
			first.held, first.reportedHealth = nil, test.health
			result := &Result{Status: StatusAccepted, Height: 30, AlreadyKnown: true, ChainView: ChainView{Unconfirmed: test.isUnconfirmed}}
			s.writeEvent(first, StreamEvent{Health: test.health, AcceptedHeight: 40})
			s.writeEvent(first, StreamEvent{Index: 1, AcceptedHeight: 40, Result: result})
			require.Less(t, s.finish(0), time.Second)
			require.Equal(t, test.expectedNode, submitted.answer.Node)
			require.Equal(t, test.expectedNode == "n0", submitted.answer.AlreadyKnown)
		})
	}
}

// The first send reaches a block beside its rival, so the node that gets the resend already knows the transfer.
func TestResentLoserIsNotAlreadyKnown(t *testing.T) {
	s := newScript(t, 2, 0)
	first, second := s.peers[0], s.peers[1]
	submitted := s.submit(first.node)
	s.advance(checkInterval)
	loser := Result{Status: StatusRejected, Reason: ReasonNonceConflict, WinnerID: "rival", Height: 30, ChainView: ChainView{Unconfirmed: true}}
	first.held, first.reportedHealth = nil, HealthStalled
	s.writeEvent(first, StreamEvent{Health: HealthStalled, AcceptedHeight: 40})
	s.writeEvent(first, StreamEvent{Index: 1, AcceptedHeight: 40, Result: &loser})
	for range 100 {
		if len(second.held) == 0 {
			s.advance(checkInterval)
		}
	}
	require.Len(t, second.held, 1)
	loser.Unconfirmed, loser.AlreadyKnown = false, true
	s.writeEvent(second, StreamEvent{Index: 1, AcceptedHeight: 40, Result: &loser})
	require.Equal(t, []any{2, "rival", false}, []any{submitted.answer.Attempts, submitted.answer.WinnerID, submitted.answer.AlreadyKnown})
}
