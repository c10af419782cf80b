package migrate

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

const (
	markDirectory = "/marks"
	identityPath  = storetest.TestDirectory + "/log/identity"
)

// loadStoredNode returns n0 of the network that scripts/store-network.sh stored, without the files that would expose it as a copy.
func loadStoredNode(t *testing.T, release int) (*vfs.Memory, Directory) {
	file, err := os.Open(fmt.Sprintf("../../verify/e2e/testdata/release%d.tar.gz", release))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	files := vfs.NewMemory()
	directory := Directory{Files: files, Path: storetest.TestDirectory, NodeName: "n0"}
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files, directory
		}
		require.NoError(t, err)
		data, err := io.ReadAll(archive)
		require.NoError(t, err)
		switch name, isData := strings.CutPrefix(header.Name, "network/nodes/n0/data/"); {
		case isData && header.Typeflag == tar.TypeReg && name != wal.OriginFileName:
			err = vfs.WriteAtomically(files, filepath.Join(directory.Path, name), data)
		case name == "network/genesis/"+chain.GenesisFileName:
			directory.Genesis, err = chain.DecodeGenesis(data)
		case name == "network/genesis/"+chain.AccountsFileName:
			directory.Accounts = data
		}
		require.NoError(t, err)
	}
}

func listRecords(t *testing.T, files vfs.FileSystem) (records []chain.Record) {
	require.NoError(t, wal.NewClosedLog(files, storetest.TestDirectory).ScanRecords(func(record chain.Record) { records = append(records, record) }))
	require.NotEmpty(t, records)
	return records
}

func forbidWrites(t *testing.T, files *vfs.Memory) {
	files.SetFault(func(operation vfs.Operation, path string) error {
		if filepath.Base(path) != storage.LockFileName {
			t.Errorf("operation %v on %s, expected no write", operation, path)
		}
		return nil
	})
}

func removeFiles(t *testing.T, files vfs.FileSystem, subdirectory string) {
	entries, err := files.ListFiles(filepath.Join(storetest.TestDirectory, subdirectory))
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, vfs.RemoveDurably(files, filepath.Join(storetest.TestDirectory, subdirectory, entry.Name)))
	}
}

// migratedNode is what every migration of one directory must yield.
type migratedNode struct {
	key                         chain.ValidatorID
	records                     []chain.Record
	storedRanges, checkedRanges []interval.Range
	isUnverified                bool
}

// finishMigration does what a starting node does.
func finishMigration(t *testing.T, directory Directory) (result migratedNode) {
	isNeeded, err := store.NeedsMigration(directory.Files, directory.Path)
	require.NoError(t, err)
	if isNeeded {
		report, err := directory.Run(t.Context(), markDirectory)
		require.NoError(t, err)
		require.Empty(t, report.UnprovenRanges)
	}
	expected := label.Label{GenesisHash: directory.Genesis.Hash, NodeName: "n0"}
	require.NoError(t, label.Classify(expected, label.Observe(directory.Files, directory.Path)).Err())
	storetest.UseStore(t, store.Options{Files: directory.Files, MarkDirectory: markDirectory}, func(opened *store.Store) {
		result = migratedNode{opened.GetIdentity(), listRecords(t, directory.Files), opened.History.ListRanges(), opened.History.ListCheckedRanges(), opened.Log.IsUnverified()}
	})
	quarantined, err := directory.Files.ListFiles(filepath.Join(directory.Path, storage.QuarantineDirectoryName))
	require.NoError(t, err)
	require.Empty(t, quarantined)
	return result
}

func TestMigrationSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	for release := 1; release <= 3; release++ {
		t.Run(fmt.Sprint("release", release), func(t *testing.T) {
			t.Parallel()
			stored, directory := loadStoredNode(t, release)
			storedIdentity := storetest.ReadFile(t, stored, identityPath)
			directory.Files = storetest.CloneDisk(stored)
			expected := finishMigration(t, directory)
			require.Equal(t, listRecords(t, stored), expected.records)
			require.Equal(t, fmt.Sprintf("%x", storedIdentity[frame.HeaderSize:][:8]), expected.key.String())
			require.EqualValues(t, 1, expected.checkedRanges[0].First)
			require.GreaterOrEqual(t, expected.checkedRanges[0].Last+directory.Genesis.Parameters.Depth, expected.storedRanges[0].Last)

			random := rand.New(rand.NewPCG(uint64(release), 0))
			for operationCount, err := 0, storetest.ErrCrashed; err != nil; operationCount++ {
				files := storetest.CloneDisk(stored)
				storetest.FailOperationsAfter(files, operationCount)
				directory.Files = files
				if _, err = directory.Run(t.Context(), markDirectory); err != nil {
					require.ErrorIs(t, err, storetest.ErrCrashed)
				} else {
					t.Logf("%d operations", operationCount)
				}
				for _, survival := range []float64{0, 0.5, 1} {
					directory.Files = files.CutPower(random, survival)
					if string(storetest.ReadFile(t, directory.Files, identityPath)) == string(storedIdentity) {
						for _, part := range label.Observe(directory.Files, directory.Path) {
							require.Nil(t, part.Label, "the marker precedes every conversion")
						}
					}
					require.Equal(t, expected, finishMigration(t, directory), "after %d operations", operationCount)
				}
			}
		})
	}
}

func TestStoreOpensOnlyAfterTheMigration(t *testing.T) {
	files, directory := loadStoredNode(t, 3)
	openStore := func() error {
		return store.Use(directory.Path, store.Options{Files: files}, func(*store.Store) error { return nil })
	}
	require.ErrorIs(t, openStore(), wal.ErrUnmigrated)
	require.NoError(t, wal.NewClosedLog(files, directory.Path).WriteStage(wal.StageMigrating))
	const frameVersionOffset = 2
	require.EqualValues(t, 2, storetest.ReadFile(t, files, identityPath)[frameVersionOffset])
	require.ErrorIs(t, openStore(), wal.ErrUnmigrated)
	finishMigration(t, directory)
}

