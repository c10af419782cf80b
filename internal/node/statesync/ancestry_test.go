package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// buildForkedChain returns a chain in the epoch of c whose transfers have the same nonces and another amount.
func buildForkedChain(c *testChain) *testChain {
	forked := &testChain{blocks: c.blocks[:1:1]}
	for _, original := range c.blocks[1:] {
		header := original.Header
		header.Parent = forked.blocks[header.Height-1].ID
		block := chain.NewBlock(header, nil, []chain.Transfer{{Payment: chain.Payment{Nonce: header.Height, Amount: 9}}})
		forked.blocks = append(forked.blocks, chain.ExecutedBlock{Block: block, Outcomes: original.Outcomes})
	}
	return forked
}

func TestLookupsIgnoreAPeerOnAForkOfTheSameEpoch(t *testing.T) {
	const expectedError = "which are not discarded"
	for name, forkedHeight := range map[string]uint64{"at the same height": 19, "without a shared height": 10} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c, key := newTestChain(19, 0), chain.NonceKey{Nonce: 3}
				node := network.addPeer(c, 15, 19)
				network.addArchive(buildForkedChain(c), interval.Range{First: 1, Last: forkedHeight})
				report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), key)
				require.Nil(t, report.Use)
				require.ErrorContains(t, err, "is on another chain")
				_, err = NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
				require.ErrorContains(t, err, expectedError)
				_, _, err = NewRemoteHistory(node.client).ReadHeader(t.Context(), 3)
				require.ErrorContains(t, err, expectedError)

				network.addPeer(c, 1, 19)
				node.client.lookupSample.Store(nil)
				report, err = node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), key)
				require.NoError(t, err)
				require.Equal(t, c.blocks[3].Transfers[0].Payment, report.Use.Payment)
				block, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
				require.NoError(t, err)
				require.Equal(t, c.blocks[3].ID, block.ID)
			})
		})
	}
}

func TestPrunedNodeChecksAncestryByAPeersIDList(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(50, 0)
	node, forked := network.addPeer(c, 45, 50), buildForkedChain(c)
	network.addPeer(forked, 1, 50)
	verdict, err := node.newClient().CheckAncestry(t.Context(), 3, forked.blocks[3].ID)
	require.ErrorIs(t, err, errUnproven)
	require.Equal(t, ancestry.Unknown, verdict)

	network.addPeer(c, 1, 50)
	for expected, id := range map[ancestry.Verdict]chain.Hash{ancestry.Ancestor: c.blocks[3].ID, ancestry.Fork: forked.blocks[3].ID} {
		verdict, err := node.client.CheckAncestry(t.Context(), 3, id)
		require.NoError(t, err)
		require.Equal(t, expected, verdict)
	}
}

// The peer stands for a faulty release, since a correct one withholds those blocks.
func TestEqualHeadsDoNotProveAPeersOlderBlocks(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(50, 0)
	node, mixed := network.addPeer(c, 45, 50), network.addPeer(c, 30, 50)
	storetest.AppendBlocks(t, mixed.storage, buildForkedChain(c).blocks[1:25])
	report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(44), chain.NonceKey{Nonce: 3})
	require.ErrorIs(t, err, errUnverifiedReport)
	require.Nil(t, report.Use)
	_, err = NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
	require.Error(t, err)
	require.Error(t, NewBackfiller(node.client, node.storage.History, 1<<30).FillGaps(t.Context(), true))
	storetest.RequireRanges(t, node.storage.History, interval.Range{First: 30, Last: 50})
}

func TestStartingNodeOffersNoBlockBeforeItsProof(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(10, 0)
	node, starting := network.addPeer(c, 10, 10), network.addPeer(c, 1, 0)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(unproven *store.Store) {
		storetest.AppendBlocks(t, unproven, c.blocks[1:])
		ServeChain(starting, unproven, func() error { return nil }, starting.getCoverage, runUnlimited)
		_, err := node.client.fetchBlocks(t.Context(), starting.ID, rangeRequest{From: 1, To: 1})
		require.ErrorIs(t, err, errNoAccumulator)
	})
}

