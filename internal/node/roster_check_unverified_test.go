package node

import (
	"cmp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/storage/store"
)

// startUnverified starts the node as a known copy, and requires that it waits with expectedReason and does not vote.
func (n *testNode) startUnverified(t *testing.T, expectedReason string) {
	options := store.Options{MarkDirectory: cmp.Or(n.config.MarkDirectory, nodeconfig.FormatMarkDirectory(n.config.GenesisDirectory, n.config.Name))}
	require.NoError(t, store.Use(n.config.DataDirectory, options, func(opened *store.Store) error { return opened.Log.SetUnverified(true) }))
	n.start()
	status := n.waitForStatus("it waits or votes", func(status client.Status) bool {
		return status.Voting || strings.Contains(status.Reason, expectedReason)
	})
	require.False(t, status.Voting)
}

func TestCopyWaitsForPeersThatItHearsButCannotQuery(t *testing.T) {
	network := startTestNetwork(t, 1)
	node := network.nodes[0]
	// The peer gossips, and serves no summary of its chain.
	peer, err := p2p.Listen(p2p.Config{
		Credential: node.node.access.getCredential(), GenesisHash: network.genesis.Hash, ListenAddress: "127.0.0.1:0",
		Self: p2p.Peer{Validator: chain.Validator{ID: 99, Name: "outsider", Site: "site0"}},
	})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = peer.Run(t.Context(), p2p.Handlers{}) }) // A failure shows as a silent address.

	network.stopNodes(node)
	node.defaultBootstrapAddresses = []string{peer.GetSelf().Address}
	node.startUnverified(t, "have not stated their height")
}

func TestCopyOfTheOnlyValidatorWaitsForAnOperatorsStart(t *testing.T) {
	network := startTestNetwork(t, 1)
	node := network.nodes[0]
	network.stopNodes(node)
	node.isAutomaticStart = true
	node.startUnverified(t, "started automatically")

	network.stopNodes(node)
	node.isAutomaticStart = false
	node.start()
	node.expectResult(firstPayment, client.StatusAccepted, 0)
}

func TestForkedPeersOutvoteANodeOnlyAsAQuorum(t *testing.T) {
	require.False(t, isOutvoted(statesync.Comparison{ForkedCount: 2}, 2, 4))
	require.False(t, isOutvoted(statesync.Comparison{ForkedCount: comparedPeerCount}, 30, 56))
	require.False(t, isOutvoted(statesync.Comparison{ForkedCount: 1}, 1, 1))
	require.True(t, isOutvoted(statesync.Comparison{ForkedCount: 4}, 4, 4))
	require.True(t, isOutvoted(statesync.Comparison{ForkedCount: comparedPeerCount - 1, SameCount: 1}, 99, 56))
}

// Nothing on the machine reveals the restore, and the node is a quorum of its old roster.
func TestForkAfterABlockLevelRestoreIsReportedAtTheFirstContact(t *testing.T) {
	restored, accepted := restoreFirstValidator(t)
	restored.setControl(nodeconfig.Control{PartitionSide: 1})
	restored.start()
	rival := restored.expectResult(rivalPayment, client.StatusAccepted, 0)

	restored.setControl(nodeconfig.Control{})
	restored.waitForStatus("it diverges", func(status client.Status) bool { return status.Health == client.HealthDiverged })
	restored.network.nodes[1].expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	block, err := restored.node.storage.History.ReadBlock(rival.Height)
	require.NoError(t, err)
	require.Equal(t, rivalPayment, block.Transfers[0].Payment, "the diverged node keeps its branch")
}
