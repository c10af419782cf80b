package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// Another validator may have accepted the undecided block already, so nothing that follows it can void its request.
func TestRequestInAnUndecidedBlockPrecedesItsWithdrawal(t *testing.T) {
	r := newRollout(t, 3)
	r.acceptBlock(r.listAnnouncements(r.upgraded, r.validators)...)
	withdrawal := chain.RosterChange{Kind: chain.Activate, RequestHeight: r.upgraded.Height, Validator: r.validators[0], Rules: chain.Rules2}
	r.acceptBlock(r.listRequest(nextRules)...)
	r.acceptBlock(withdrawal)
	require.Equal(t, nextRules, r.upgraded.Schedule.InForce)
	require.False(t, r.upgraded.IsEffective(withdrawal), "a node stops repeating the withdrawal")
}
