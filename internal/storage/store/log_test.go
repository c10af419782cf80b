package store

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
	"rowena.example/snownet/internal/platform/vfs"
)

// buildLog returns a disk whose log holds blocks[1:], its key and its segments.
func buildLog(t *testing.T, blocks []chain.ExecutedBlock) (files *vfs.Memory, id chain.ValidatorID, segments []logSegment) {
	files = vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		commitBlocks(t, store, blocks[1:])
		id, segments = store.GetIdentity(), store.Log.listSegments()
	})
	return files, id, segments
}

func TestTornTailIsTrimmedAtEveryByte(t *testing.T) {
	t.Parallel()
	blocks := buildChain(2)
	before, id, segments := buildLog(t, blocks[:2])
	after, path := cloneDisk(before), listPaths(t, before, logDirectoryName, ".log")[0]
	start, end := segments[0].length, int64(0)
	useStore(t, newTestOptions(after), func(store *Store) {
		commitBlocks(t, store, blocks[2:])
		end = store.Log.getActive().length
	})
	written := readFile(t, after, path)[:end] // Without the marker that follows the sync.
	for offset := start; offset < end; offset++ {
		missingStart := slices.Concat(written[:start], bytes.Repeat([]byte{0xaa}, int(offset+1-start)), written[offset+1:])
		for _, torn := range [][]byte{written[:offset], slices.Concat(written[:offset], bytes.Repeat([]byte{0xaa}, 3000)), missingStart} {
			if bytes.HasPrefix(torn, written) {
				continue // The filler happens to complete the batch.
			}
			files := cloneDisk(before)
			writeFile(t, files, path, torn)
			useStore(t, newTestOptions(files), func(store *Store) {
				if heights := replayRange(t, store, blocks); heights != (Range{1, 1}) || store.GetIdentity() != id {
					t.Fatalf("tear at offset %d: log has heights %v and key %s, expected height 1 and %s", offset, heights, store.GetIdentity(), id)
				}
				commitBlocks(t, store, blocks[2:])
				if heights := replayRange(t, store, blocks); heights != (Range{1, 2}) {
					t.Fatalf("tear at offset %d: log has heights %v after the next commit", offset, heights)
				}
			})
		}
	}
}

// The last batch is included: the marker after it proves that it was acknowledged.
func TestDamageIsDetectedAtEveryAcknowledgedByte(t *testing.T) {
	t.Parallel()
	intact, _, segments := buildLog(t, buildChain(5))
	if len(segments) < 2 {
		t.Fatalf("the log has %d segments, expected several", len(segments))
	}
	for index, path := range listPaths(t, intact, logDirectoryName, ".log") {
		for offset := range segments[index].length {
			files := cloneDisk(intact)
			flipBit(t, files, path, offset)
			_, err := Open(testDirectory, newTestOptions(files))
			const maxBatchBytes = 3200
			if damage := requireDamage(t, err, path); damage.Offset > offset || damage.Offset+maxBatchBytes < offset {
				t.Fatalf("damage at offset %d was reported at %d", offset, damage.Offset)
			}
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	intact, _, _ := buildLog(t, buildChain(12))
	for _, path := range listPaths(t, intact, logDirectoryName, ".log") {
		files := cloneDisk(intact)
		require.NoError(t, files.Remove(path))
		_, err := Open(testDirectory, newTestOptions(files))
		if _, ok := errors.AsType[*DamageError](err); !ok {
			t.Errorf("without %s the error is %v, expected damage", path, err)
		}
	}
}

// The first segment of a node that started from a peer's snapshot has base height 0.
func TestLogWithoutItsDownloadedSnapshotIsDamage(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(9)
	useStore(t, newTestOptions(files), func(store *Store) {
		require.NoError(t, store.SaveSnapshot(NewManifest(8, blocks[8].ID, nil), nil))
		commitBlocks(t, store, blocks[9:])
	})
	flipBit(t, files, listPaths(t, files, snapshotDirectoryName, snapshotSuffix)[0], frameHeaderSize)
	_, err := Open(testDirectory, newTestOptions(files))
	_ = requireDamage(t, err, listPaths(t, files, logDirectoryName, ".log")[0])
}

// Without the snapshot, a replay would drop the vote as one on an abandoned branch.
func TestVoteAboveADamagedDownloadedSnapshotIsDamage(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(9)
	var oldID chain.ValidatorID
	useStore(t, newTestOptions(files), func(store *Store) {
		oldID = store.GetIdentity()
		commitBlocks(t, store, blocks[1:2])
		require.NoError(t, store.SaveSnapshot(NewManifest(8, blocks[8].ID, nil), nil))
		require.NoError(t, store.Log.Commit(buildRecords(blocks[9])[:2]))
	})
	useStore(t, newTestOptions(files), func(store *Store) {
		flipBit(t, files, listPaths(t, files, snapshotDirectoryName, snapshotSuffix)[0], frameHeaderSize)
		if _, err := store.Snapshots.Read(8); err == nil {
			t.Fatal("a damaged snapshot was read")
		}
		err := store.Log.Replay(func(chain.Record) error { return nil })
		_ = requireDamage(t, err, listPaths(t, files, logDirectoryName, ".log")[0])
	})
	options := newTestOptions(files)
	options.RepairLog = true
	useStore(t, options, func(store *Store) {
		if store.GetIdentity() == oldID {
			t.Fatal("the key survived the loss of its vote at height 9")
		}
	})
}

func TestRepairQuarantinesLogAndKeyDespiteCrashes(t *testing.T) {
	damaged, oldID, _ := buildLog(t, buildChain(12))
	paths := listPaths(t, damaged, logDirectoryName, ".log")
	flipBit(t, damaged, paths[1], 100)
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		files := cloneDisk(damaged)
		failOperationsAfter(files, operationCount)
		options := newTestOptions(files)
		options.RepairLog = true
		hasCrashed = Use(testDirectory, options, func(*Store) error { return nil }) != nil
		options.Files = files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), 0.5)
		useStore(t, options, func(store *Store) {
			if store.GetIdentity() == oldID {
				t.Fatalf("the key survived its log after %d operations", operationCount)
			}
		})
		quarantined := listPaths(t, options.Files, quarantineDirectoryName, filepath.Base(paths[1]))
		if len(quarantined) != 1 || !bytes.Equal(readFile(t, options.Files, quarantined[0]), readFile(t, damaged, paths[1])) {
			t.Fatalf("quarantine holds %v after %d operations, expected the unchanged %s", quarantined, operationCount, paths[1])
		}
	}
}

