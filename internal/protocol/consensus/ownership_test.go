package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

func TestOnlyTheNamedProcessOwnsAChild(t *testing.T) {
	for name, test := range map[string]struct {
		proposer chain.ValidatorID
		process  uint64
		isOwned  bool
	}{
		"the named process":   {2, 7, true},
		"its next process":    {2, 8, false},
		"another validator's": {3, 7, false},
	} {
		for _, isRestarted := range []bool{false, true} {
			v := parttest.New(t, 6)
			parent := v.BuildBlock(v.Chain.GetRoot(), chain.Header{Successor: 2, SuccessorProcess: 7})
			require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{parent}))
			if v.SyncLog(); isRestarted { // The parent is now the block of a snapshot.
				v.Chain = consensus.New(v.Context, v.Chain.GetState())
				v.Chain.SetRootHeader(&parent.Header)
			}
			child := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Flags: chain.FlagOwned, Proposer: test.proposer, Process: test.process}))
			v.SyncLog()
			voteState := v.Chain.BuildBranch(2, nil).VoteStates[0]
			expectedVote, expectedLock := snow.Choice{Ballot: 1, Child: child.ID}, snow.Choice{}
			if test.isOwned {
				expectedVote.Ballot, expectedLock.Child = 0, child.ID
			}
			require.Equal(t, []snow.Choice{expectedVote, expectedLock}, []snow.Choice{voteState.Vote, voteState.Lock}, "%s, restarted: %t", name, isRestarted)
		}
	}
}
