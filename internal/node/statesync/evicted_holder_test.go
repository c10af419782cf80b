package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestHistoryIsNotPrunedWhileAnEvictedNodeHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, newNode, holder := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 1, 17)
	node.registerPeers()
	handlers := holder.handlers
	holder.handlers = nil
	node.expectAbsence("does not answer")

	node.evictLastPeer(18)
	node.expectAbsence("the evicted node " + holder.Name)
	newNode.expectAbsence("the evicted node " + holder.Name) // It has not executed the eviction.

	network.peers, holder.handlers = append(network.peers, holder), handlers
	node.applyBlock(19, chain.RosterChange{Kind: chain.Join, Validator: holder.Validator})
	report, err := NewClient(node, node.archives).FindNonceUse(t.Context(), 0, 14, chain.NonceKey{Nonce: 3})
	require.NoError(t, err)
	require.NotNil(t, report.Use)
}

func TestHistoryIsPrunedOnceAnEvictionIsRetired(t *testing.T) {
	for name, retireEviction := range map[string]func(node, evicted *testPeer){
		"retired_archives": func(node, evicted *testPeer) { node.archives.ApplyOperatorNames(nil, []string{evicted.Name}) },
		"drain":            func(node, evicted *testPeer) { node.archives.RetireAtPosition(evicted.Name, 0, 19) },
		"join": func(node, evicted *testPeer) {
			node.network.peers = append(node.network.peers, evicted)
			node.applyBlock(19, chain.RosterChange{Kind: chain.Join, Validator: evicted.Validator})
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newTestChain(19, 0)
			node, _, evicted := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
			node.registerPeers()
			node.evictLastPeer(12)
			node.expectAbsence("the evicted node " + evicted.Name)
			_, err := NewRemoteHistory(NewClient(node, node.archives)).ReadBlock(t.Context(), 0, 13)
			require.ErrorIs(t, err, ErrGone, "height 13 is above the eviction")

			retireEviction(node, evicted)
			node.expectAbsence("")
		})
	}
}
