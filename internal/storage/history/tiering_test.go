package history_test

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

const (
	tieredHeight   = 200
	tieredAccounts = 40
	// tieredRetention makes segments of about eight blocks.
	tieredRetention = 128 << 10
)

// extendPaymentChain returns blocks, indexed by height, and more up to lastHeight. Their headers commit to their outcomes.
func extendPaymentChain(seed uint64, blocks []chain.ExecutedBlock, lastHeight uint64) []chain.ExecutedBlock {
	random, nextNonces := rand.New(rand.NewPCG(seed, 1)), map[uint32]uint64{}
	if blocks = slices.Clone(blocks); len(blocks) == 0 {
		blocks = storetest.BuildChain(0)
	}
	for height := uint64(len(blocks)); height <= lastHeight; height++ {
		transfers := make([]chain.Transfer, random.IntN(45))
		outcomes := make([]chain.Outcome, len(transfers))
		for index := range transfers {
			from := random.Uint32N(1 + random.Uint32N(tieredAccounts))
			transfers[index].Payment = chain.Payment{From: from, To: random.Uint32N(tieredAccounts), Nonce: seed<<32 + nextNonces[from], Reference: random.Uint64N(2)}
			if outcomes[index] = chain.Accepted + chain.Outcome(random.IntN(3)); outcomes[index].UsesNonce() {
				nextNonces[from]++
			} else {
				transfers[index].Nonce += 1 << 20 // No transfer uses it.
			}
		}
		header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: height, Parent: blocks[height-1].ID, OutcomesHash: chain.HashOutcomes(outcomes), TimeMs: int64(height)}
		blocks = append(blocks, chain.ExecutedBlock{Block: chain.NewBlock(header, nil, transfers), Outcomes: outcomes})
	}
	return blocks
}

// tieredArchive is an archive on real files, with directories as its stores.
type tieredArchive struct {
	*history.History
	t         *testing.T
	directory string
	options   store.Options
	opened    *store.Store
	blocks    []chain.ExecutedBlock
}

// unsyncedFiles saves the tests' time. It fails each write below fullDirectory.
type unsyncedFiles struct {
	vfs.OS
	fullDirectory *string
}

type unsyncedFile struct{ vfs.File }

func (f unsyncedFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if mode != vfs.ReadOnly && *f.fullDirectory != "" && strings.HasPrefix(path, *f.fullDirectory) {
		return nil, syscall.ENOSPC
	}
	file, err := f.OS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

func (unsyncedFiles) SyncDirectory(string) error         { return nil }
func (unsyncedFiles) GetFreeBytes(string) (int64, error) { return 1 << 40, nil }
func (unsyncedFile) Sync() error                         { return nil }

// newTieredArchive stores blocks from firstHeight on.
func newTieredArchive(t *testing.T, blocks []chain.ExecutedBlock, firstHeight int, isDurable bool, storeDirectories ...string) *tieredArchive {
	a := &tieredArchive{t: t, directory: t.TempDir(), blocks: blocks, options: store.Options{
		Files: unsyncedFiles{fullDirectory: new("")}, Archive: true, RetentionBytes: tieredRetention, Stores: history.StoreConfig{IsDurable: isDurable}, MarksNewStores: true,
	}}
	for _, directory := range storeDirectories {
		a.options.Stores.URLs = append(a.options.Stores.URLs, "file://"+directory)
	}
	a.openStore()
	t.Cleanup(func() { require.NoError(t, a.opened.Close()) })
	storetest.AppendBlocks(t, a.opened, blocks[firstHeight:])
	require.NoError(t, storetest.SaveBlockSnapshot(a.opened, blocks[tieredHeight-10]))
	require.NoError(t, a.SetAccumulator(storetest.BuildAccumulator(16, blocks)))
	return a
}

func (a *tieredArchive) openStore() {
	var err error
	a.opened, err = store.Open(a.directory, a.options)
	require.NoError(a.t, err)
	a.History = a.opened.History
	a.opened.SetSchedule(chain.Parameters{SnapshotInterval: 10, Depth: 4})
}

// restart calls change while the archive is closed.
func (a *tieredArchive) restart(change func()) {
	require.NoError(a.t, a.opened.Close())
	change()
	a.openStore()
	require.NoError(a.t, a.SetAccumulator(storetest.BuildAccumulator(16, a.blocks)))
}

// runUpdates works for duration of virtual time.
func (a *tieredArchive) runUpdates(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		hasRuns, _ := a.UpdateIndex(a.t.Context()) // A deleted index is reported once.
		hasObjects, err := a.UpdateStores(a.t.Context())
		if require.NoError(a.t, err); !hasRuns && !hasObjects {
			time.Sleep(time.Second)
		}
	}
}

func runAtOnce(work func()) error {
	work()
	return nil
}

