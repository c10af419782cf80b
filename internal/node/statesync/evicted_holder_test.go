package statesync

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestHistoryIsNotPrunedWhileAnEvictedNodeHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, _, holder := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 1, 17)
	node.registerPeers()
	handlers := holder.handlers
	holder.handlers = nil
	node.expectAbsence("does not answer")

	node.evictLastPeer(18)
	client, key := NewClient(node, node.archives), chain.NonceKey{Nonce: 3}
	var lookupViolation, blockViolation error
	if report, err := client.FindNonceUse(t.Context(), 0, 14, key); err == nil && report.Use == nil {
		lookupViolation = fmt.Errorf("nonce 3 counts as pruned, although %s holds its block", holder.Name)
	}
	if _, err := NewRemoteHistory(client).ReadBlock(t.Context(), 0, 3); errors.Is(err, ErrGone) {
		blockViolation = fmt.Errorf("height 3 counts as pruned, although %s holds it", holder.Name)
	}
	knownissue.ExpectFailure(t, "pruned-despite-evicted-holder", lookupViolation)
	knownissue.ExpectFailure(t, "pruned-despite-evicted-holder", blockViolation)

	network.peers, holder.handlers = append(network.peers, holder), handlers
	node.applyBlock(19, chain.RosterChange{Kind: chain.Join, Validator: holder.Validator})
	report, err := NewClient(node, node.archives).FindNonceUse(t.Context(), 0, 14, key)
	require.NoError(t, err)
	require.NotNil(t, report.Use)
}
