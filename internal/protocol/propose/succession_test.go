package propose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
)

// After a rollback, a proposer may find its own logged block invalid. A peer that never saw that block
// still follows it, so only a handover gives the two the same proposer.
func TestProposerThatDemotedItselfHandsOverToTheFirstInRank(t *testing.T) {
	b := newBackup(t, 2)
	b.Peers.Demote(b.Self.ID, peers.Invalid, 1)
	b.Peers.Refresh()
	b.proposer.ReceiveOffer(b.incumbent, message.Offer{Process: 7})
	successor := b.proposer.findResignation(b.Chain.GetRoot())
	require.NotNil(t, successor)
	require.Equal(t, b.incumbent, successor.from)
}

func TestOfferExpiresWhileNoBlockIsProposed(t *testing.T) {
	b := newBackup(t, 2)
	hasSuccessor := func() bool { return b.proposer.chooseSuccessor(b.Peers.GetRoles(), 1, false) != nil }
	b.proposer.ReceiveOffer(b.incumbent, message.Offer{Process: 7})
	b.Now += 2 * b.Timing.OfferLifetime
	require.True(t, hasSuccessor(), "no further offer was due")

	b.verifyBlock(0)
	require.True(t, hasSuccessor(), "the offer for the new tip may be in transit")
	b.Now += 2 * b.Timing.OfferLifetime
	require.False(t, hasSuccessor(), "the offer for the new tip is missing")

	b.proposer.ReceiveOffer(b.incumbent, message.Offer{Process: 7, TipHeight: 1})
	b.Now += 2 * b.Timing.OfferLifetime
	b.Peers.Demote(b.Self.ID, peers.Silent, 1)
	require.False(t, hasSuccessor(), "no offer has preceded the notice")
}