func scanStatement(blocks []chain.ExecutedBlock, account uint32) (entries []chain.StatementEntry) {
	for _, block := range blocks {
		for index, transfer := range block.Transfers {
			if transfer.From == account || transfer.To == account {
				entries = append(entries, chain.StatementEntry{Location: chain.Location{Height: block.Height, Index: index}, Payment: transfer.Payment, Outcome: block.Outcomes[index], TimeMs: block.TimeMs})
			}
		}
	}
	return entries
}

// requireWhole compares every block, look-up and statement with the chain.
func (a *tieredArchive) requireWhole() {
	a.t.Helper()
	lastHeight := uint64(len(a.blocks) - 1)
	require.Equal(a.t, []interval.Range{{First: 1, Last: lastHeight}}, a.ListSearchableRanges())
	storetest.CheckHistory(a.t, a.History, a.blocks)
	for _, order := range [][2]uint64{{1, lastHeight}, {lastHeight, 1}} {
		read, err := readBlockRange(a.History, order[0], order[1], math.MaxInt)
		require.NoError(a.t, err)
		require.Len(a.t, read, int(lastHeight))
	}
	for account, limit := range map[uint32]int{0: 7, 1: 1000, tieredAccounts - 1: 1, tieredAccounts: 5} {
		var entries []chain.StatementEntry
		for next := (chain.Location{Height: 1}); next.Height <= lastHeight; {
			page := chain.Statement{Account: account, LastHeight: lastHeight, Limit: limit, Next: next}
			for !page.IsFinished() {
				if interval.Contains(a.ListIndexedRanges(), page.Next.Height) {
					require.NoError(a.t, a.ExtendStatement(&page, runAtOnce))
				} else {
					require.NoError(a.t, a.ScanStatement(&page))
				}
			}
			require.LessOrEqual(a.t, len(page.Entries), limit)
			entries, next = append(entries, page.Entries...), page.Next
		}
		require.Equal(a.t, scanStatement(a.blocks, account), entries, "account %d", account)
	}
}

func listObjectPaths(t *testing.T, storeDirectory string) []string {
	paths, err := filepath.Glob(filepath.Join(storeDirectory, history.BlockObjectPrefix, "0*"))
	require.NoError(t, err)
	return paths
}

// listStoreFiles is listObjectPaths with the markers and any other file.
func listStoreFiles(t *testing.T, storeDirectory string) []string {
	paths, err := filepath.Glob(filepath.Join(storeDirectory, history.BlockObjectPrefix, "*"))
	require.NoError(t, err)
	return paths
}

func TestSegmentsAreDroppedOnlyWithEnoughCopies(t *testing.T) {
	blocks := extendPaymentChain(1, nil, tieredHeight)
	for _, test := range []struct {
		storeCount           int
		isDurable, isDropped bool
	}{{0, false, false}, {1, false, false}, {1, true, true}, {2, false, true}} {
		synctest.Test(t, func(t *testing.T) {
			directories := []string{t.TempDir(), t.TempDir()}[:test.storeCount]
			a := newTieredArchive(t, blocks, 1, test.isDurable, directories...)
			a.runUpdates(2 * time.Second)
			require.Equal(t, test.isDropped, a.IsOnlyInStores(1) && a.IsOnlyInStores(tieredHeight/2), "%+v", test)
			require.False(t, a.IsOnlyInStores(tieredHeight-9))
			require.Greater(t, a.ListIndexedRanges()[0].Last, uint64(tieredHeight-20))
			for _, directory := range directories {
				require.Greater(t, len(listObjectPaths(t, directory)), 20)
			}
			a.requireWhole()
			appendedBytes := a.GetAppendedBytes()
			next := extendPaymentChain(3, blocks, tieredHeight+10)
			storetest.AppendBlocks(t, a.opened, next[tieredHeight+1:])
			require.Equal(t, test.isDropped, a.GetAppendedBytes()-appendedBytes < 4000, "the forecast counts only what stays on the disk")
			a.blocks = next
			a.restart(func() {})
			require.NoError(t, a.OpenIndex())
			a.requireWhole()
		})
	}
}

func TestNewArchiveAdoptsTheStoreAndWritesNothingToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks, directory := extendPaymentChain(1, nil, tieredHeight), t.TempDir()
		// Another network shares the store.
		newTieredArchive(t, extendPaymentChain(2, nil, tieredHeight), 1, true, directory).runUpdates(time.Second)
		newTieredArchive(t, blocks, 1, true, directory).runUpdates(time.Second)
		paths := listStoreFiles(t, directory)
		added := newTieredArchive(t, blocks, tieredHeight-12, true)
		added.restart(func() {
			added.options.Stores.URLs, added.options.MarksNewStores = []string{"file://" + directory}, false
		})
		require.Empty(t, added.ListBackfillRanges(), "the store was not listed yet")
		added.runUpdates(2 * time.Second)
		added.requireWhole()
		require.Equal(t, paths, listStoreFiles(t, directory))

		// One copy in a store that is not durable is too few, so the blocks return to the disk.
		cautious := newTieredArchive(t, blocks, tieredHeight-12, false, directory)
		cautious.runUpdates(2 * time.Second)
		require.Empty(t, cautious.ListStubRanges())
		cautious.requireWhole()
	})
}

