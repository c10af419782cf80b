package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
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
	f.expectCopyCount(unarchivedHeight, retention.TargetCopyCount)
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
	step, err := p.pruner.HandOver(p.network.t.Context(), prunedChainHeight)
	require.NoError(p.network.t, err)
	return step.Pending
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
			f.expectCopyCount(unarchivedHeight, retention.TargetCopyCount)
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
		f.expectCopyCount(unarchivedHeight, retention.TargetCopyCount)
	})
}

func TestOnlyTheLastHolderStaysIfNoMemberAcceptsCopies(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 6)
		f.runRounds()
		for index, holder := range f.listHolders(unarchivedHeight) {
			holder.isLeaving = true
			require.Equal(t, index == retention.TargetCopyCount-1, len(holder.listPendingHandOver()) > 0)
		}
	})
}

func TestLeavingArchiveWaitsForAnother(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	leaver := network.addArchive(c, interval.Range{First: 1, Last: 19})
	leaver.registerPeers()
	require.Equal(t, listHeightsUpTo(19), leaver.listPendingHandOver())

	successor := network.addArchive(c, interval.Range{First: 15, Last: 19})
	leaver.registerPeers()
	require.Equal(t, []interval.Range{{First: 1, Last: 14}}, leaver.listPendingHandOver())
	require.NoError(t, NewBackfiller(successor.client, successor.storage.History, 1<<30).FillGaps(t.Context(), true))
	require.Empty(t, leaver.listPendingHandOver())
}

func TestOnlyArchivePromotesOneMemberBeforeItLeaves(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	leaver := network.addArchive(c, interval.Range{First: 1, Last: 19})
	for _, site := range []string{"remote", "remote", leaver.Site, "remote"} {
		network.addPeer(c, 15, 19).Site = site
	}
	leaver.registerPeers()
	step, err := leaver.pruner.HandOver(t.Context(), 19)
	require.NoError(t, err)
	require.True(t, step.NeedsSuccessor)
	_, isFound := leaver.pruner.FindSuccessor(t.Context())
	require.False(t, isFound, "no member accepts copies")

	for _, member := range network.peers[1:] {
		NewBackfiller(member.client, member.storage.History, 1<<30).ServeCopyRequests(member.pruner)
	}
	local := network.peers[3]
	for range 3 { // A repeated request names the same member.
		successor, _ := leaver.pruner.FindSuccessor(t.Context())
		require.Equal(t, local.getArchive(), successor)
	}
	local.Archive = true
	local.storage.History.SetArchive(true)
	_, isFound = leaver.pruner.FindSuccessor(t.Context())
	require.False(t, isFound, "a member has the role")
	require.NoError(t, NewBackfiller(local.client, local.storage.History, 1<<30).FillGaps(t.Context(), true))
	require.NotEmpty(t, leaver.listPendingHandOver(), "the successor is not in the archive set yet")
	leaver.registerPeers()
	require.Empty(t, leaver.listPendingHandOver())
}
