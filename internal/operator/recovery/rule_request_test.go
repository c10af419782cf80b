package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestEpochActivatesNoRuleVersionThatItsReleaseLacks(t *testing.T) {
	n := newTestNetwork(t, 0)
	state, canary := n.states[0].Clone(), n.genesis.Validators[0]
	unknownRules := state.GetHighestRules() + 1
	block, _ := state.Build(nil, chain.Header{Proposer: canary.ID}, []chain.RosterChange{
		{Kind: chain.Announce, Validator: canary, Rules: unknownRules}, {Kind: chain.Activate, Validator: canary, Rules: unknownRules},
	}, nil)
	executed, err := state.Apply(block)
	require.NoError(t, err)
	require.Equal(t, unknownRules, state.Schedule.Requested)
	n.blocks, n.states = append(n.blocks, executed), append(n.states, state)
	n.runNode(0, 1)

	require.True(t, n.recoverChain(false).StartsEpoch)
	recovered, _ := n.restoreNode("n0")
	require.NoError(t, recovered.CheckNextRules())
}
