package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/parttest"
)

// With a fifth of the peers slow, the 98th percentile of the round trip is theirs.
func TestSlowFifthOfThePeersBarelyLengthensTheTimeout(t *testing.T) {
	v := parttest.New(t, 20)
	for index := range 5000 {
		roundTrip := 50 * time.Millisecond
		if index%5 == 0 {
			roundTrip = 600 * time.Millisecond
		}
		v.Peers.NoteRoundTrip(roundTrip, false)
	}
	require.Less(t, v.Peers.GetAnswerTimeout(), 200*time.Millisecond)
}

// A late acknowledgement shows a slow link only beside a prompt one. Alone, it may be the first sign of load.
func TestOneSlowLinkIsAvoidedAndLengthensNoAckTimeout(t *testing.T) {
	for _, hasPromptPeer := range []bool{true, false} {
		v := parttest.NewWithID(t, 30, 1)
		peers := slices.DeleteFunc([]chain.ValidatorID{4, 7, 10}, func(id chain.ValidatorID) bool { return id == v.Peers.GetID(v.Peers.GetRoles().Proposers[0]) })
		promptPeer, slowPeer, sentAt, timeout := peers[0], peers[1], v.Now, v.Peers.GetAckTimeout(true)
		if v.Now += 5 * time.Millisecond; hasPromptPeer {
			v.Peers.NotePeerAck(promptPeer, sentAt)
		}
		v.Now += 300 * time.Millisecond
		v.Peers.NotePeerAck(slowPeer, sentAt)
		require.Equal(t, hasPromptPeer, v.Peers.GetAckTimeout(true) == timeout)
		v.Now += v.Timing.SlowLinkPenalty / 2
		require.Equal(t, hasPromptPeer, !v.Peers.IsResponsive(slowPeer))
		v.Now += v.Timing.SlowLinkPenalty / 2
		require.True(t, v.Peers.IsResponsive(slowPeer))
	}
}

func TestLateAckOfTheProposerLengthensTheTimeout(t *testing.T) {
	v := parttest.NewInSites(t, 30, 1, 0)
	roles, sentAt, timeout := v.Peers.GetRoles(), v.Now, v.Peers.GetAckTimeout(true)
	v.Peers.NotePeerAck(v.Peers.GetID(roles.Backups[0]), sentAt)
	v.Now += 300 * time.Millisecond
	v.Peers.NotePeerAck(v.Peers.GetID(roles.Proposers[0]), sentAt)
	require.Greater(t, v.Peers.GetAckTimeout(true), timeout)
	require.True(t, v.Peers.IsResponsive(v.Peers.GetID(roles.Proposers[0])))
}
