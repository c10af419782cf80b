package node

import (
	"testing"

	"rowena.example/snownet/internal/platform/knownissue"
)

// The outcome below the overdraft is right, but its proof needs balances that no node can compute any more.
func TestOutcomeOfRelease1BelowAWrongOneIsServedWithoutAnArchive(t *testing.T) {
	const overdraftHeight = 8
	network := newTestNetwork(t, 1)
	node, c := network.nodes[0], buildVersion1Chain(network, overdraftHeight)
	c.storeChain(node, 3)
	network.startNodes(node)
	c.expectAnswers(node, overdraftHeight+1)
	_, err := node.node.FindNonceUse(t.Context(), c.blocks[overdraftHeight-1].Transfers[0].NonceKey())
	knownissue.ExpectFailure(t, "unprovable-release-1-outcomes", err)
}
