package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// evictLastPeer removes the network's last peer. Only p executes the eviction, at height.
func (p *testPeer) evictLastPeer(height uint64) {
	peers := p.network.peers
	p.network.peers = peers[:len(peers)-1]
	p.applyBlock(height, chain.RosterChange{Kind: chain.Evict, Validator: peers[len(peers)-1].Validator})
}

func TestBlocksAreNotLostWhileAnEvictedNodeMayHoldThem(t *testing.T) {
	for name, resolveEviction := range map[string]func(witness, evicted *testPeer){
		"given up": func(witness, evicted *testPeer) { witness.archives.ApplyOperatorNames(nil, []string{evicted.Name}) },
		"drained": func(witness, evicted *testPeer) {
			witness.applyBlock(19, chain.RosterChange{Kind: chain.Leave, Validator: evicted.Validator})
		},
		"answers": func(witness, evicted *testPeer) { witness.network.peers = append(witness.network.peers, evicted) },
	} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newTestChain(19, 0)
			archive := network.addArchive(c, interval.Range{First: 1, Last: 2}, interval.Range{First: 15, Last: 19})
			witness, evicted := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
			witness.registerPeers()
			witness.evictLastPeer(12)
			require.NoError(t, witness.archives.Refresh(witness.Peer, nil, time.Now()))
			var err error
			witness.archives, err = OpenArchiveRegistry(witness.archives.path)
			require.NoError(t, err)

			archive.applyBlock(19)
			backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
			require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
			require.Empty(t, backfiller.ListLostRanges())
			require.Equal(t, []string{evicted.Name}, backfiller.ListAwaitedNodes())

			resolveEviction(witness, evicted)
			require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
			require.Equal(t, []interval.Range{{First: 3, Last: 14}}, backfiller.ListLostRanges())
			require.Empty(t, backfiller.ListAwaitedNodes())
		})
	}
}

func TestEvictionsAreDroppedOnceAnArchiveHasTheOlderBlocks(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive, witness := network.addArchive(c, interval.Range{First: 1, Last: 15}), network.addPeer(c, 15, 19)
	later, _ := network.addPeer(c, 15, 19), network.addPeer(c, 1, 10)
	witness.registerPeers()
	witness.evictLastPeer(12)
	witness.evictLastPeer(19)
	archive.applyBlock(15)
	require.NoError(t, NewBackfiller(archive.client, archive.storage.History, 1<<30).FillGaps(t.Context(), testParameters.Depth, true))
	witness.expectArchivesAfterSurvey(archive, archive.Name)
	require.Equal(t, []string{later.Name}, witness.client.listSilentEvicted(1, nil))
}