var objectFaults = map[string]func(path string) error{
	"lost":      os.Remove,
	"truncated": func(path string) error { return os.Truncate(path, 100) },
	"altered": func(path string) error {
		data, err := os.ReadFile(path)
		for offset := 50; offset < len(data); offset += 100 {
			data[offset]++
		}
		if err != nil {
			return err
		}
		return os.WriteFile(path, data, 0o600)
	},
}

func TestFaultyObjectIsReportedAndRepairedFromTheOtherStore(t *testing.T) {
	for name, applyFault := range objectFaults {
		synctest.Test(t, func(t *testing.T) {
			directories := []string{t.TempDir(), t.TempDir()}
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, false, directories...)
			a.runUpdates(time.Second)
			for index, directory := range directories {
				path := listObjectPaths(t, directory)[index]
				intact := storetest.ReadFile(t, vfs.OS{}, path)
				require.NoError(t, applyFault(path))
				if index == 0 { // The other fault is found without a client's read.
					a.requireWhole()
				}
				a.runUpdates(90 * time.Second)
				status := a.ListStoreStatuses()[index]
				require.Equal(t, []int{1, 0}, []int{status.FaultCount, status.OpenFaultCount}, name)
				require.ErrorContains(t, status.LastFault, filepath.Base(path))
				require.Equal(t, intact, storetest.ReadFile(t, vfs.OS{}, path))
			}
		})
	}
}

func TestObjectThatEveryStoreLacksIsAGapUntilItReturns(t *testing.T) {
	for name, applyFault := range objectFaults {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
			a.runUpdates(time.Second)
			path := listObjectPaths(t, directory)[3]
			object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(path))
			intact := storetest.ReadFile(t, vfs.OS{}, path)
			loseObject := func() {
				a.restart(func() { require.NoError(t, applyFault(path)) }) // That empties the cache.
				require.NoError(t, a.OpenIndex())
				_, err := a.ReadBlock(object.Heights.First)
				require.ErrorIs(t, err, storage.ErrStoresUnavailable, name)
				page := chain.Statement{LastHeight: tieredHeight, Limit: 1000, Next: chain.Location{Height: 1}}
				require.ErrorIs(t, a.ExtendStatement(&page, runAtOnce), storage.ErrStoresUnavailable)
				require.Equal(t, scanStatement(a.blocks[:page.Next.Height], 0), page.Entries)
				a.runUpdates(25 * time.Second)
				require.Equal(t, []interval.Range{object.Heights}, a.ListBackfillRanges(), name)
				require.Empty(t, a.ListWithheldRanges())
				intactRanges, err := history.ListIntactRanges(t.Context(), a.directory)
				require.NoError(t, err)
				require.Equal(t, a.ListRanges(), interval.Merge(intactRanges))
			}
			loseObject()
			require.NoError(t, os.WriteFile(path, intact, 0o600))
			a.runUpdates(15 * time.Second)
			a.requireWhole()

			loseObject()
			require.NoError(t, storetest.BackfillBelowChild(a.History, storetest.ReverseBlocks(a.blocks[object.Heights.First:object.Heights.Last+1])))
			a.runUpdates(2 * time.Second)
			require.Equal(t, intact, storetest.ReadFile(t, vfs.OS{}, path))
			require.True(t, a.IsOnlyInStores(object.Heights.First))
			a.requireWhole()
		})
	}
}

func TestSegmentStaysWhileAStoreIsFullOrHasAlteredItsObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directories := []string{t.TempDir(), t.TempDir()}
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, false, directories...)
		fullDirectory := a.options.Files.(unsyncedFiles).fullDirectory
		*fullDirectory = directories[1]
		a.runUpdates(15 * time.Second)
		require.Empty(t, a.ListStubRanges())
		require.NoError(t, a.ListStoreStatuses()[0].Err)
		require.ErrorIs(t, a.ListStoreStatuses()[1].Err, syscall.ENOSPC)

		// The full store lists every object, but none is intact.
		require.NoError(t, os.CopyFS(directories[1], os.DirFS(directories[0])))
		for _, path := range listObjectPaths(t, directories[1]) {
			require.NoError(t, objectFaults["altered"](path))
		}
		a.runUpdates(15 * time.Second)
		require.Empty(t, a.ListStubRanges())
		*fullDirectory = ""
		a.runUpdates(15 * time.Second)
		require.True(t, a.IsOnlyInStores(1))
		require.NoError(t, a.ListStoreStatuses()[1].Err)
		a.requireWhole()
	})
}

