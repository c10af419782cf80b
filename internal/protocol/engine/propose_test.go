package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// A rival of a locked child can never be preferred, so the tip would stay, and every change of the
// pool would yield one more block for all validators to relay, verify and store.
func TestNoProposalWhileTheLockedChildIsMissing(t *testing.T) {
	for input, expectsProposal := range map[string]bool{"p1 p2: prefer=A vote=0:A lock=0:A highest=0:A": false, "": true} {
		s := newScript(t)
		for nonce := range uint64(50) {
			require.NoError(t, s.engine.Submit(s.now, chain.Transfer{Payment: chain.Payment{Nonce: nonce}}, 0))
			s.passTime(100*time.Millisecond, input)
		}
		require.Equal(t, expectsProposal, s.proposalCount > 0, "the peers answer %q", input)
	}
}

// Snowball would never run if a racer could own its block.
func TestRacingBlockIsNotOwned(t *testing.T) {
	s := newRacingScript(t, 3)
	s.usesRules2 = true
	base := s.defineBlock("base", blockSpec{parent: "genesis", header: chain.Header{Successor: s.self.ID, SuccessorProcess: s.processes["current"]}})
	require.NoError(t, s.engine.ImportAccepted(s.now, []*chain.Block{base}))
	s.passTime(3*time.Second, "")
	require.Contains(t, s.transcript.String(), "propose own1 parent=base owned=false")
}

func TestBlockTimeFollowsACorrectedWallClock(t *testing.T) {
	s, correctTime := newScript(t), time.UnixMilli(1_800_000_000_000)
	s.wallClock = correctTime.Add(time.Hour)
	s.restart("")
	s.wallClock = correctTime
	s.passTime(5*time.Second, "")
	require.NotEmpty(t, s.synced)
	require.Equal(t, correctTime.UnixMilli(), s.synced[0].Block.TimeMs)
}
