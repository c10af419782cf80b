package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

// observeLocks reports a lock on node from each of the first count slots.
func observeLocks(v *parttest.Validator, node *consensus.Node, count int) {
	lock := snow.Choice{Child: node.ID}
	for slot := range roster.Slot(count) {
		v.Chain.Observe(slot, &message.Branch{FromHeight: node.Height, Parent: node.Block.Parent, VoteStates: []snow.VoteState{{Preferred: node.ID, Lock: lock}}})
	}
	v.Chain.Advance(v)
}

func TestAcceptanceIsLoggedAtOnceOnlyIfSomebodyWaits(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		v := parttest.New(t, 5)
		node := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		if v.SyncLog(); isUrgent {
			v.Chain.MarkUrgent(1)
		}
		observeLocks(v, node, 3)
		require.Zero(t, v.Chain.GetRoot().Height, "three of five are no quorum")
		observeLocks(v, node, 4)
		require.Same(t, node, v.Chain.GetRoot())
		v.Chain.FlushLog(time.Second)
		require.Equal(t, isUrgent, len(v.Output.Records) > 0)
		v.Now += time.Second
		v.Chain.FlushLog(time.Second)
		require.Len(t, v.Output.Records, 1)
		require.Zero(t, v.Chain.GetState().Height, "the acceptance is not synced")
		require.Len(t, v.SyncLog().Executed, 1)
	}
}

func TestInvalidBlocksTakeNoRoomAndSpoilTheirChildren(t *testing.T) {
	v := parttest.New(t, 5)
	root := v.Chain.GetRoot()
	var invalid *chain.Block
	for position := range uint32(2 * consensus.MaxUndecidedBlocks) {
		invalid = v.BuildBlock(root, chain.Header{Position: position}, chain.Transfer{})
		require.NotNil(t, v.Chain.HoldBlock(invalid, false))
		v.Chain.ConfirmVerified(invalid.ID, false)
	}
	require.False(t, v.AttachBlock(chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 2, Parent: invalid.ID}, nil, nil)).IsAttached())
	require.Empty(t, v.Chain.ListUndecided())
	require.Empty(t, v.SyncLog().Records)
	require.True(t, v.AttachBlock(v.BuildBlock(root, chain.Header{})).IsAttached())
}

func TestDecisionAbandonsTheRivalBranch(t *testing.T) {
	v := parttest.New(t, 5)
	loser := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Position: 1}))
	v.AttachBlock(v.BuildBlock(loser, chain.Header{}))
	winner := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Position: 2}))
	observeLocks(v, winner, 4)
	require.Same(t, winner, v.Chain.GetTip())
	require.Empty(t, v.Chain.ListUndecided())
	require.True(t, v.Chain.TakeChanges().IsReorganized)
	require.EqualValues(t, 2, v.Counters.AbandonedBlocks)
}

// A quorum's rejections are all that frees a validator from its ballot-0 lock on an invalid block.
func TestOwnedBlockRejectedBeforeItsParentArrivesIsReported(t *testing.T) {
	builder, v := parttest.New(t, 6), parttest.New(t, 6)
	parent := builder.AttachBlock(builder.BuildBlock(builder.Chain.GetRoot(), chain.Header{}))
	owned := builder.BuildBlock(parent, chain.Header{Flags: chain.FlagOwned}, chain.Transfer{})
	v.Chain.HoldBlock(owned, false)
	v.Chain.ConfirmVerified(owned.ID, false)
	v.AttachBlock(parent.Block)
	voteStates := v.Chain.BuildBranch(2, nil).VoteStates
	require.Len(t, voteStates, 1)
	require.Equal(t, owned.ID, voteStates[0].Rejected.Child)
}

// After a rollback of most validators, their reports could void a valid block that a quorum has locked.
func TestReleaseThatIsTooOldReportsNoRejection(t *testing.T) {
	v := parttest.New(t, 6)
	parent := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	owned := v.BuildBlock(parent, chain.Header{Flags: chain.FlagOwned})
	v.Chain.GetState().SetRuleTable(ledger.RuleTable{chain.Rules1: {}})
	require.False(t, v.AttachBlock(owned).IsAttached())
	require.Empty(t, v.Chain.BuildBranch(2, nil).VoteStates)
}
