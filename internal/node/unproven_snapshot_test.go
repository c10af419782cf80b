package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// The history reaches neither the genesis nor another snapshot, and no peer has the missing blocks.
func TestUncheckedSnapshotServesNoReadsUntilABlockProvesIt(t *testing.T) {
	const snapshotHeight = 36
	network := newTestNetwork(t, 1)
	node, c := network.nodes[0], buildStoredChain(network, snapshotHeight+1)
	c.writeLog(node, 1)
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		for _, block := range c.blocks[30:] {
			require.NoError(t, opened.History.Append(block))
		}
		state := c.states[snapshotHeight]
		return opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode())
	}))
	network.startNodes(node)
	node.waitForStatus("it serves the account", func(client.Status) bool {
		_, err := node.api.GetAccount(t.Context(), 51)
		return err == nil
	})
	require.GreaterOrEqual(t, node.node.GetStatus().AcceptedHeight, snapshotHeight+network.genesis.Parameters.SnapshotDelay())
}
