package node

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// restoreFirstValidator grows a network from one validator to four, accepts firstPayment, and stops the
// first validator. It gives that node its disk from before the growth, with no sign of a restore.
func restoreFirstValidator(t *testing.T) (restored *testNode, accepted client.Result) {
	network := newTestNetworkWithInterval(t, 1, 1000)
	restored = network.nodes[0]
	network.startNodes(restored)
	restored.waitForHeight(1)
	network.stopNodes(restored)
	backup := filepath.Join(network.directory, "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.config.DataDirectory)))
	require.NoError(t, os.Remove(filepath.Join(backup, "origin")))

	network.startNodes(restored, network.createNode(), network.createNode(), network.createNode())
	accepted = network.nodes[1].expectResult(firstPayment, client.StatusAccepted, 0)
	network.stopNodes(restored)
	restored.config.DataDirectory, restored.config.MarkDirectory = backup, backup+".marks"
	return restored, accepted
}

func TestBackupOfASmallerRosterCatchesUpBeforeItAnswers(t *testing.T) {
	restored, accepted := restoreFirstValidator(t)
	// The partition holds back the first contact. Only a node that knows of its restore waits for that without a limit.
	options := store.Options{MarkDirectory: restored.config.MarkDirectory}
	require.NoError(t, store.Use(restored.config.DataDirectory, options, func(opened *store.Store) error { return opened.Log.SetUnverified(true) }))
	restored.setControl(nodeconfig.Control{PartitionSide: 1})
	restored.start()
	status := restored.waitForStatus("it waits or votes", func(status client.Status) bool {
		return status.Voting || strings.Contains(status.Reason, "bootstrap addresses")
	})
	require.False(t, status.Voting)

	restored.setControl(nodeconfig.Control{})
	restored.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	restored.network.nodes[1].startLoad()
	restored.waitForStatus("it votes", func(status client.Status) bool { return status.Voting })
	restored.expectSameChain(restored.network.nodes[1])
}

// A backup of height 0 looks like the first start of a network.
func TestOnlyValidatorListensForPeersBeforeItServes(t *testing.T) {
	status := startTestNetwork(t, 1).nodes[0].node.GetStatus()
	require.GreaterOrEqual(t, status.FirstServedAtUnixMs-status.StartedAtUnixMs, discoveryTime.Milliseconds()*9/10)
}

func TestBackupThatRanAloneDivergesAtItsFirstContact(t *testing.T) {
	restored, accepted := restoreFirstValidator(t)
	restored.setControl(nodeconfig.Control{PartitionSide: 1})
	restored.start()
	restored.expectResult(laterPayment, client.StatusAccepted, 0)

	restored.setControl(nodeconfig.Control{})
	isDiverged := func(status client.Status) bool { return status.Health == client.HealthDiverged }
	restored.waitForStatus("it diverges", isDiverged)
	restored.network.stopNodes(restored)
	restored.setControl(nodeconfig.Control{PartitionSide: 1})
	restored.start()
	restored.waitForStatus("it is diverged without its peers", isDiverged)
	for _, node := range restored.network.nodes[1:] {
		node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	}
}

func destroyLastLogPage(t *testing.T, node *testNode) {
	paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	const stopMarkerPrefix = "\xf5N\x01\x02\x00\x00\x00\x00"
	clear(data[bytes.LastIndex(data, []byte(stopMarkerPrefix))/vfs.PageSize*vfs.PageSize:])
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))
}

func TestOnlyValidatorKeepsAnAnswerWhoseLogPageIsDestroyed(t *testing.T) {
	network := newTestNetworkWithInterval(t, 1, 1000)
	node := network.nodes[0]
	network.startNodes(node)
	accepted, validatorID := node.expectResult(firstPayment, client.StatusAccepted, 0), node.node.GetStatus().ValidatorID
	network.stopNodes(node)
	destroyLastLogPage(t, node)

	node.start()
	require.Equal(t, validatorID, node.node.GetStatus().ValidatorID)
	node.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
}

func TestFourValidatorsKeepAnAnswerWhoseLogPagesAreDestroyed(t *testing.T) {
	network := newTestNetworkWithInterval(t, 4, 1000)
	network.startNodes(network.nodes...)
	accepted := network.nodes[0].expectResult(firstPayment, client.StatusAccepted, 0)
	var validatorIDs []string
	for _, node := range network.nodes {
		validatorIDs = append(validatorIDs, node.node.GetStatus().ValidatorID)
	}
	network.stopNodes(network.nodes...)

	for index, node := range network.nodes {
		destroyLastLogPage(t, node)
		node.start()
		require.Equal(t, validatorIDs[index], node.node.GetStatus().ValidatorID)
	}
	network.nodes[1].expectResult(rivalPayment, client.StatusRejected, accepted.Height)
}
