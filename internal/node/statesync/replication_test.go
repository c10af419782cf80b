package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// replicationFixture is a pruneFixture after an outage of its archive node. Its nodes accept copy requests.
type replicationFixture struct {
	pruneFixture
	backfillers []*Backfiller
}

func newReplicationFixture(network *testNetwork) *replicationFixture {
	f := &replicationFixture{pruneFixture: newPruneFixture(network, 10)}
	f.archive.handlers = nil
	f.runRounds()
	f.expectCopyCount(unarchivedHeight, targetCopyCount)
	for _, node := range f.nodes {
		backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
		backfiller.ServeCopyRequests(node.pruner)
		f.backfillers = append(f.backfillers, backfiller)
	}
	return f
}

func (f *replicationFixture) copyRequestedBlocks() {
	for _, backfiller := range f.backfillers {
		require.NoError(f.t, backfiller.CopyRequestedBlocks(f.t.Context(), func() bool { return true }))
	}
}

// removeNode ends the rounds of node, and excludes it from the copy count.
func (f *replicationFixture) removeNode(node *testPeer) {
	f.nodes = slices.DeleteFunc(f.nodes, func(other *testPeer) bool { return other == node })
}

func (p *testPeer) listPendingHandOver() []interval.Range {
	pending, err := p.pruner.HandOver(p.network.t.Context(), prunedChainHeight)
	require.NoError(p.network.t, err)
	return pending
}

func TestLostCopiesAreReplaced(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newReplicationFixture(network)
		f.runRounds()
		require.Zero(t, network.callCounts[methodCopy])
		for _, holder := range f.listHolders(unarchivedHeight) {
			holder.handlers = nil
			f.removeNode(holder)
			f.runRounds()
			f.copyRequestedBlocks()
			f.runRounds()
			f.expectCopyCount(unarchivedHeight, targetCopyCount)
		}
	})
}

func TestLeavingHoldersStayUntilTheirBlocksAreCopied(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newReplicationFixture(network)
		holders := f.listHolders(unarchivedHeight)
		for _, holder := range holders {
			holder.isLeaving = true
			f.removeNode(holder)
		}
		for _, holder := range holders {
			require.NotEmpty(t, holder.listPendingHandOver())
		}
		f.copyRequestedBlocks()
		for _, holder := range holders {
			require.Empty(t, holder.listPendingHandOver())
		}
		f.expectCopyCount(unarchivedHeight, targetCopyCount)
	})
}

func TestOnlyTheLastHolderStaysIfNoMemberAcceptsCopies(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 6)
		f.runRounds()
		for index, holder := range f.listHolders(unarchivedHeight) {
			holder.isLeaving = true
			require.Equal(t, index == targetCopyCount-1, len(holder.listPendingHandOver()) > 0)
		}
	})
}

func TestLeavingArchiveWaitsForAnotherOnlyIfThereIsOne(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	leaver := network.addArchive(c, interval.Range{First: 1, Last: 19})
	leaver.registerPeers()
	require.Empty(t, leaver.listPendingHandOver())

	successor := network.addArchive(c, interval.Range{First: 15, Last: 19})
	leaver.registerPeers()
	require.Equal(t, []interval.Range{{First: 1, Last: 14}}, leaver.listPendingHandOver())
	require.NoError(t, NewBackfiller(successor.client, successor.storage.History, 1<<30).FillGaps(t.Context(), testParameters.Depth, true))
	require.Empty(t, leaver.listPendingHandOver())
}

func TestOnlyArchivePromotesOneMemberBeforeItLeaves(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	leaver := network.addArchive(c, interval.Range{First: 1, Last: 19})
	for _, site := range []string{"remote", "remote", leaver.Site, "remote"} {
		network.addPeer(c, 15, 19).Site = site
	}
	leaver.registerPeers()
	require.Equal(t, []interval.Range{{First: 1, Last: 19}}, leaver.listPendingHandOver(), "no member accepts a promotion")

	var promoted []*testPeer
	for _, member := range network.peers[1:] {
		NewBackfiller(member.client, member.storage.History, 1<<30).ServeCopyRequests(member.pruner)
		ServePromotions(member, func() error { return nil }, func(chain.ValidatorID) error {
			member.storage.History.SetArchive(true)
			promoted = append(promoted, member)
			return errPeerDown // The reply is lost.
		})
	}
	for range 3 {
		require.NotEmpty(t, leaver.listPendingHandOver())
	}
	require.Len(t, promoted, 1)
	promoted[0].Archive = true // Gossip announces the role.
	require.Equal(t, leaver.Site, promoted[0].Site)
	require.NoError(t, NewBackfiller(promoted[0].client, promoted[0].storage.History, 1<<30).FillGaps(t.Context(), testParameters.Depth, true))
	require.Empty(t, leaver.listPendingHandOver())
}

func TestNodesWithoutAPrunerCountAsNoCopy(t *testing.T) {
	runOnFakeClock(t, func(_ *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 20)
		for _, node := range f.nodes[5:] {
			ServeChain(node, node.storage, func() error { return nil }, func() Coverage { return Coverage{Name: node.Name} })
		}
		f.nodes = f.nodes[:5]
		f.runRounds()
		f.expectCopyCount(unarchivedHeight, targetCopyCount)
	})
}
