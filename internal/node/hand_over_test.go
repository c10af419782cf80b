package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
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
	accepted := leaver.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	holdsBlock := func(node *testNode) bool { return node.node.storage.History.HoldsHeight(accepted.Height) }
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	names := nodeconfig.ArchiveNames{KnownArchives: []string{"stopped"}}
	for _, node := range others {
		node.setControl(nodeconfig.Control{ArchiveNames: names})
	}
	for _, node := range others {
		node.waitForStatus("it keeps expired blocks", func(status client.Status) bool { return hasWarning(status, "beyond its retention") })
	}
	stopLoad()
	require.False(t, slices.ContainsFunc(others, holdsBlock))

	leaver.setControl(nodeconfig.Control{Drain: true, ArchiveNames: names})
	require.NoError(t, leaver.waitForExit())
	require.True(t, slices.ContainsFunc(others, holdsBlock))
	for _, node := range others {
		node.waitForStatus("it has a copy", func(client.Status) bool { return holdsBlock(node) })
		node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	}
}
