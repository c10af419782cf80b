package node

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/storage/snapshot"
)

// startGrownNetwork returns a network under load that accepted firstPayment before a snapshot
// whose hash is already in the chain.
func startGrownNetwork(t *testing.T, validatorCount int) (network *testNetwork, accepted client.Result) {
	network = startTestNetwork(t, validatorCount)
	first := network.nodes[0]
	accepted = first.expectResult(firstPayment, client.StatusAccepted, 0)
	first.startLoad()
	status := first.waitForStatus("a snapshot", func(status client.Status) bool { return status.SnapshotHeight > accepted.Height })
	for _, node := range network.nodes {
		node.waitForHeight(status.SnapshotHeight + network.genesis.Parameters.SnapshotDelay())
	}
	return network, accepted
}

func TestNewNodeJoinsFromHashAndOneAddress(t *testing.T) {
	network, accepted := startGrownNetwork(t, 3)
	added := network.createNode()
	added.config.GenesisDirectory, added.config.DisableBackfill = filepath.Join(network.directory, "downloaded"), true
	network.startNodes(added)
	added.expectSameChain(network.nodes[0])

	require.Greater(t, added.node.GetStatus().HistoryFromHeight, accepted.Height)
	block, err := added.api.GetBlock(t.Context(), accepted.Height)
	require.NoError(t, err, "a block below the snapshot comes from a peer")
	require.True(t, slices.ContainsFunc(block.Transfers, func(transfer client.BlockTransfer) bool { return transfer.Payment == client.Payment(firstPayment) }))
	added.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
	added.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	added.expectResult(laterPayment, client.StatusAccepted, 0)
}

func TestPromotedArchiveBackfillsToGenesis(t *testing.T) {
	network, accepted := startGrownNetwork(t, 1)
	added := network.createNode()
	network.startNodes(added)
	added.setControl(nodeconfig.Control{Archive: true})
	added.waitForStatus("it holds block 1", func(status client.Status) bool { return status.Archive && status.HistoryFromHeight == 1 })
	if use, err := added.node.storage.History.FindNonceUse(firstPayment.NonceKey()); err != nil || use.Height != accepted.Height {
		t.Errorf("the local index has %+v (%v), expected height %d", use, err, accepted.Height)
	}
}

func TestNetworkOutlivesItsRoster(t *testing.T) {
	network, accepted := startGrownNetwork(t, 1)
	genesisNode, successor, lateNode := network.nodes[0], network.createNode(), network.createNode()
	successor.config.DisableBackfill = true
	network.startNodes(successor)
	successor.changeArchives(chain.RosterChange{Kind: chain.DisableArchives})
	successor.startLoad()
	genesisNode.setControl(nodeconfig.Control{Drain: true})
	require.NoError(t, genesisNode.waitForExit())

	// The late node's engine knows only the genesis validator, and no node has the first blocks any more.
	network.startNodes(lateNode)
	lateNode.expectSameChain(successor)
	for _, payment := range []chain.Payment{firstPayment, rivalPayment} {
		lateNode.expectResult(payment, client.StatusPruned, 0)
	}
	if result, err := successor.api.GetTransfer(t.Context(), accepted.ID); err != nil || result.Status != client.StatusPruned {
		t.Errorf("look-up returned %+v (%v), expected %s", result, err, client.StatusPruned)
	}
}

func TestHistoryIsNotPrunedWhileItsArchiveIsDown(t *testing.T) {
	network, accepted := startGrownNetwork(t, 1)
	archive := network.nodes[0]
	archive.setControl(nodeconfig.Control{Archive: true})
	for range 3 {
		network.createNode().config.DisableBackfill = true
	}
	network.startNodes(network.nodes[1:]...)
	node := network.nodes[1]
	node.waitForArchives("n0")
	network.stopNodes(archive)
	node.waitForStatus("it serves without the archive node", func(status client.Status) bool { return status.Health == client.HealthServing })

	result, err := node.api.GetTransfer(t.Context(), accepted.ID)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "got %+v, %v", result, err)
	_, err = node.api.GetBlock(t.Context(), accepted.Height)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "got %v", err)
	network.startNodes(archive)
	node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
}

func TestFarBehindNodeKeepsKeyAndFillsGap(t *testing.T) {
	network := startTestNetwork(t, 4)
	stale, current := network.nodes[3], network.nodes[0]
	before := stale.waitForHeight(1)
	network.stopNodes(stale)
	accepted := current.expectResult(firstPayment, client.StatusAccepted, 0)
	current.startLoad()
	current.waitForHeight(accepted.Height + 3*network.genesis.Parameters.SnapshotInterval)

	network.startNodes(stale)
	stale.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	after := stale.waitForStatus("its history has no gap", func(status client.Status) bool { return status.HistoryFromHeight == 1 })
	if after.ValidatorID != before.ValidatorID {
		t.Errorf("the key changed from %s to %s", before.ValidatorID, after.ValidatorID)
	}
}

func TestSnapshotFileIsCheckedAgainstChain(t *testing.T) {
	network, _ := startGrownNetwork(t, 1)
	snapshots := network.nodes[0].node.storage.Snapshots
	manifest := snapshots.List()[len(snapshots.List())-1]
	data, err := snapshots.Read(manifest.Height)
	require.NoError(t, err)

	added := network.createNode()
	added.config.SnapshotFile, added.config.DisableBackfill = filepath.Join(network.directory, "saved.snapshot"), true
	const digestOffset = 100 // A wrong digest still decodes.
	data[digestOffset]++
	require.NoError(t, snapshot.WriteFile(added.config.SnapshotFile, snapshot.NewManifest(manifest.Height, manifest.BlockID, data), data))
	added.launch()
	if err := added.waitForExit(); !errors.Is(err, statesync.ErrSnapshotMismatch) {
		t.Fatalf("a modified snapshot gave %v, expected %v", err, statesync.ErrSnapshotMismatch)
	}

	data[digestOffset]--
	require.NoError(t, snapshot.WriteFile(added.config.SnapshotFile, manifest, data))
	network.startNodes(added)
	added.expectSameChain(network.nodes[0])
}

func TestSnapshotFileAboveTheHeadIsIgnored(t *testing.T) {
	network, _ := startGrownNetwork(t, 1)
	snapshots := network.nodes[0].node.storage.Snapshots
	manifest := snapshots.List()[0]
	data, err := snapshots.Read(manifest.Height)
	require.NoError(t, err)

	added := network.createNode()
	added.config.SnapshotFile, added.config.DisableBackfill = filepath.Join(network.directory, "saved.snapshot"), true
	require.NoError(t, snapshot.WriteFile(added.config.SnapshotFile, snapshot.NewManifest(1000*manifest.Height, manifest.BlockID, data), data))
	network.startNodes(added)
	added.expectSameChain(network.nodes[0])
}
