package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
)

// waitUntilPruned waits until the block at height has reached the history, and has been deleted from it.
func (n *testNode) waitUntilPruned(height uint64) {
	n.network.t.Helper()
	history := n.node.storage.History
	n.waitForStatus("it prunes", func(client.Status) bool {
		return history.GetNewestRange().Last > height && !history.HoldsHeight(height)
	})
}

func TestDrainingNodeHandsOverBlocksThatNoArchiveHas(t *testing.T) {
	network := newTestNetwork(t, 4)
	leaver, others := network.nodes[0], network.nodes[1:]
	for _, node := range others {
		node.retentionBytes = 8 << 10
	}
	network.startNodes(network.nodes...)
	leaver.changeArchives(chain.RosterChange{Kind: chain.DisableArchives})
	accepted := leaver.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	holdsBlock := func(node *testNode) bool { return node.node.storage.History.HoldsHeight(accepted.Height) }
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	stopLoad()
	require.False(t, slices.ContainsFunc(others, holdsBlock))

	leaver.changeArchives(chain.RosterChange{Kind: chain.AddArchive, Archive: chain.Archive{Instance: chain.NewInstanceID(), Name: "stopped"}})
	leaver.setControl(nodeconfig.Control{Drain: true})
	require.NoError(t, leaver.waitForExit())
	require.True(t, slices.ContainsFunc(others, holdsBlock))
	for _, node := range others {
		node.waitForStatus("it has a copy", func(client.Status) bool { return holdsBlock(node) })
		node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	}
}

// changeArchives repeats change until the archive set shows it.
func (n *testNode) changeArchives(change chain.RosterChange) {
	n.network.t.Helper()
	n.waitForStatus("the chain has applied the change", func(client.Status) bool {
		s := n.node.currentSession.Load()
		view := s.syncClient.GetChainView()
		s.submitArchiveChanges(view.Height, change)
		return view.Archives.Apply(view.Height+1, true, change) == view.Archives
	})
}

func (n *testNode) waitForArchives(names ...string) {
	n.network.t.Helper()
	n.waitForStatus(fmt.Sprint("the archives are ", names), func(status client.Status) bool {
		return slices.Equal(status.KnownArchives, names) && status.ArchiveSet != nil && len(status.ArchiveSet.Members) == len(names)
	})
}
