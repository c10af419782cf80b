package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestArchiveRepairsADamagedBlockThatNoClientReads(t *testing.T) {
	network, _ := startGrownNetwork(t, 3)
	archive := network.nodes[0]
	archive.setControl(nodeconfig.Control{Archive: true})
	archive.damageFirstBlock()
	archive.waitForStatus("the repair", func(status client.Status) bool {
		return hasWarning(status, "is damaged") && status.HistoryFromHeight == 1
	})
	archive.waitForStatus("block 1 is readable", func(client.Status) bool {
		_, err := archive.node.storage.History.ReadBlock(1)
		return err == nil
	})
	require.Empty(t, archive.node.GetStatus().LostRanges)
}
