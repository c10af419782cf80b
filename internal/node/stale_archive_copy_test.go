package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
)

func TestStaleCopyOfAnArchiveReportsNoBlockOfTheSilentCopyAsPruned(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive, others := network.nodes[0], network.nodes[1:]
	archive.config.Archive = true
	for _, node := range others {
		node.retentionBytes = 8 << 10
	}
	network.startNodes(network.nodes...)
	staleConfig := archive.config
	network.stopNodes(archive)
	archive.config.DataDirectory, archive.config.MarkDirectory = staleConfig.DataDirectory+"-spare", staleConfig.DataDirectory+"-spare-marks"
	network.startNodes(archive)
	accepted := archive.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	stopLoad()

	network.stopNodes(archive)
	archive.config = staleConfig
	network.startNodes(archive)
	status := archive.waitForStatus("it has searched for its missing blocks", func(status client.Status) bool {
		return len(status.LostRanges) > 0
	})
	for _, node := range network.nodes {
		_, err := node.node.FindNonceUse(t.Context(), firstPayment.NonceKey())
		require.ErrorIs(t, err, api.ErrUnavailable, "the spare's disk holds block %d", accepted.Height)
		_, err = node.node.ReadBlock(t.Context(), accepted.Height)
		require.ErrorIs(t, err, api.ErrUnavailable)
	}
	archive.waitForStatus("both directories are archives", func(status client.Status) bool { return len(status.ArchiveSet.Members) == 2 })

	for _, lost := range status.LostRanges {
		archive.changeArchives(chain.RosterChange{Kind: chain.Discard, Heights: chain.HeightRange(lost)})
	}
	archive.expectResult(firstPayment, client.StatusPruned, 0)
	archive.waitForArchives("n0")
}
