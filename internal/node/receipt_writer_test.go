package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestRestartedWitnessDisputesAnUndetectedRestore(t *testing.T) {
	network := startTestNetwork(t, 2)
	restored, witness := network.nodes[0], network.nodes[1]
	network.stopNodes(restored)
	backup := filepath.Join(network.directory, "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.config.DataDirectory)))
	require.NoError(t, os.Remove(filepath.Join(backup, "origin")))
	network.startNodes(restored)
	accepted := witness.expectResult(firstPayment, client.StatusAccepted, 0)
	witness.waitForHeight(accepted.Height + 1)
	network.stopNodes(restored, witness)

	restored.config.DataDirectory, restored.config.MarkDirectory = backup, backup+".marks"
	witness.start()
	restored.start()
	status := restored.waitForStatus("it is disputed or votes", func(status client.Status) bool {
		return status.Voting || status.DisputedBy == witness.config.Name
	})
	require.False(t, status.Voting)
}

func TestRunningNodeStoresReceipts(t *testing.T) {
	network := startTestNetwork(t, 2)
	witness, peerID := network.nodes[0], network.nodes[1].node.storage.GetIdentity()
	reader := receiptWriter{storage: witness.node.storage, logger: witness.node.logger}
	witness.waitForStatus("it has stored a vote of its peer", func(client.Status) bool {
		for _, stored := range reader.readReceipts() {
			if sequence, isValid := stored.Receipt.ReadSequence(0); isValid && stored.Sender == peerID {
				return sequence > 0
			}
		}
		return false
	})
}
