package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestStaleCopyOfAnArchiveReportsNoBlockOfTheSilentCopyAsLost(t *testing.T) {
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
		return len(status.LostRanges) > 0 || len(archive.node.currentSession.Load().backfiller.ListAwaitedNodes()) > 0
	})
	require.Empty(t, status.LostRanges, "the spare's disk holds block %d", accepted.Height)
	copyName := archive.config.Name + nodeconfig.OtherCopySuffix
	archive.waitForStatus("it names the spare's copy", func(status client.Status) bool { return hasWarning(status, copyName) })

	archive.setControl(nodeconfig.Control{Archive: true, ArchiveNames: nodeconfig.ArchiveNames{RetiredArchives: []string{copyName}}})
	archive.waitForStatus("the blocks of the retired copy are lost", func(status client.Status) bool { return len(status.LostRanges) > 0 })
}
