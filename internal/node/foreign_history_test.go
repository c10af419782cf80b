package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/store"
)

// restartWithForeignHistory replaces the only node's history by segments of its own blocks, of which the one
// at forkHeight is altered in the lowest segment. The segment above that begins at ownHeight.
func restartWithForeignHistory(t *testing.T, forkHeight, ownHeight uint64, alter func(*chain.Header)) *testNode {
	t.Helper()
	network := newTestNetwork(t, 1)
	archive := network.nodes[0]
	archive.config.Archive = true
	network.startNodes(archive)
	stopLoad := archive.startLoad()
	archive.waitForStatus("it has a snapshot", func(client.Status) bool { return len(archive.node.storage.Snapshots.List()) > 0 })
	archive.waitForHeight(archive.node.storage.Snapshots.List()[0].Height + archive.node.genesis.Parameters.SnapshotDelay())
	stopLoad()
	var blocks []chain.ExecutedBlock
	history := archive.node.storage.History
	for height := uint64(1); history.HoldsHeight(height); height++ {
		block, err := history.ReadBlock(height)
		require.NoError(t, err)
		blocks = append(blocks, block)
	}
	network.stopNodes(archive)

	header := blocks[forkHeight-1].Header
	alter(&header)
	foreign := append(blocks[:forkHeight-1:forkHeight-1], chain.ExecutedBlock{Block: chain.NewBlock(header, nil, blocks[forkHeight-1].Transfers), Outcomes: blocks[forkHeight-1].Outcomes})
	historyDirectory := filepath.Join(archive.config.DataDirectory, "history")
	require.NoError(t, statefile.RemoveMatching(historyDirectory, `[0-9].*|checked`))
	for _, run := range [][]chain.ExecutedBlock{foreign, blocks[ownHeight-1:]} {
		sourceDirectory := t.TempDir()
		require.NoError(t, store.Use(sourceDirectory, store.Options{}, func(source *store.Store) error {
			for _, block := range run {
				require.NoError(t, source.History.Append(block))
			}
			return nil
		}))
		require.NoError(t, os.CopyFS(historyDirectory, os.DirFS(filepath.Join(sourceDirectory, "history"))))
	}
	network.startNodes(archive)
	return archive
}

func TestHistoryOfAnotherNetworkIsQuarantinedBeforeServing(t *testing.T) {
	archive := restartWithForeignHistory(t, 1, 3, func(header *chain.Header) { header.Parent[0]++ })
	require.True(t, hasWarning(archive.node.GetStatus(), "another chain"))
	require.False(t, archive.node.storage.History.HoldsHeight(1))
}

func TestArchiveKeepsTheOnlyCopyOfBlocksBelowAnAbandonedFork(t *testing.T) {
	archive := restartWithForeignHistory(t, 5, 5, func(header *chain.Header) { header.Position++ })
	archive.waitForStatus("it holds blocks 1 to 4", func(client.Status) bool { return archive.node.storage.History.GetNewestRange().First == 1 })
}
