package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

// buildLog returns a disk whose log holds blocks[1:], its key and its segments.
func buildLog(t *testing.T, blocks []chain.ExecutedBlock) (files *vfs.Memory, id chain.ValidatorID, segments []wal.LogSegment) {
	files = vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		id, segments = dataStore.GetIdentity(), dataStore.Log.ListSegments()
	})
	return files, id, segments
}

func TestTornTailIsTrimmedAtEveryByte(t *testing.T) {
	t.Parallel()
	blocks := storetest.BuildChain(2)
	before, id, segments := buildLog(t, blocks[:2])
	after, path := storetest.CloneDisk(before), storetest.ListPaths(t, before, storage.LogDirectoryName, ".log")[0]
	start, end := segments[0].GetLength(), int64(0)
	storetest.UseStore(t, storetest.NewTestOptions(after), func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[2:])
		end = dataStore.Log.GetActive().GetLength()
	})
	written := storetest.ReadFile(t, after, path)[:end] // Without the marker that follows the sync.
	for offset := start; offset < end; offset++ {
		missingStart := slices.Concat(written[:start], bytes.Repeat([]byte{0xaa}, int(offset+1-start)), written[offset+1:])
		for _, torn := range [][]byte{written[:offset], slices.Concat(written[:offset], bytes.Repeat([]byte{0xaa}, 3000)), missingStart} {
			if bytes.HasPrefix(torn, written) {
				continue // The filler happens to complete the batch.
			}
			files := storetest.CloneDisk(before)
			storetest.WriteFile(t, files, path, torn)
			storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
				if heights := storetest.ReplayRange(t, dataStore, blocks); heights != (interval.Range{First: 1, Last: 1}) || dataStore.GetIdentity() != id {
					t.Fatalf("tear at offset %d: log has heights %v and key %s, expected height 1 and %s", offset, heights, dataStore.GetIdentity(), id)
				}
				storetest.CommitBlocks(t, dataStore, blocks[2:])
				if heights := storetest.ReplayRange(t, dataStore, blocks); heights != (interval.Range{First: 1, Last: 2}) {
					t.Fatalf("tear at offset %d: log has heights %v after the next commit", offset, heights)
				}
			})
		}
	}
}

// The last batch is included: the marker after it proves that it was acknowledged.
func TestDamageIsDetectedAtEveryAcknowledgedByte(t *testing.T) {
	t.Parallel()
	intact, _, segments := buildLog(t, storetest.BuildChain(5))
	if len(segments) < 2 {
		t.Fatalf("the log has %d segments, expected several", len(segments))
	}
	for index, path := range storetest.ListPaths(t, intact, storage.LogDirectoryName, ".log") {
		for offset := range segments[index].GetLength() {
			files := storetest.CloneDisk(intact)
			storetest.FlipBit(t, files, path, offset)
			_, err := store.Open(storetest.TestDirectory, storetest.NewTestOptions(files))
			const maxBatchBytes = 3200
			if damage := storetest.RequireDamage(t, err, path); damage.Offset > offset || damage.Offset+maxBatchBytes < offset {
				t.Fatalf("damage at offset %d was reported at %d", offset, damage.Offset)
			}
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	intact, _, _ := buildLog(t, storetest.BuildChain(12))
	for _, path := range storetest.ListPaths(t, intact, storage.LogDirectoryName, ".log") {
		files := storetest.CloneDisk(intact)
		require.NoError(t, files.Remove(path))
		_, err := store.Open(storetest.TestDirectory, storetest.NewTestOptions(files))
		if _, ok := errors.AsType[*storage.DamageError](err); !ok {
			t.Errorf("without %s the error is %v, expected damage", path, err)
		}
	}
}

// The first segment of a node that started from a peer's snapshot has base height 0.
func TestLogWithoutItsDownloadedSnapshotIsDamage(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(9)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(8, blocks[8].ID, nil), nil))
		storetest.CommitBlocks(t, dataStore, blocks[9:])
	})
	storetest.FlipBit(t, files, storetest.ListPaths(t, files, storage.SnapshotDirectoryName, snapshot.SnapshotSuffix)[0], frame.HeaderSize)
	_, err := store.Open(storetest.TestDirectory, storetest.NewTestOptions(files))
	_ = storetest.RequireDamage(t, err, storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0])
}

// Without the snapshot, a replay would drop the vote as one on an abandoned branch.
func TestVoteAboveADamagedDownloadedSnapshotIsDamage(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(9)
	var oldID chain.ValidatorID
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		oldID = dataStore.GetIdentity()
		storetest.CommitBlocks(t, dataStore, blocks[1:2])
		require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(8, blocks[8].ID, nil), nil))
		require.NoError(t, dataStore.Log.Commit(storetest.BuildRecords(blocks[9])[:2]))
	})
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.FlipBit(t, files, storetest.ListPaths(t, files, storage.SnapshotDirectoryName, snapshot.SnapshotSuffix)[0], frame.HeaderSize)
		if _, err := dataStore.Snapshots.Read(8); err == nil {
			t.Fatal("a damaged snapshot was read")
		}
		err := dataStore.Log.Replay(func(chain.Record) error { return nil })
		_ = storetest.RequireDamage(t, err, storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0])
	})
	options := storetest.NewTestOptions(files)
	options.RepairLog = true
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		if dataStore.GetIdentity() == oldID {
			t.Fatal("the key survived the loss of its vote at height 9")
		}
	})
}

