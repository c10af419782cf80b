package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// A racer whose blocks always arrive last would otherwise never get its site's transfers accepted.
func TestStarvedRacersLateBlockIsPreferredUntilTheFirstVote(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Proposers = 3
	early, starved := chain.Hash{1}, chain.Hash{2}
	for hasVoted, expected := range map[bool]chain.Hash{false: starved, true: early} {
		decision := NewDecision(&parameters, chain.Rules2)
		if hasVoted {
			decision.RestoreVote(Choice{1, early})
		}
		decision.AddChild(early, StarvedPosition+1, false)
		decision.AddChild(starved, StarvedPosition, false)
		require.Equal(t, expected, decision.GetPreference(), "voted: %t", hasVoted)
	}
}
