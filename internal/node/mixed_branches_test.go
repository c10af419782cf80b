package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

func (c *storedChain) extendTo(height int, epoch uint32) *storedChain {
	for len(c.blocks) <= height {
		c.appendBlock(epoch)
	}
	return c
}

func TestHistoryOfTheKeptBranchDoesNotReplaceTheSnapshotOfAnother(t *testing.T) {
	network := newTestNetwork(t, 2)
	survivor, mixed := network.nodes[0], network.nodes[1]
	interval := int(network.genesis.Parameters.SnapshotInterval)
	kept := buildStoredChain(network, 3).appendBlock(2, 0).extendTo(2*interval-1, 2)
	dropped := buildStoredChain(network, 3).appendBlock(1, 1).extendTo(interval+1, 1)
	kept.writeLog(survivor, 1)
	dropped.writeLog(mixed, 1)
	state := dropped.states[interval]
	manifest := snapshot.NewManifest(state.Height, state.BlockID, state.Encode())
	require.NoError(t, store.Use(mixed.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		for _, block := range kept.blocks[1:] {
			require.NoError(t, opened.History.Append(block))
		}
		return opened.SaveSnapshot(manifest, state.Encode())
	}))
	network.startNodes(survivor)
	survivor.waitForStatus("it knows where epoch 2 began", func(client.Status) bool { return survivor.node.epochs.GetRecord().Starts.IsComplete(2) })
	survivor.waitForStatus("it stores a snapshot", func(client.Status) bool { return len(survivor.node.storage.Snapshots.List()) > 0 })

	mixed.start()
	mixed.waitForStatus("it stores a verdict", func(client.Status) bool { return lineage.ReadVerdict(mixed.config.DataDirectory) != nil })
	require.Equal(t, []snapshot.Manifest{manifest}, mixed.node.storage.Snapshots.List())
	require.Equal(t, dropped.blocks[interval+1].ID, lineage.ReadVerdict(mixed.config.DataDirectory).HeadID)
}

// A verdict without a head would end in any later epoch, since every chain has the genesis.
func TestVerdictDuringTheReplayNamesTheHeadOfTheLog(t *testing.T) {
	network := newTestNetwork(t, 1)
	node, logged := network.nodes[0], buildStoredChain(network, 3).appendBlock(1, 0)
	logged.writeLog(node, 1)
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		return opened.History.Append(buildStoredChain(network, 4).blocks[4])
	}))
	node.start()
	node.waitForStatus("it stores a verdict", func(client.Status) bool { return lineage.ReadVerdict(node.config.DataDirectory) != nil })
	require.Equal(t, logged.blocks[4].ID, lineage.ReadVerdict(node.config.DataDirectory).HeadID)
}