func TestUnmountedStoreLosesNoHeightAndIsNotCreatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "store")
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
		a.runUpdates(time.Second)
		require.NoError(t, os.Rename(directory, directory+".away"))
		for range 2 {
			a.runUpdates(15 * time.Second)
			require.ErrorIs(t, a.ListStoreStatuses()[0].Err, os.ErrNotExist)
			require.NoDirExists(t, directory)
			storetest.RequireRanges(t, a.History, interval.Range{First: 1, Last: tieredHeight})
			_, err := a.FindLocalNonceUse(chain.NonceKey{Nonce: 1 << 32})
			require.ErrorIs(t, err, storage.ErrOnlyInStores)
			_, err = a.FindNonceUse(chain.NonceKey{Nonce: 1 << 32})
			require.ErrorIs(t, err, storage.ErrStoresUnavailable)
			a.restart(func() {})
		}
		require.NoError(t, os.Rename(directory+".away", directory))
		require.NoError(t, a.OpenIndex())
		a.requireWhole()
	})
}

func TestDamagedStubAndIndexAreRebuiltFromTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, t.TempDir())
		a.runUpdates(time.Second)
		a.restart(func() {
			stubs, _ := filepath.Glob(filepath.Join(a.directory, "history", "*.stub"))
			tables, _ := filepath.Glob(filepath.Join(a.directory, "index", "*.sst"))
			require.NoError(t, os.Remove(stubs[2]))
			require.NoError(t, os.Truncate(stubs[5], 100))
			for _, path := range append(tables, stubs[8]) {
				storetest.FlipBit(t, vfs.OS{}, path, 40)
			}
		})
		require.NotContains(t, a.ListSearchableRanges(), interval.Range{First: 1, Last: tieredHeight})
		_ = a.OpenIndex() // It may find the damage.
		_, err := a.FindNonceUse(chain.NonceKey{Nonce: 1 << 32})
		require.Error(t, err)
		for range a.Scrub(math.MaxInt64) {
		}
		require.NoError(t, a.Sync())
		a.runUpdates(3 * time.Second)
		a.requireWhole()
	})
}

func TestStubsAndIndexOfAnAbandonedBranchAreNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, t.TempDir())
		a.runUpdates(time.Second)
		paths := listObjectPaths(t, strings.TrimPrefix(a.options.Stores.URLs[0], "file://"))
		object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(paths[10]))
		forkHeight := object.Heights.First + 1
		require.Less(t, forkHeight, object.Heights.Last)

		a.blocks = extendPaymentChain(2, a.blocks[:forkHeight], tieredHeight)
		require.NoError(t, a.SetAccumulator(storetest.BuildAccumulator(16, a.blocks)))
		require.Empty(t, a.ListIndexedRanges())
		require.NoError(t, a.BackfillFrom(a.blocks[tieredHeight].ID, storetest.ReverseBlocks(a.blocks[forkHeight:])))
		a.runUpdates(3 * time.Second)
		a.requireWhole()
		_, err := a.FindNonceUse(chain.NonceKey{Nonce: 1<<32 + 300})
		require.ErrorIs(t, err, storage.ErrNotStored)
	})
}

func TestToolsReadTheStubsOfAStoppedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, t.TempDir())
		a.runUpdates(time.Second)
		stored, err := history.ListStoredRanges(a.directory)
		require.NoError(t, err)
		require.Equal(t, a.ListRanges(), interval.Merge(stored))
		block, err := history.ReadStoredBlock(a.directory, 5)
		require.NoError(t, err)
		require.Equal(t, a.blocks[5].Bytes(), block.Bytes())
		for last := uint64(tieredHeight); last > 0; {
			encoded, err := history.ReadHighestRun(t.Context(), a.directory, interval.Range{First: 1, Last: last}, 1<<20)
			require.NoError(t, err)
			run, err := history.DecodeBlocks(encoded)
			require.NoError(t, err)
			require.Equal(t, a.blocks[last].ID, run[0].ID)
			last -= uint64(len(run))
		}
	})
}

func TestAdoptedObjectsAreIndexedBeforeTheyFillARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks, directory := extendPaymentChain(1, nil, tieredHeight), t.TempDir()
		newTieredArchive(t, blocks, 1, true, directory).runUpdates(time.Second)
		added := newTieredArchive(t, blocks, tieredHeight-12, true)
		added.restart(func() {
			added.options.Stores.URLs, added.options.MarksNewStores, added.options.RetentionBytes = []string{"file://" + directory}, false, 1<<30
		})
		added.runUpdates(2 * time.Second)
		require.NotEmpty(t, added.ListStubRanges())
		added.requireWhole()
	})
}
