package statesync

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
	"rowena.example/snownet/internal/storage/snapshot"
)

const (
	prunedChainHeight = 150
	// The archive node of a pruneFixture has archivedHeight and lacks unarchivedHeight. Both are expired.
	archivedHeight, unarchivedHeight = 1, 70
)

// pruneFixture is a network whose nodes hold the whole chain, and whose archive node has its first 50 blocks.
type pruneFixture struct {
	*testNetwork
	chain   *testChain
	archive *testPeer
	nodes   []*testPeer
}

func newPruneFixture(network *testNetwork, nodeCount int) pruneFixture {
	network.retentionBytes = 64 << 10
	f := pruneFixture{testNetwork: network, chain: newTestChain(prunedChainHeight, 0)}
	f.archive = network.addArchive(f.chain, interval.Range{First: 1, Last: 50})
	for range nodeCount {
		node := network.addPeer(f.chain, 1, prunedChainHeight)
		node.storage.SetSchedule(testParameters)
		require.NoError(f.t, node.storage.SaveSnapshot(snapshot.NewManifest(140, f.chain.blocks[140].ID, []byte{1}), []byte{1}))
		f.nodes = append(f.nodes, node)
	}
	for _, peer := range network.peers {
		peer.registerPeers()
	}
	return f
}

// runRounds lets all nodes run their rounds at the same time, several times over.
func (f pruneFixture) runRounds(lowDisks ...*testPeer) {
	for _, node := range lowDisks {
		node.pruner.state.Store(&PrunerState{IsDiskLow: true})
	}
	for range 4 {
		var group sync.WaitGroup
		for _, node := range f.nodes {
			group.Go(func() { assert.NoError(f.t, node.pruner.RunRound(f.t.Context(), slices.Contains(lowDisks, node))) })
		}
		group.Wait()
	}
}

func (f pruneFixture) listHolders(height uint64) []*testPeer {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(node *testPeer) bool { return !node.storage.History.HoldsHeight(height) })
}

func (f pruneFixture) expectCopyCount(height uint64, expected int) {
	f.t.Helper()
	if count := len(f.listHolders(height)); count != expected {
		f.t.Fatalf("%d nodes hold height %d, expected %d", count, height, expected)
	}
}

func (f pruneFixture) expectOutOfSpace(expected bool) {
	f.t.Helper()
	for _, node := range f.nodes {
		require.Equal(f.t, expected, node.pruner.IsOutOfSpace(), node.Name)
	}
}

func TestFewNodesKeepWhatAnAbsentArchiveLacks(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 60)
		handlers := f.archive.handlers
		f.archive.handlers = nil
		f.runRounds()
		f.expectCopyCount(archivedHeight, retention.TargetCopyCount)
		f.expectCopyCount(unarchivedHeight, retention.TargetCopyCount)
		f.expectOutOfSpace(false)

		f.archive.handlers = handlers
		f.runRounds()
		f.expectCopyCount(archivedHeight, 0)
		f.expectCopyCount(unarchivedHeight, retention.TargetCopyCount)

		history := f.archive.storage.History
		require.NoError(t, history.Append(f.chain.blocks[prunedChainHeight]))
		require.NoError(t, NewBackfiller(f.archive.client, history, 1<<30).FillGaps(t.Context(), true))
		require.Equal(t, []interval.Range{{First: 1, Last: prunedChainHeight}}, history.ListRanges())
		f.runRounds()
		f.expectCopyCount(unarchivedHeight, 0)
	})
}

func TestLeavingNodesCountAsNoCopy(t *testing.T) {
	runOnFakeClock(t, func(_ *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 6)
		for _, peer := range f.peers {
			peer.isLeaving = true
		}
		f.runRounds()
		f.expectCopyCount(archivedHeight, len(f.nodes))
	})
}

func TestNetworkWithoutArchivePrunesEverythingExpired(t *testing.T) {
	runOnFakeClock(t, func(_ *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 4)
		f.archive.handlers = nil
		network.applyChanges(chain.RosterChange{Kind: chain.DisableArchives, Validator: f.archive.Validator})
		f.runRounds(f.nodes...)
		f.expectCopyCount(unarchivedHeight, 0)
		require.True(f.t, network.view.Archives.IsDiscarded(interval.Range{First: 1, Last: unarchivedHeight}))
		f.expectOutOfSpace(false)
	})
}

func TestTransfersAreRefusedOnlyOnceNoRoomIsLeft(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 8)
		f.archive.handlers = nil
		f.runRounds(f.nodes[retention.MinCopyCount-1:]...)
		f.expectCopyCount(unarchivedHeight, len(f.nodes))
		f.expectOutOfSpace(true)

		for range 2 {
			for index, node := range f.nodes {
				require.NoError(t, node.pruner.RunRound(t.Context(), index >= retention.MinCopyCount))
			}
		}
		require.True(t, slices.Equal(f.nodes[:retention.MinCopyCount], f.listHolders(unarchivedHeight)), "only the nodes with room keep the block")
		f.expectOutOfSpace(false)
	})
}

func TestArchiveBackfillsFromTheTopOfAPeersRange(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	holder, archive := network.addPeer(c, 1, 6), network.addArchive(c, interval.Range{First: 15, Last: 19})
	require.NoError(t, holder.storage.History.Append(c.blocks[19]))
	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), true), errNoPeers)
	require.Equal(t, []interval.Range{{First: 1, Last: 6}, {First: 15, Last: 19}}, archive.storage.History.ListRanges())
	require.Equal(t, []interval.Range{{First: 7, Last: 14}}, backfiller.ListLostRanges())
}

func TestArchiveFindsAHolderOutsideItsSample(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive := network.addArchive(c, interval.Range{First: 15, Last: 19})
	for range 3 * holderBatchSize {
		network.addPeer(c, 15, 19)
	}
	network.addPeer(c, 1, 19) // A sample is drawn from the first half of the address book.
	require.NoError(t, NewBackfiller(archive.client, archive.storage.History, 1<<30).FillGaps(t.Context(), true))
	require.Equal(t, []interval.Range{{First: 1, Last: 19}}, archive.storage.History.ListRanges())
}
