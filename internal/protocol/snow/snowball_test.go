package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestChildThatArrivesAfterALongPartitionIsPreferredInFourRounds(t *testing.T) {
	own, better := chain.Hash{1}, chain.Hash{2}
	var s snowball
	s.addChild(own, 1)
	for range 1000 {
		s.tallyMajority([]PollResponse{{Preferred: own}})
	}
	s.addChild(better, 0)
	for range maxLead + 1 {
		s.tallyMajority([]PollResponse{{Preferred: own}, {Preferred: better}})
	}
	if s.preferred != better {
		t.Errorf("the children are %+v, expected the better-ranked one to be preferred after an even split", s.children)
	}
}

// Validators with cut links can each see an even split for good, and only their votes end that.
func TestFirstVoteOfARaceFollowsOneRoundEvenIfThatIsEven(t *testing.T) {
	better, worse := chain.Hash{1}, chain.Hash{2}
	decision := NewDecision(&chain.Parameters{Proposers: 2}, chain.Rules2)
	decision.AddChild(worse, 2, false)
	decision.AddChild(better, 1, false)
	vote, _ := decision.Advance()
	require.Zero(t, vote)
	decision.TallyPreferences(2, []PollResponse{{Preferred: better}, {Preferred: worse}}, true)
	vote, _ = decision.Advance()
	require.Equal(t, Choice{1, better}, vote)
}
