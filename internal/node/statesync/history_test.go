package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/platform/interval"
)

// addArchive adds an archive node that holds ranges of c.
func (n *testNetwork) addArchive(c *testChain, ranges ...interval.Range) *testPeer {
	archive := n.addPeer(c, 1, 0)
	archive.Archive = true
	archive.storage.History.SetArchive(true)
	for _, heights := range ranges {
		for _, block := range c.blocks[heights.First : heights.Last+1] {
			require.NoError(n.t, archive.storage.History.Append(block))
		}
	}
	return archive
}

func (n *testNetwork) buildRoster() *roster.Roster {
	var validators []chain.Validator
	for _, peer := range n.peers {
		validators = append(validators, peer.Validator)
	}
	return roster.New(testParameters.Depth, validators, 1)
}

// registerPeers makes all peers members, and lets p register the archive nodes among them.
func (p *testPeer) registerPeers() {
	p.archives.ApplyBlocks(nil, p.network.buildRoster())
	require.NoError(p.network.t, p.archives.Refresh(p.Peer, p.ListPeers(), time.Now()))
}

// expectAbsence checks that look-ups of block 3 and of its transfer fail with doubt, or say "gone" if doubt is "".
func (p *testPeer) expectAbsence(doubt string) {
	t := p.network.t
	t.Helper()
	client := NewClient(p, p.archives)
	report, lookupErr := client.FindNonceUse(t.Context(), 0, interval.All.Last, chain.NonceKey{Nonce: 3})
	require.Nil(t, report.Use)
	_, blockErr := NewRemoteHistory(client).ReadBlock(t.Context(), 0, 3)
	if doubt == "" {
		require.NoError(t, lookupErr)
		require.ErrorIs(t, blockErr, ErrGone)
	} else {
		require.ErrorContains(t, lookupErr, doubt)
		require.ErrorContains(t, blockErr, doubt)
	}
}

func TestHistoryIsGoneOnlyIfEveryPossibleHolderSaysSo(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, other, newNode := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	archive := network.addArchive(c, interval.Range{First: 10, Last: 19})
	node.registerPeers()
	node.expectAbsence("")

	archive.isBackfilling = true
	node.expectAbsence("still backfilling")
	archive.isBackfilling = false

	handlers := other.handlers
	other.handlers = nil
	node.expectAbsence("does not answer")
	other.handlers = handlers

	network.peers = network.peers[:3] // The archive node has been down for so long that no address book lists it.
	node.expectAbsence("the archive node n4 does not answer")
	newNode.expectAbsence("the archive node n4 does not answer")

	leave := chain.NewBlock(chain.Header{Rules: chain.Rules2}, []chain.RosterChange{{Kind: chain.Leave, Validator: archive.Validator}}, nil)
	node.archives.ApplyBlocks([]chain.ExecutedBlock{{Block: leave}}, network.buildRoster())
	node.expectAbsence("")
}

func TestSequentialRemoteReadsShareCalls(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 1, Last: 19})
	history := NewRemoteHistory(network.addPeer(c, 15, 19).client)
	for _, expected := range c.blocks[1:15] {
		block, err := history.ReadBlock(t.Context(), 0, expected.Height)
		require.NoError(t, err)
		_, id, err := history.ReadHeader(t.Context(), 0, expected.Height)
		require.NoError(t, err)
		require.Equal(t, []chain.Hash{expected.ID, expected.ID}, []chain.Hash{block.ID, id})
	}
	require.Equal(t, []int{2, 2}, []int{network.callCounts[methodBlocks], network.callCounts[methodHeaders]})
	_, err := NewRemoteHistory(history.client).ReadBlock(t.Context(), 1, 3)
	require.ErrorContains(t, err, "peers are in epoch 0")
}

func TestBackfillReportsALostBlockAndContinuesBelowIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	expectedRanges := []interval.Range{{First: 1, Last: 6}, {First: 8, Last: 19}}
	source, node := network.addArchive(c, expectedRanges...), network.addArchive(c, interval.Range{First: 15, Last: 19})
	node.registerPeers()
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	fillGaps := func() error { return backfiller.FillGaps(t.Context(), testParameters.Depth, true) }

	handlers := source.handlers
	source.handlers = nil
	require.ErrorIs(t, fillGaps(), errNoPeers)
	require.Empty(t, backfiller.ListLostRanges(), "a silent archive node may hold the blocks")
	require.True(t, backfiller.HasOpenGaps())

	source.handlers = handlers
	require.ErrorIs(t, fillGaps(), errNoPeers)
	require.Equal(t, expectedRanges, node.storage.History.ListRanges())
	require.Equal(t, []interval.Range{{First: 7, Last: 7}}, backfiller.ListLostRanges())
	require.Equal(t, []string{source.Name}, backfiller.ListLossWitnesses(backfiller.ListLostRanges()))
	require.Empty(t, backfiller.ListLossWitnesses([]interval.Range{{First: 6, Last: 7}}))
	require.False(t, backfiller.HasOpenGaps())

	network.addPeer(c, 7, 19)
	require.NoError(t, fillGaps())
	require.Empty(t, backfiller.ListLostRanges())
}

func TestDamagedBlockIsRepairedAfterBackfillHasEnded(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 1, Last: 19})
	node := network.addPeer(c, 9, 19)
	require.NoError(t, node.storage.History.Append(c.blocks[7]))
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	backfiller.storedBytes = recentHistoryBytes
	require.NoError(t, backfiller.FillGaps(t.Context(), testParameters.Depth, false))
	require.Equal(t, []interval.Range{{First: 7, Last: 19}}, node.storage.History.ListRanges())
}
