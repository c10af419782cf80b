package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
)

// buildFork returns a chain that shares the blocks below forkHeight. Height 0 stands for the genesis.
func buildFork(blocks []chain.ExecutedBlock, forkHeight uint64) []chain.ExecutedBlock {
	fork, random := slices.Clone(blocks), rand.New(rand.NewPCG(7, 7))
	for height, parent := forkHeight, blocks[forkHeight].Parent; height < uint64(len(fork)); height++ {
		fork[height] = buildBlock(random, height, parent, 3)
		parent = fork[height].ID
	}
	return fork
}

// useMixedHistory calls use after QuarantineForeign on a store with one segment for each of runs, and a snapshot of blocks[35].
func useMixedHistory(t *testing.T, blocks []chain.ExecutedBlock, runs [][]chain.ExecutedBlock, use func(*History, vfs.FileSystem)) {
	t.Helper()
	files := vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		require.NoError(t, store.SaveSnapshot(NewManifest(35, blocks[35].ID, []byte{1}), []byte{1}))
	})
	for _, run := range runs {
		source := vfs.NewMemory()
		useStore(t, Options{Files: source, RetentionBytes: 8 << 20}, func(store *Store) { appendBlocks(t, store, run) })
		for _, path := range listPaths(t, source, historyDirectoryName, "") {
			writeFile(t, files, path, readFile(t, source, path))
		}
	}
	useStore(t, newTestOptions(files), func(store *Store) {
		require.NoError(t, store.History.QuarantineForeign(blocks[0].ID))
		use(store.History, files)
	})
}

func TestOnlyForeignSegmentsAreQuarantined(t *testing.T) {
	own := buildChain(40)
	otherNetwork := buildFork(own, 0)
	type runs = [][]chain.ExecutedBlock
	for name, test := range map[string]struct {
		runs             runs
		rangesAtStart    []Range
		quarantinedCount int
	}{
		"own with gaps and overlaps": {runs{own[1:9], own[3:6], own[7:12], own[20:25], own[30:38], own[32:34], own[38:]}, []Range{{1, 11}, {20, 24}, {30, 40}}, 0},
		"other network below a gap":  {runs{otherNetwork[1:9], otherNetwork[9:20], own[20:25], own[36:]}, []Range{{20, 24}, {36, 40}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			useMixedHistory(t, own, test.runs, func(history *History, files vfs.FileSystem) {
				requireRanges(t, history, test.rangesAtStart...)
				for gaps := history.ListBackfillRanges(); len(gaps) > 0; gaps = history.ListBackfillRanges() {
					require.NoError(t, backfillBelowChild(history, reverseBlocks(own[gaps[0].First:gaps[0].Last+1])))
				}
				requireRanges(t, history, Range{1, 40})
				checkHistory(t, history, own)
				require.Len(t, listPaths(t, files, quarantineDirectoryName, ""), test.quarantinedCount)
			})
		})
	}
}

func TestAbandonedBlocksBelowAGapAreNotServed(t *testing.T) {
	own := buildChain(40)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{buildFork(own, 15)[1:20], own[30:]}, func(history *History, _ vfs.FileSystem) {
		var violation error
		if block, err := history.ReadBlock(15); err == nil && block.ID != own[15].ID {
			violation = errors.New("height 15 holds a block of the abandoned chain")
		}
		knownissue.ExpectFailure(t, "foreign-history-below-gap", violation)
	})
}

func saveSnapshotOfBlock(t *testing.T, store *Store, block chain.ExecutedBlock) {
	t.Helper()
	require.NoError(t, store.SaveSnapshot(NewManifest(block.Height, block.ID, []byte{1}), []byte{1}))
}

func TestVersion2BlocksAreCheckedAfterAVersion1HistoryIsQuarantined(t *testing.T) {
	genesisHash := chain.Hash{7}
	own := chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: 1, Parent: genesisHash, OutcomesHash: chain.HashOutcomes(nil)}, nil, nil)}
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		appendBlocks(t, store, buildChain(20)[1:])
		saveSnapshotOfBlock(t, store, own)
		require.NoError(t, store.History.QuarantineForeign(genesisHash))
		require.NoError(t, store.History.Append(own))
		require.Equal(t, []Range{{1, 1}}, store.History.ListCheckedRanges())
	})
}

func TestForeignSegmentsStayOnTheirFileSystem(t *testing.T) {
	own, files := buildChain(40), separateDisks{vfs.NewMemory()}
	useStore(t, Options{Files: files, RetentionBytes: 8 << 20}, func(store *Store) {
		appendBlocks(t, store, buildFork(own, 0)[1:20])
		saveSnapshotOfBlock(t, store, own[35])
		require.NoError(t, store.History.QuarantineForeign(own[0].ID))
		appendBlocks(t, store, own[15:])
	})
	require.Empty(t, listPaths(t, files, quarantineDirectoryName, ""))
	useStore(t, newTestOptions(files), func(store *Store) {
		requireRanges(t, store.History, Range{15, 40})
		checkHistory(t, store.History, own)
	})
	require.NoError(t, deleteFiles(files, filepath.Dir(filepath.Dir(listPaths(t, files, historyDirectoryName, "")[0]))))
	require.Empty(t, listPaths(t, files, historyDirectoryName, ""))
}

func TestAbandonedDataDirectoryIsNotServedAfterAStateSync(t *testing.T) {
	own := buildChain(40)
	abandoned := buildFork(own, 15)
	useStore(t, newTestOptions(vfs.NewMemory()), func(store *Store) {
		store.History.SetArchive(true)
		appendBlocks(t, store, abandoned[1:25])
		saveSnapshotOfBlock(t, store, abandoned[20])
		saveSnapshotOfBlock(t, store, own[35])
		require.NoError(t, store.History.QuarantineForeign(own[0].ID))
		var violation error
		if block, err := store.History.ReadBlock(15); err == nil && block.ID != own[15].ID {
			violation = errors.New("height 15 holds a block of the abandoned chain")
		}
		knownissue.ExpectFailure(t, "foreign-history-below-gap", violation)
	})
}
