package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestLongLogIsPrunedAtACheckpointThatSurvivesARestart(t *testing.T) {
	const snapshotInterval = 1 << 20
	network := newTestNetworkWithInterval(t, 3, snapshotInterval)
	for _, node := range network.nodes {
		node.logSegmentBytes = 512
	}
	network.startNodes(network.nodes...)
	first, payment := network.nodes[0], chain.Payment{From: 1, To: 2, Amount: 3}
	accepted := first.expectResult(payment, client.StatusAccepted, 0)
	stopLoad := first.startLoad()
	for _, node := range network.nodes {
		status := node.waitForStatus("a checkpoint has pruned the log", func(client.Status) bool {
			manifests := node.node.storage.Snapshots.List()
			return len(manifests) > 0 && manifests[0].Height > accepted.Height && !node.node.storage.Log.NeedsCheckpoint()
		})
		require.Zero(t, status.SnapshotHeight, "the status names only scheduled snapshots")
	}
	stopLoad()

	network.stopNodes(network.nodes...)
	added := network.createNode()
	network.startNodes(network.nodes...)
	for _, node := range network.nodes {
		node.expectResult(payment, client.StatusAccepted, accepted.Height)
	}
	added.expectSameChain(first)
}

func TestNoCheckpointPrecedesTheCommitmentToASnapshot(t *testing.T) {
	parameters := chain.DefaultParameters()
	for height, expected := range map[uint64]bool{1023: true, 1024: false, 1025: false, 1088: false, 1089: true} {
		require.Equal(t, expected, allowsCheckpoint(parameters, height), "height %d", height)
	}
}
