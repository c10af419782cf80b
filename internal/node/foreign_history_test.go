package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// restartWithForeignHistory replaces the only node's history by segments of its own blocks, of which the one
// at forkHeight is altered in the lowest segment. The segment above that begins at ownHeight.
func restartWithForeignHistory(t *testing.T, forkHeight, ownHeight uint64, alter func(*chain.Header)) *testNode {
	t.Helper()
	return restartWithHistory(t, func(blocks []chain.ExecutedBlock) [][]chain.ExecutedBlock {
		return [][]chain.ExecutedBlock{append(blocks[:forkHeight-1:forkHeight-1], alterBlock(blocks[forkHeight-1], alter)), blocks[ownHeight-1:]}
	})
}

func alterBlock(block chain.ExecutedBlock, alter func(*chain.Header)) chain.ExecutedBlock {
	header := block.Header
	alter(&header)
	return chain.ExecutedBlock{Block: chain.NewBlock(header, nil, block.Transfers), Outcomes: block.Outcomes}
}

// restartWithHistory replaces the only node's history by the runs of blocks that buildRuns derives from it.
func restartWithHistory(t *testing.T, buildRuns func([]chain.ExecutedBlock) [][]chain.ExecutedBlock) *testNode {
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

	historyDirectory := filepath.Join(archive.config.DataDirectory, "history")
	require.NoError(t, statefile.RemoveMatching(vfs.OS{}, historyDirectory, `[0-9].*|checked`))
	for _, run := range buildRuns(blocks) {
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

func TestSnapshotHashInAnotherNetworksHistoryDoesNotDelayTheStart(t *testing.T) {
	archive := restartWithHistory(t, func(blocks []chain.ExecutedBlock) [][]chain.ExecutedBlock {
		parent := chain.Hash{1}
		for index, block := range blocks {
			blocks[index] = alterBlock(block, func(header *chain.Header) {
				if header.Parent = parent; !header.SnapshotHash.IsZero() {
					header.SnapshotHash[0]++
				}
			})
			parent = blocks[index].ID
		}
		return [][]chain.ExecutedBlock{blocks}
	})
	require.False(t, archive.node.storage.History.HoldsHeight(1))
}

func TestArchiveKeepsTheOnlyCopyOfBlocksBelowAnAbandonedFork(t *testing.T) {
	archive := restartWithForeignHistory(t, 5, 5, func(header *chain.Header) { header.Position++ })
	archive.waitForStatus("it holds blocks 1 to 4", func(client.Status) bool { return archive.node.storage.History.GetNewestRange().First == 1 })
}

func TestUpgradedChainRecordsItsSpansAndAdoptsTheBlocksBelowALostOne(t *testing.T) {
	network := newTestNetwork(t, 2)
	c, archive, pruned := buildVersion1Chain(network, 5), network.nodes[0], network.nodes[1]
	archive.config.Archive, pruned.config.DisableBackfill = true, true
	c.storeChain(archive, 10)
	c.storeChain(pruned, 24)
	require.NoError(t, store.Use(archive.config.DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		return opened.History.BackfillFrom(c.blocks[7].ID, storetest.ReverseBlocks(c.blocks[1:8]))
	}))
	network.startNodes(archive, pruned)
	waitForProof := func(height uint64) {
		pruned.waitForStatus("it proves an old block", func(client.Status) bool {
			verdict, _ := pruned.node.CheckAncestry(t.Context(), height, c.blocks[height].ID)
			return verdict == ancestry.Ancestor && !pruned.node.storage.History.GetAccumulator().GetSpan(height).Hash.IsZero()
		})
	}
	waitForProof(13)
	withheld := client.HeightRange{First: 1, Last: 7}
	require.Equal(t, []client.HeightRange{withheld}, archive.node.GetStatus().WithheldRanges)
	_, _, err := pruned.node.ReadHeader(t.Context(), 3)
	require.Error(t, err)

	request := client.ArchiveChange{Kind: client.AdoptHistory, Heights: withheld}
	request.Token = network.owner.Prove(nodeconfig.FormatArchiveText(network.genesis.Hash, request.FormatSignedText()))
	archive.waitForStatus("it withholds nothing", func(status client.Status) bool {
		_, _ = archive.api.ChangeArchives(t.Context(), request) // The next call repeats it.
		return len(status.WithheldRanges) == 0
	})
	waitForProof(3)
}

func TestWrongHashOfABaseSpanHidesNoBlockThatParentLinksProve(t *testing.T) {
	network := newTestNetwork(t, 2)
	c, archive, pruned := buildVersion1Chain(network, 20), network.nodes[0], network.nodes[1]
	archive.config.Archive, pruned.config.DisableBackfill = true, true
	c.storeChain(archive, 10)
	c.storeChain(pruned, 24)
	network.startNodes(archive, pruned)
	archive.waitForArchives("n0")
	pruned.waitForStatus("the chain has the wrong hash", func(status client.Status) bool {
		record := &chain.SpanRecord{BaseID: archive.node.storage.History.GetAccumulator().GetBase().BlockID, FirstHeight: 1, Hashes: []chain.Hash{{1}}}
		archive.node.currentSession.Load().submitArchiveChanges(status.AcceptedHeight, chain.RosterChange{Kind: chain.RecordSpans, Spans: record})
		accumulator := pruned.node.storage.History.GetAccumulator()
		return accumulator != nil && !accumulator.GetSpan(3).Hash.IsZero()
	})
	network.stopNodes(archive)
	require.NoError(t, store.Use(archive.config.DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		return opened.History.BackfillFrom(c.blocks[9].ID, storetest.ReverseBlocks(c.blocks[1:10]))
	}))
	network.startNodes(archive)
	archive.waitForStatus("it serves every block", func(status client.Status) bool {
		return status.Health == client.HealthServing && status.HistoryFromHeight == 1
	})
	verdict, err := archive.node.CheckAncestry(t.Context(), 3, c.blocks[3].ID)
	require.NoError(t, err)
	require.Equal(t, ancestry.Ancestor, verdict)
	pruned.waitForStatus("it proves a block of another span", func(client.Status) bool {
		verdict, _ := pruned.node.CheckAncestry(t.Context(), 13, c.blocks[13].ID)
		return verdict == ancestry.Ancestor
	})
	verdict, err = pruned.node.CheckAncestry(t.Context(), 3, c.blocks[3].ID)
	require.NoError(t, err)
	require.Equal(t, ancestry.Ancestor, verdict)
	verdict, err = pruned.node.CheckAncestry(t.Context(), 4, c.blocks[3].ID)
	require.NoError(t, err)
	require.Equal(t, ancestry.Fork, verdict)
}
