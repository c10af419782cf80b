package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
	"rowena.example/snownet/internal/storage/wal"
)

// stopWithoutHistory stops the only node once it has answered firstPayment and reached minHeight, and deletes its
// history. It returns the height of the answer.
func stopWithoutHistory(t *testing.T, node *testNode, minHeight uint64) uint64 {
	accepted := node.expectResult(firstPayment, client.StatusAccepted, 0)
	stopLoad := node.startLoad()
	node.waitForHeight(accepted.Height + minHeight)
	stopLoad()
	node.network.stopNodes(node)
	paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, "history", "*scending.*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	return accepted.Height
}

func TestStartRestoresTheLoggedBlocksBetweenItsSnapshots(t *testing.T) {
	const snapshotInterval = 48
	node := newTestNetworkWithInterval(t, 1, snapshotInterval).nodes[0]
	node.network.startNodes(node)
	stopLoad := node.startLoad()
	node.waitForHeight(snapshotInterval + 1) // The answer follows the first snapshot, and precedes the second.
	stopLoad()
	height := stopWithoutHistory(t, node, snapshotInterval)
	node.network.startNodes(node)
	node.expectResult(rivalPayment, client.StatusRejected, height)
}

func TestStartRestoresTheBlocksOfALogThatItQuarantines(t *testing.T) {
	network := newTestNetworkWithInterval(t, 1, 1024)
	node := network.nodes[0]
	network.startNodes(node)
	height := stopWithoutHistory(t, node, 1)
	keyPath := filepath.Join(node.config.DataDirectory, "log", wal.IdentityFileName)
	require.NoError(t, os.WriteFile(keyPath, bytes.Repeat([]byte{1}, 64), 0o600))

	node.start()
	clocktest.WaitUntil(t, testTimeout, "the history has the answered block", func() bool {
		_, err := history.ReadStoredBlock(node.config.DataDirectory, height)
		return err == nil
	})
	quarantined, err := filepath.Glob(filepath.Join(node.config.DataDirectory, "quarantine", "*.log"))
	require.NoError(t, err)
	require.NotEmpty(t, quarantined)
}

// The quarantined blocks may be of the abandoned branch because of which the operator has resynchronized the node.
func TestStartAfterAResyncRestoresNoEarlierQuarantinedLog(t *testing.T) {
	network := newTestNetworkWithInterval(t, 1, 1024)
	node, keyPath := network.nodes[0], filepath.Join(network.nodes[0].config.DataDirectory, "log", wal.IdentityFileName)
	network.startNodes(node)
	height := stopWithoutHistory(t, node, 1)
	require.NoError(t, os.WriteFile(keyPath, bytes.Repeat([]byte{1}, 64), 0o600))
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{RepairLog: true}, func(*store.Store) error { return nil }))
	require.NoError(t, store.DeleteState(vfs.OS{}, node.config.DataDirectory))

	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{RepairLog: true}, func(opened *store.Store) error {
		states := storedstate.Reader{Genesis: network.genesis, Accounts: network.accounts, Store: opened}
		loader := &stateLoader{states: states, storage: opened, logger: slog.New(slog.DiscardHandler)}
		loader.restoreLoggedBlocks(t.Context())
		require.False(t, opened.History.HoldsHeight(height))

		require.NoError(t, states.RestoreLoggedBlocks(t.Context(), interval.All))
		require.True(t, opened.History.HoldsHeight(height), "the quarantine must keep the block for the operator's commands")
		return nil
	}))
}
