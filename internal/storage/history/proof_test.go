package history_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

const testSpanLength = 8

// buildFork returns a chain that shares the blocks below forkHeight. Height 0 stands for the genesis.
func buildFork(blocks []chain.ExecutedBlock, forkHeight uint64) []chain.ExecutedBlock {
	return rebuildChain(blocks, forkHeight, func(header *chain.Header) { header.Position++ })
}

// buildSwitchedChain returns a chain whose blocks above baseHeight have chain.Format1.
func buildSwitchedChain(lastHeight, baseHeight uint64) []chain.ExecutedBlock {
	blocks := storetest.BuildChain(lastHeight)
	return rebuildChain(blocks, baseHeight+1, func(header *chain.Header) {
		header.Format, header.Rules, header.OutcomesHash = chain.Format1, chain.Rules2, chain.HashOutcomes(blocks[header.Height].Outcomes)
	})
}

// rebuildChain returns blocks with alter applied to each header from firstHeight on.
func rebuildChain(blocks []chain.ExecutedBlock, firstHeight uint64, alter func(*chain.Header)) []chain.ExecutedBlock {
	rebuilt := slices.Clone(blocks)
	for height := firstHeight; height < uint64(len(blocks)); height++ {
		header := blocks[height].Header
		if alter(&header); height > 0 {
			header.Parent = rebuilt[height-1].ID
		}
		rebuilt[height].Block = chain.NewBlock(header, nil, blocks[height].Transfers)
	}
	return rebuilt
}

// setHead makes the last of blocks the head of blockHistory.
func setHead(t *testing.T, blockHistory *history.History, blocks []chain.ExecutedBlock) {
	t.Helper()
	require.NoError(t, blockHistory.SetAccumulator(storetest.BuildAccumulator(testSpanLength, blocks)))
}

func listIDs(blocks []chain.ExecutedBlock, span ancestry.Span) (ids ancestry.IDList) {
	for _, block := range blocks[span.First : span.Last+1] {
		ids = append(ids, block.ID)
	}
	return ids
}

// supplyIDLists stores each list of blocks that has a hash, as a peer would supply it.
func supplyIDLists(blockHistory *history.History, blocks []chain.ExecutedBlock) error {
	accumulator := blockHistory.GetAccumulator()
	for span := accumulator.GetSpan(1); span.First <= accumulator.GetHead().Height; span = accumulator.GetSpan(span.Last + 1) {
		if !span.Hash.IsZero() {
			if err := blockHistory.StoreIDList(span, listIDs(blocks, span)); err != nil {
				return err
			}
		}
	}
	return blockHistory.ProveWithheld()
}

// copySegment writes run into the history of files as one segment, as a restore of single files would.
func copySegment(t *testing.T, files vfs.FileSystem, run []chain.ExecutedBlock, isDescending bool) {
	t.Helper()
	source := vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: source, RetentionBytes: 8 << 20}, func(dataStore *store.Store) {
		if isDescending {
			require.NoError(t, dataStore.History.BackfillFrom(run[len(run)-1].ID, storetest.ReverseBlocks(run)))
		} else {
			storetest.AppendBlocks(t, dataStore, run)
		}
	})
	for _, path := range storetest.ListPaths(t, source, storage.HistoryDirectoryName, "") {
		storetest.WriteFile(t, files, path, storetest.ReadFile(t, source, path))
	}
}

// useMixedHistory calls use on a history with one segment for each of runs, whose head is the last of blocks.
func useMixedHistory(t *testing.T, blocks []chain.ExecutedBlock, runs [][]chain.ExecutedBlock, use func(*history.History, vfs.FileSystem)) {
	t.Helper()
	files := vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) { saveSnapshotOfBlock(t, dataStore, blocks[35]) })
	for _, run := range runs {
		copySegment(t, files, run, false)
	}
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		setHead(t, dataStore.History, blocks)
		use(dataStore.History, files)
	})
}

func TestOnlyForeignSegmentsAreQuarantined(t *testing.T) {
	own := buildSwitchedChain(40, 0)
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
				storetest.CheckHistory(t, blockHistory, own)
				require.NoError(t, supplyIDLists(blockHistory, own))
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
	for name, baseHeight := range map[string]uint64{"with span hashes": 0, "with parent links only": 40} {
		t.Run(name, func(t *testing.T) {
			own := buildSwitchedChain(40, baseHeight)
			useMixedHistory(t, own, [][]chain.ExecutedBlock{buildFork(own, 15)[1:20], own[30:]}, func(blockHistory *history.History, files vfs.FileSystem) {
				storetest.CheckHistory(t, blockHistory, own)
				require.Equal(t, []interval.Range{{First: 1, Last: 19}}, blockHistory.ListWithheldRanges())
				require.NoError(t, supplyIDLists(blockHistory, own))
				for height := 29; height >= 15; height-- {
					require.NoError(t, storetest.BackfillBelowChild(blockHistory, own[height:height+1]))
					storetest.CheckHistory(t, blockHistory, own)
				}
				storetest.RequireRanges(t, blockHistory, interval.Range{First: 1, Last: 40})
				require.Len(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""), 1)
			})
		})
	}
}

