package node

import (
	"fmt"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/knownissue"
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
	var violation error
	status := archive.waitForStatus("it has searched for its missing blocks", func(status client.Status) bool {
		return len(status.LostRanges) > 0 || len(archive.node.currentSession.Load().backfiller.ListAwaitedNodes()) > 0
	})
	for _, lost := range status.LostRanges {
		if lost.First <= accepted.Height && accepted.Height <= lost.Last {
			violation = fmt.Errorf("block %d counts as lost, although the spare's disk holds it", accepted.Height)
		}
	}
	knownissue.ExpectFailure(t, "pruned-while-spare-is-down", violation)
}