// rewriteLogEnd replaces the log from its last commit on. rewrite gets that commit's frame, and the position after it.
func rewriteLogEnd(t *testing.T, files vfs.FileSystem, rewrite func(lastFrame []byte, end frame.Position) []byte) {
	paths := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")
	require.Len(t, paths, 1)
	data := storetest.ReadFile(t, files, paths[0])
	var lastOffset int64
	length, _, err := frame.Scan(data, "", 1, func(offset int64, _ []byte) error {
		lastOffset = offset
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, vfs.WriteAtomically(files, paths[0], data[:lastOffset], rewrite(data[lastOffset:length], frame.Position{FileNumber: 1, Offset: length})))
}

func TestErasedLastCommitIsRepairedOrMakesTheLogUnverified(t *testing.T) {
	for release := 1; release <= 3; release++ {
		files, directory := loadStoredNode(t, release)
		records := listRecords(t, files)
		rewriteLogEnd(t, files, func(lastFrame []byte, _ frame.Position) []byte { return make([]byte, len(lastFrame)) })
		result := finishMigration(t, directory)
		hasLogEnd := release == 3
		require.Equal(t, !hasLogEnd, result.isUnverified, "release %d", release)
		require.Equal(t, hasLogEnd, len(result.records) == len(records), "release %d", release)
	}
}

func TestClosedLogStaysVerified(t *testing.T) {
	for release := 1; release <= 3; release++ {
		files, directory := loadStoredNode(t, release)
		rewriteLogEnd(t, files, func(lastFrame []byte, end frame.Position) []byte {
			return append(lastFrame, frame.EncodeMarker(frame.Synced, end)...)
		})
		require.False(t, finishMigration(t, directory).isUnverified, "release %d", release)
	}
}

// Release 2 leaves log/end as it is.
func TestLogEndOfRelease3ProvesNothingAfterARollback(t *testing.T) {
	files, directory := loadStoredNode(t, 3)
	for range 2 {
		rewriteLogEnd(t, files, func(lastFrame []byte, end frame.Position) []byte {
			return append(lastFrame, frame.Finish(frame.Begin(nil), frame.Data, end, end.Offset)...)
		})
	}
	require.True(t, finishMigration(t, directory).isUnverified)
}

func TestDirectoryWithAnEmptyPartIsNotLabeled(t *testing.T) {
	for _, subdirectory := range []string{storage.LogDirectoryName, storage.SnapshotDirectoryName, storage.HistoryDirectoryName} {
		files, directory := loadStoredNode(t, 2)
		removeFiles(t, files, subdirectory)
		forbidWrites(t, files)
		_, err := directory.Run(t.Context(), markDirectory)
		require.ErrorAs(t, err, new(*label.UnavailableError))
		require.ErrorContains(t, err, subdirectory+" has no label")
	}
	isNeeded, err := store.NeedsMigration(vfs.NewMemory(), storetest.TestDirectory)
	require.NoError(t, err)
	require.False(t, isNeeded)
}

func TestDataOfAnotherNetworkIsNotLabeled(t *testing.T) {
	files, _ := loadStoredNode(t, 2)
	_, directory := loadStoredNode(t, 3)
	directory.Files = files
	forbidWrites(t, files)
	_, err := directory.Run(t.Context(), markDirectory)
	require.ErrorIs(t, err, execution.ErrOtherNetwork)
}

func TestDirectoryWithoutAKeyKeepsItsRecords(t *testing.T) {
	files, directory := loadStoredNode(t, 2)
	records := listRecords(t, files)
	require.NoError(t, files.Remove(identityPath))
	require.Equal(t, records, finishMigration(t, directory).records)
}

// The last block is undecided, and no block has the new version yet.
func TestRuleVersionThatAnUndecidedBlockActivatesIsRefusedWithoutAWrite(t *testing.T) {
	validator := chain.Validator{ID: 1, Name: "n0", Site: "site0"}
	accounts := make(chain.Accounts, 2*chain.AccountSize)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{validator})
	require.NoError(t, err)
	files, state := vfs.NewMemory(), execution.NewState(genesis, accounts)
	unknownRules := state.GetHighestRules() + 1
	block, result := state.Build(nil, chain.Header{}, []chain.RosterChange{
		{Kind: chain.Announce, Validator: validator, Rules: unknownRules}, {Kind: chain.Activate, Validator: validator, Rules: unknownRules},
	}, nil)
	require.Equal(t, unknownRules, result.Schedule.InForce)
	storetest.UseStore(t, store.Options{Files: files}, func(opened *store.Store) {
		require.NoError(t, opened.Log.Commit([]chain.Record{{Kind: chain.BlockRecord, Height: 1, BlockID: block.ID, Block: block}}))
	})
	forbidWrites(t, files)
	_, err = Directory{files, storetest.TestDirectory, "n0", genesis, accounts, false}.Run(t.Context(), markDirectory)
	require.ErrorAs(t, err, new(*execution.UnknownRulesError))
}

func TestPrunedLogProvesThatASnapshotExisted(t *testing.T) {
	observed, parameters := label.Observation{{}, {Path: storage.SnapshotDirectoryName}}, chain.DefaultParameters()
	replay := logReplay{acceptedHeight: parameters.SnapshotInterval + 1, state: new(execution.State)}
	replay.state.Height = replay.acceptedHeight
	require.NoError(t, replay.checkPartsArePresent(observed, parameters))
	replay.state.Height = 0
	require.ErrorAs(t, replay.checkPartsArePresent(observed, parameters), new(*label.UnavailableError))
}

func TestGeneratedNodeThatHasNeverRunNeedsNoHistory(t *testing.T) {
	files, directory := loadStoredNode(t, 2)
	state, err := directory.loadNewestState()
	require.NoError(t, err)
	require.Greater(t, state.Height, directory.Genesis.Parameters.Depth)
	removeFiles(t, files, storage.HistoryDirectoryName)
	checkLog := func(record chain.Record) error {
		replay := logReplay{state: state, snapshotHeight: state.Height}
		require.NoError(t, replay.applyRecord(record))
		return replay.checkPartsArePresent(label.Observe(files, directory.Path), directory.Genesis.Parameters)
	}
	require.NoError(t, checkLog(chain.Record{Kind: chain.AcceptRecord, Height: state.Height + 1}))
	require.ErrorContains(t, checkLog(chain.Record{Kind: chain.AcceptRecord, Height: state.Height}), "history has no label")
	require.ErrorContains(t, checkLog(chain.Record{Kind: chain.VoteRecord, Height: state.Height + 1}), "history has no label")
}