func TestWrongHashOfABaseSpanQuarantinesNothing(t *testing.T) {
	own := buildSwitchedChain(40, 32)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{own[1:9], own[30:]}, func(blockHistory *history.History, files vfs.FileSystem) {
		wrongIDs := listIDs(buildFork(own, 1), blockHistory.GetAccumulator().GetSpan(1))
		accumulator := blockHistory.GetAccumulator().RecordSpans(&chain.SpanRecord{BaseID: own[32].ID, FirstHeight: 1, Hashes: []chain.Hash{wrongIDs.ComputeHash()}})
		require.NoError(t, blockHistory.StoreIDList(accumulator.GetSpan(1), wrongIDs))
		require.NoError(t, blockHistory.SetAccumulator(accumulator))
		require.NoError(t, storetest.BackfillBelowChild(blockHistory, storetest.ReverseBlocks(own[9:30])))
		storetest.RequireRanges(t, blockHistory, interval.Range{First: 1, Last: 40})
		require.Equal(t, own[3].ID, blockHistory.FindAncestorID(3))
		require.Empty(t, storetest.ListPaths(t, files, storage.QuarantineDirectoryName, ""))
	})
}

func TestBlocksBelowALostBaseBlockNeedAdoption(t *testing.T) {
	own := buildSwitchedChain(40, 30)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{own[1:12], own[14:]}, func(blockHistory *history.History, _ vfs.FileSystem) {
		recordSpans := func(adopted []interval.Range) {
			for record := blockHistory.DeriveSpanRecord(adopted); record != nil; record = blockHistory.DeriveSpanRecord(adopted) {
				blockHistory.AdvanceAccumulator(blockHistory.GetAccumulator().RecordSpans(record))
			}
			require.NoError(t, blockHistory.ProveWithheld())
		}
		recordSpans(nil)
		require.Len(t, blockHistory.GetAccumulator().ListUnrecordedSpans(), 2)
		storetest.RequireRanges(t, blockHistory, interval.Range{First: 14, Last: 40})
		recordSpans(blockHistory.ListWithheldRanges())
		storetest.RequireRanges(t, blockHistory, interval.Range{First: 1, Last: 11}, interval.Range{First: 14, Last: 40})
		require.Zero(t, blockHistory.FindAncestorID(12))
	})
}

func TestBlocksThatWereProvenBeforeAGapCanBeAdopted(t *testing.T) {
	own := buildSwitchedChain(40, 30)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{own[1:12], own[12:14], own[14:]}, func(blockHistory *history.History, files vfs.FileSystem) {
		require.NoError(t, errors.Join(files.Remove(blockHistory.FindSegment(12).GetPath()), blockHistory.UnlistDeleted()))
		recordSpans := func(adopted []interval.Range) {
			for record := blockHistory.DeriveSpanRecord(adopted); record != nil; record = blockHistory.DeriveSpanRecord(adopted) {
				blockHistory.AdvanceAccumulator(blockHistory.GetAccumulator().RecordSpans(record))
			}
		}
		recordSpans(nil)
		require.Empty(t, blockHistory.ListWithheldRanges())
		require.True(t, interval.Contains(blockHistory.ListUnrecordedRanges(), 11))
		recordSpans(blockHistory.ListUnrecordedRanges())
		require.Empty(t, blockHistory.GetAccumulator().ListUnrecordedSpans())
	})
}

func TestConfirmationsOfRefutedBlocksAreRemoved(t *testing.T) {
	own := storetest.BuildChain(40)
	useMixedHistory(t, own, [][]chain.ExecutedBlock{buildFork(own, 15)[1:20], own[30:]}, func(blockHistory *history.History, _ vfs.FileSystem) {
		require.NoError(t, blockHistory.ConfirmOutcomes([]interval.Range{{First: 1, Last: 19}}, nil))
		require.NoError(t, storetest.BackfillBelowChild(blockHistory, storetest.ReverseBlocks(own[15:30])))
		require.Equal(t, []interval.Range{{First: 1, Last: 14}}, blockHistory.ListCheckedRanges())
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
		require.NoError(t, dataStore.History.SetAccumulator(ancestry.New(testSpanLength, ancestry.Head{BlockID: genesisHash})))
		require.NoError(t, dataStore.History.Append(own))
		require.Equal(t, []interval.Range{{First: 1, Last: 1}}, dataStore.History.ListCheckedRanges())
	})
}

func TestForeignSegmentsStayOnTheirFileSystem(t *testing.T) {
	own, files := buildSwitchedChain(40, 0), storetest.SeparateDisks{Memory: vfs.NewMemory()}
	storetest.UseStore(t, store.Options{Files: files, RetentionBytes: 8 << 20}, func(dataStore *store.Store) {
		storetest.AppendBlocks(t, dataStore, buildFork(own, 0)[1:20])
		saveSnapshotOfBlock(t, dataStore, own[35])
		setHead(t, dataStore.History, own[:15])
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
		setHead(t, dataStore.History, own[:36])
		storetest.CheckHistory(t, dataStore.History, own)
		require.Equal(t, []interval.Range{{First: 1, Last: 24}}, dataStore.History.ListWithheldRanges())
	})
}
