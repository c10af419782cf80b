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
