package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestLeadingVoteIsFollowedOnlyUntilALaterBallot(t *testing.T) {
	const quorumSize = 7
	leader, rival := chain.Hash{1}, chain.Hash{2}
	for ballot, expected := range map[uint32]chain.Hash{1: leader, 2: rival} {
		d := NewDecision(&chain.Parameters{}, chain.Rules2)
		d.RestoreVote(Choice{ballot, rival})
		d.AddChild(leader, 0, false)
		d.AddChild(rival, 1, false)
		d.Observe(0, &VoteState{Vote: Choice{1, leader}, Voters: newSet(listSlots(0, quorumSize-1))})
		d.WeighEvidence(quorumSize, true)
		require.Equal(t, expected, d.GetPreference(), "own vote in ballot %d", ballot)
	}
}