func TestRepairQuarantinesLogAndKeyDespiteCrashes(t *testing.T) {
	damaged, oldID, _ := buildLog(t, storetest.BuildChain(12))
	paths := storetest.ListPaths(t, damaged, storage.LogDirectoryName, ".log")
	storetest.FlipBit(t, damaged, paths[1], 100)
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		files := storetest.CloneDisk(damaged)
		storetest.FailOperationsAfter(files, operationCount)
		options := storetest.NewTestOptions(files)
		options.RepairLog = true
		hasCrashed = store.Use(storetest.TestDirectory, options, func(*store.Store) error { return nil }) != nil
		options.Files = files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), 0.5)
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			if dataStore.GetIdentity() == oldID {
				t.Fatalf("the key survived its log after %d operations", operationCount)
			}
		})
		quarantined := storetest.ListPaths(t, options.Files, storage.QuarantineDirectoryName, filepath.Base(paths[1]))
		if len(quarantined) != 1 || !bytes.Equal(storetest.ReadFile(t, options.Files, quarantined[0]), storetest.ReadFile(t, damaged, paths[1])) {
			t.Fatalf("quarantine holds %v after %d operations, expected the unchanged %s", quarantined, operationCount, paths[1])
		}
	}
}

func TestKeyLivesWithTheLog(t *testing.T) {
	files, oldID, _ := buildLog(t, storetest.BuildChain(1))
	options := storetest.NewTestOptions(files)
	options.InitialID = oldID
	require.NoError(t, files.Remove(storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]))
	var replacedID chain.ValidatorID
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		if dataStore.GetIdentity() == oldID {
			t.Fatal("the key survived the loss of its log")
		}
		var err error
		replacedID, err = dataStore.Log.ReplaceIdentity()
		require.NoError(t, err)
		storetest.UseStore(t, storetest.NewTestOptions(files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)), func(crashed *store.Store) {
			if crashed.GetIdentity() != replacedID {
				t.Fatalf("key is %s after a power loss, expected %s", crashed.GetIdentity(), replacedID)
			}
		})
	})
	path := filepath.Join(storetest.TestDirectory, storage.LogDirectoryName, wal.IdentityFileName)
	storetest.FlipBit(t, files, path, frame.HeaderSize)
	_, err := store.Open(storetest.TestDirectory, options)
	_ = storetest.RequireDamage(t, err, path)
}

func TestPruningKeepsUndecidedAndNewestRecords(t *testing.T) {
	blocks := storetest.BuildChain(30)
	files, _, _ := buildLog(t, blocks)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		for _, height := range []uint64{15, 30} {
			require.NoError(t, dataStore.SaveSnapshot(snapshot.NewManifest(height, blocks[height].ID, nil), nil))
			if heights := storetest.ReplayRange(t, dataStore, blocks); heights.First > height+1 || heights.First+8 < height || heights.Last != 30 {
				t.Fatalf("log has heights %v after the snapshot at %d", heights, height)
			}
		}
		// An empty active segment must not let the newest record go.
		require.NoError(t, dataStore.Log.RotateSegment())
		require.NoError(t, dataStore.Log.Prune(30))
		if heights := storetest.ReplayRange(t, dataStore, blocks); heights.Last != 30 {
			t.Fatalf("log has heights %v, expected the newest record at 30", heights)
		}
	})
}

func TestCommitSyncsOnce(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(2)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		syncCount := 0
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.SyncOperation || operation == vfs.SyncDirectoryOperation {
				syncCount++
			}
			return nil
		})
		require.NoError(t, dataStore.Log.Commit(slices.Concat(storetest.BuildRecords(blocks[1]), storetest.BuildRecords(blocks[2]))))
		if syncCount != 1 {
			t.Fatalf("a commit made %d syncs, expected 1", syncCount)
		}
	})
}

func TestOtherFormatVersionIsRefusedNotRepaired(t *testing.T) {
	files, _, _ := buildLog(t, storetest.BuildChain(1))
	path := filepath.Join(storetest.TestDirectory, storage.LogDirectoryName, wal.IdentityFileName)
	data := storetest.ReadFile(t, files, path)
	data[2]++
	binary.BigEndian.PutUint32(data[frame.HeaderSize-4:], frame.ComputeHeaderChecksum(data, frame.Position{}))
	storetest.WriteFile(t, files, path, data)
	if _, err := store.Open(storetest.TestDirectory, store.Options{Files: files, RepairLog: true}); err == nil || !strings.Contains(err.Error(), "format version 3") {
		t.Fatalf("error is %v, expected one that names the format version", err)
	}
}

func TestDataDirectoryOnTheRealDisk(t *testing.T) {
	directory, blocks := filepath.Join(t.TempDir(), "nodes", "data"), storetest.BuildChain(20)
	require.NoError(t, store.CreateIdentity(directory, 7))
	require.NoError(t, store.CreateIdentity(directory, 7))
	if err := store.CreateIdentity(directory, 8); err == nil {
		t.Fatal("CreateIdentity replaced a key")
	}
	require.NoError(t, store.Use(directory, storetest.NewTestOptions(nil), func(dataStore *store.Store) error {
		_, err := store.Open(directory, store.Options{})
		storetest.RequireErrorIs(t, err, storage.ErrLocked)
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		if height, id, err := store.ReadHead(directory); height != 20 || id != blocks[20].ID {
			t.Fatalf("head is %d (%s), %v; expected block 20", height, id, err)
		}
		usage, err := dataStore.GetUsage()
		if usage.UsedBytes == 0 || usage.FreeBytes == 0 || dataStore.GetIdentity() != 7 {
			t.Fatalf("usage is %+v and key is %s", usage, dataStore.GetIdentity())
		}
		return err
	}))
	other := t.TempDir()
	require.NoError(t, errors.Join(store.CreateIdentity(other, 9), history.Link(directory, other), history.Link(directory, other)))
	require.NoError(t, store.Use(other, storetest.NewTestOptions(nil), func(dataStore *store.Store) error {
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: 20})
		storetest.CheckHistory(t, dataStore.History, blocks)
		return nil
	}))
}
