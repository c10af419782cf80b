package history_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// buildFork returns a chain that shares the blocks below forkHeight. Height 0 stands for the genesis.
func buildFork(blocks []chain.ExecutedBlock, forkHeight uint64) []chain.ExecutedBlock {
	fork, random := slices.Clone(blocks), rand.New(rand.NewPCG(7, 7))
	for height, parent := forkHeight, blocks[forkHeight].Parent; height < uint64(len(fork)); height++ {
		fork[height] = storetest.BuildBlock(random, height, parent, 3)
		parent = fork[height].ID
	}
	return fork
}

// useMixedHistory calls use after QuarantineForeign on a store with one segment for each of runs, and a snapshot of blocks[35].
func useMixedHistory(t *testing.T, blocks []chain.ExecutedBlock, runs [][]chain.ExecutedBlock, use func(*history.History, vfs.FileSystem)) {
	t.Helper()
	files := vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(35, blocks[35].ID, []byte{1}), []byte{1}))
	})
	for _, run := range runs {
		source := vfs.NewMemory()
		storetest.UseStore(t, store.Options{Files: source, RetentionBytes: 8 << 20}, func(dataStore *store.Store) { storetest.AppendBlocks(t, dataStore, run) })
		for _, path := range storetest.ListPaths(t, source, storage.HistoryDirectoryName, "") {
			storetest.WriteFile(t, files, path, storetest.ReadFile(t, source, path))
		}
	}
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.History.QuarantineForeign(blocks[0].ID))
		use(dataStore.History, files)
	})
}

func TestOnlyForeignSegmentsAreQuarantined(t *testing.T) {
	own := storetest.BuildChain(40)
	otherNetwork := buildFork(own, 0)
	type runs = [][]chain.ExecutedBlock
	for name, test := range map[string]struct {
		runs             runs
		rangesAtStart    []interval.Range
		quarantinedCount int
	}{
		"own with gaps and overlaps": {runs{own[1:9], own[3:6], own[7:12], own[20:25], own[30:38], own[32:34], own[38:]}, []interval.Range{{First: 1, Last: 11}, {First: 20, Last: 24}, {First: 30, Last: 40}}, 0},
		"other network below a gap":  {runs{otherNetwork[1:9], otherNetwork[9:20], own[20:25], own[36:]}, []interval.Range{{First: 20, Last: 24}, {First: 36, Last: 40}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			useMixedHistory(t, own, test.runs, func(blockHistory *history.History, files vfs.FileSystem) {
				storetest.RequireRanges(t, blockHistory, test.rangesAtStart...)
				for gaps := blockHistory.ListBackfillRanges(); len(gaps) > 0; gaps = blockHistory.ListBackfillRanges() {
					require.NoError(t, storetest.BackfillBelowChild(blockHistory, storetest.ReverseBlocks(own[gaps[0].First:gaps[0].Last+1])))
				}
				storetest.RequireRanges(t, blockHistory, interval.Range{First: 1, Last: 40})
				storetest.CheckHistory(t, blockHistory, own)
				require.Len(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""), test.quarantinedCount)
			})
		})
	}
}

func TestAbandonedBlocksBelowAGapAreNotServed(t *testing.T) {
	own := storetest.BuildChain(40)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{buildFork(own, 15)[1:20], own[30:]}, func(blockHistory *history.History, _ vfs.FileSystem) {
		var violation error
		if block, err := blockHistory.ReadBlock(15); err == nil && block.ID != own[15].ID {
			violation = errors.New("height 15 holds a block of the abandoned chain")
		}
		knownissue.ExpectFailure(t, "foreign-history-below-gap", violation)
	})
}

func saveSnapshotOfBlock(t *testing.T, dataStore *store.Store, block chain.ExecutedBlock) {
	t.Helper()
	require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(block.Height, block.ID, []byte{1}), []byte{1}))
}

func TestVersion2BlocksAreCheckedAfterAVersion1HistoryIsQuarantined(t *testing.T) {
	genesisHash := chain.Hash{7}
	own := chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 1, Parent: genesisHash, OutcomesHash: chain.HashOutcomes(nil)}, nil, nil)}
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, storetest.BuildChain(20)[1:])
		saveSnapshotOfBlock(t, dataStore, own)
		require.NoError(t, dataStore.History.QuarantineForeign(genesisHash))
		require.NoError(t, dataStore.History.Append(own))
		require.Equal(t, []interval.Range{{First: 1, Last: 1}}, dataStore.History.ListCheckedRanges())
	})
}

func TestForeignSegmentsStayOnTheirFileSystem(t *testing.T) {
	own, files := storetest.BuildChain(40), storetest.SeparateDisks{Memory: vfs.NewMemory()}
	storetest.UseStore(t, store.Options{Files: files, RetentionBytes: 8 << 20}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, buildFork(own, 0)[1:20])
		saveSnapshotOfBlock(t, dataStore, own[35])
		require.NoError(t, dataStore.History.QuarantineForeign(own[0].ID))
		storetest.AppendBlocks(t, dataStore, own[15:])
	})
	require.Empty(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""))
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 15, Last: 40})
		storetest.CheckHistory(t, dataStore.History, own)
	})
	require.NoError(t, store.DeleteFiles(files, filepath.Dir(filepath.Dir(storetest.ListPaths(t, files, storage.HistoryDirectoryName, "")[0]))))
	require.Empty(t, storetest.ListPaths(t, files, storage.HistoryDirectoryName, ""))
}

func TestAbandonedDataDirectoryIsNotServedAfterAStateSync(t *testing.T) {
	own := storetest.BuildChain(40)
	abandoned := buildFork(own, 15)
	storetest.UseStore(t, storetest.NewTestOptions(vfs.NewMemory()), func(dataStore *store.Store) {
		dataStore.History.SetArchive(true)
		storetest.AppendBlocks(t, dataStore, abandoned[1:25])
		saveSnapshotOfBlock(t, dataStore, abandoned[20])
		saveSnapshotOfBlock(t, dataStore, own[35])
		require.NoError(t, dataStore.History.QuarantineForeign(own[0].ID))
		var violation error
		if block, err := dataStore.History.ReadBlock(15); err == nil && block.ID != own[15].ID {
			violation = errors.New("height 15 holds a block of the abandoned chain")
		}
		knownissue.ExpectFailure(t, "foreign-history-below-gap", violation)
	})
}
