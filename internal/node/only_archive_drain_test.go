package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestOutcomesSurviveAControlFileDrainOfTheOnlyArchive(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive, others := network.nodes[0], network.nodes[1:]
	archive.config.Archive = true
	for _, node := range others {
		node.retentionBytes = 8 << 10
	}
	network.startNodes(network.nodes...)
	accepted := archive.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := others[0].startLoad()
	for _, node := range others {
		node.waitUntilPruned(accepted.Height)
	}
	stopLoad()
	others[1].expectResult(firstPayment, client.StatusAccepted, accepted.Height) // That node now caches the outcome.

	archive.setControl(nodeconfig.Control{Drain: true, Archive: true})
	require.NoError(t, archive.waitForExit())
	var violation error
	if result := others[0].submit(firstPayment); result.Status != client.StatusAccepted {
		require.Equal(t, client.StatusPruned, result.Status)
		violation = fmt.Errorf("the transfer of height %d has status %s, expected %s", accepted.Height, result.Status, client.StatusAccepted)
	}
	knownissue.ExpectFailure(t, "only-archive-control-file-drain", violation)
}