func TestNodeOnAnUnknownForkTakesASnapshotAndWithholdsItsTail(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(70, 0)
	header := c.blocks[25].Header
	header.Position++
	forked := &testChain{blocks: append(c.blocks[:25:25], chain.ExecutedBlock{Block: chain.NewBlock(header, nil, c.blocks[25].Transfers), Outcomes: c.blocks[25].Outcomes})}
	network.addPeer(c, 55, 70, 60)
	node := network.addPeer(forked, 1, 25)
	node.expectStep(c, StoredSnapshot, 60)
	node.loadState(c, 60)
	collector, stored := NewListCollector(node.client), node.storage.History
	require.Error(t, collector.CollectLists(t.Context()))
	storetest.RequireRanges(t, stored, interval.Range{First: 1, Last: 20})
	require.Equal(t, []interval.Range{{First: 21, Last: 25}}, stored.ListWithheldRanges())

	network.addPeer(c, 1, 70)
	require.NoError(t, collector.CollectLists(t.Context()))
	storetest.RequireRanges(t, stored, interval.Range{First: 1, Last: 24})
	require.Empty(t, stored.ListWithheldRanges())
}

func TestWrongListOfABaseSpanRefutesNoPosition(t *testing.T) {
	network := newTestNetwork(t)
	c, _ := buildUpgradedChain(t)
	node, faulty := network.addPeer(c, 21, 30), network.addPeer(c, 1, 30).storage.History
	wrongIDs := slices.Repeat(ancestry.IDList{{9}}, 15)
	network.recordSpans(&chain.SpanRecord{BaseID: c.blocks[15].ID, FirstHeight: 1, Hashes: []chain.Hash{wrongIDs.ComputeHash()}})
	require.NoError(t, faulty.StoreIDList(faulty.GetAccumulator().GetSpan(1), wrongIDs))
	verdict, err := node.client.CheckAncestry(t.Context(), 3, c.blocks[3].ID)
	require.Error(t, err)
	require.Equal(t, ancestry.Unknown, verdict)
}

func TestDescentBelowWrongSpanHashesKeepsItsProgress(t *testing.T) {
	const baseHeight = 2*descentStepSize + 100
	network, c := newTestNetwork(t), &testChain{blocks: []chain.ExecutedBlock{{Block: &chain.Block{ID: chain.Hash{1}}}}}
	for height := uint64(1); height <= baseHeight+5; height++ {
		header := chain.Header{Rules: chain.Rules2, Height: height, Parent: c.blocks[height-1].ID, OutcomesHash: chain.HashOutcomes(nil)}
		if height > baseHeight {
			header.Format = chain.Format1
		}
		c.blocks = append(c.blocks, chain.ExecutedBlock{Block: chain.NewBlock(header, nil, nil)})
	}
	node := network.addPeer(c, baseHeight+1, baseHeight+5)
	network.addPeer(c, 1, baseHeight+5)
	network.recordSpans(&chain.SpanRecord{BaseID: c.blocks[baseHeight].ID, FirstHeight: 1, Hashes: []chain.Hash{{1}, {2}, {3}}})
	spanLength := ancestry.GetSpanLength(testParameters)
	for _, test := range []struct{ height, expectedCallCount uint64 }{{spanLength + 1, 3}, {1, 4}} {
		verdict, err := node.client.CheckAncestry(t.Context(), test.height, c.blocks[test.height].ID)
		require.NoError(t, err)
		require.Equal(t, ancestry.Ancestor, verdict)
		require.EqualValues(t, test.expectedCallCount, network.callCounts[methodHeaders])
	}
}

func TestHandOverWaitsForWithheldBlocks(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(50, 0)
	archive := network.addArchive(c, interval.Range{First: 1, Last: 7}, interval.Range{First: 10, Last: 50})
	network.addArchive(c, interval.Range{First: 10, Last: 50})
	archive.registerPeers()
	archive.loadState(c, 50)
	require.NoError(t, archive.storage.History.Sync())
	step, err := archive.pruner.HandOver(t.Context(), 50)
	require.NoError(t, err)
	require.Equal(t, []interval.Range{{First: 1, Last: 7}}, archive.storage.History.ListWithheldRanges())
	require.Equal(t, []interval.Range{{First: 1, Last: 7}}, step.Pending)
}