func TestKeyLivesWithTheLog(t *testing.T) {
	files, oldID, _ := buildLog(t, buildChain(1))
	options := newTestOptions(files)
	options.InitialID = oldID
	require.NoError(t, files.Remove(listPaths(t, files, logDirectoryName, ".log")[0]))
	var replacedID chain.ValidatorID
	useStore(t, options, func(store *Store) {
		if store.GetIdentity() == oldID {
			t.Fatal("the key survived the loss of its log")
		}
		var err error
		replacedID, err = store.ReplaceIdentity()
		require.NoError(t, err)
		useStore(t, newTestOptions(files.CutPower(rand.New(rand.NewPCG(0, 0)), 0)), func(crashed *Store) {
			if crashed.GetIdentity() != replacedID {
				t.Fatalf("key is %s after a power loss, expected %s", crashed.GetIdentity(), replacedID)
			}
		})
	})
	path := filepath.Join(testDirectory, logDirectoryName, identityFileName)
	flipBit(t, files, path, frameHeaderSize)
	_, err := Open(testDirectory, options)
	_ = requireDamage(t, err, path)
}

func TestPruningKeepsUndecidedAndNewestRecords(t *testing.T) {
	blocks := buildChain(30)
	files, _, _ := buildLog(t, blocks)
	useStore(t, newTestOptions(files), func(store *Store) {
		for _, height := range []uint64{15, 30} {
			require.NoError(t, store.SaveSnapshot(NewManifest(height, blocks[height].ID, nil), nil))
			if heights := replayRange(t, store, blocks); heights.First > height+1 || heights.First+8 < height || heights.Last != 30 {
				t.Fatalf("log has heights %v after the snapshot at %d", heights, height)
			}
		}
		// An empty active segment must not let the newest record go.
		require.NoError(t, store.Log.rotateSegment())
		require.NoError(t, store.Log.prune(30))
		if heights := replayRange(t, store, blocks); heights.Last != 30 {
			t.Fatalf("log has heights %v, expected the newest record at 30", heights)
		}
	})
}

func TestCommitSyncsOnce(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(2)
	useStore(t, newTestOptions(files), func(store *Store) {
		syncCount := 0
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.SyncOperation || operation == vfs.SyncDirectoryOperation {
				syncCount++
			}
			return nil
		})
		require.NoError(t, store.Log.Commit(slices.Concat(buildRecords(blocks[1]), buildRecords(blocks[2]))))
		if syncCount != 1 {
			t.Fatalf("a commit made %d syncs, expected 1", syncCount)
		}
	})
}

func TestOtherFormatVersionIsRefusedNotRepaired(t *testing.T) {
	files, _, _ := buildLog(t, buildChain(1))
	path := filepath.Join(testDirectory, logDirectoryName, identityFileName)
	data := readFile(t, files, path)
	data[2]++
	binary.BigEndian.PutUint32(data[frameHeaderSize-4:], computeHeaderChecksum(data, position{}))
	writeFile(t, files, path, data)
	if _, err := Open(testDirectory, Options{Files: files, RepairLog: true}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("error is %v, expected one that names the format version", err)
	}
}

func TestDataDirectoryOnTheRealDisk(t *testing.T) {
	directory, blocks := filepath.Join(t.TempDir(), "nodes", "data"), buildChain(20)
	require.NoError(t, CreateIdentity(directory, 7))
	require.NoError(t, CreateIdentity(directory, 7))
	if err := CreateIdentity(directory, 8); err == nil {
		t.Fatal("CreateIdentity replaced a key")
	}
	require.NoError(t, Use(directory, newTestOptions(nil), func(store *Store) error {
		_, err := Open(directory, Options{})
		requireErrorIs(t, err, ErrLocked)
		commitBlocks(t, store, blocks[1:])
		appendBlocks(t, store, blocks[1:])
		if height, id, err := ReadHead(directory); height != 20 || id != blocks[20].ID {
			t.Fatalf("head is %d (%s), %v; expected block 20", height, id, err)
		}
		usage, err := store.GetUsage()
		if usage.UsedBytes == 0 || usage.FreeBytes == 0 || store.GetIdentity() != 7 {
			t.Fatalf("usage is %+v and key is %s", usage, store.GetIdentity())
		}
		return err
	}))
	other := t.TempDir()
	require.NoError(t, errors.Join(CreateIdentity(other, 9), LinkHistory(directory, other), LinkHistory(directory, other)))
	require.NoError(t, Use(other, newTestOptions(nil), func(store *Store) error {
		requireRanges(t, store.History, Range{1, 20})
		checkHistory(t, store.History, blocks)
		return nil
	}))
}
