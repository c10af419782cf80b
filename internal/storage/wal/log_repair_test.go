package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

const testLogEndPath = storetest.TestDirectory + "/log/end"

// pageDamages damage the page of a segment's contents that holds the byte at offset.
var pageDamages = map[string]func(random *rand.Rand, data []byte, offset int64) []byte{
	"zeros": func(_ *rand.Rand, data []byte, offset int64) []byte {
		clear(getPage(data, offset))
		return data
	},
	"random bytes": func(random *rand.Rand, data []byte, offset int64) []byte {
		for index := range getPage(data, offset) {
			getPage(data, offset)[index] = byte(random.Uint32())
		}
		return data
	},
	"flipped bit": func(_ *rand.Rand, data []byte, offset int64) []byte {
		data[offset] ^= 1
		return data
	},
	"truncation": func(_ *rand.Rand, data []byte, offset int64) []byte { return data[:offset] },
}

func getPage(data []byte, offset int64) []byte {
	pageOffset := offset / vfs.PageSize * vfs.PageSize
	return data[pageOffset:min(pageOffset+vfs.PageSize, int64(len(data)))]
}

// logWorkload commits blocks as a validator does, and remembers what it may have acknowledged.
type logWorkload struct {
	blocks []chain.ExecutedBlock
	height uint64
	end    frame.Position
}

func newLogOptions(t *testing.T, files vfs.FileSystem) store.Options {
	return store.Options{Files: files, MarkDirectory: "/marks", LogSegmentBytes: 3 * vfs.PageSize, ReportOldDisk: func(_ chain.ValidatorID, evidence string) {
		t.Errorf("the key was replaced: %s", evidence)
	}}
}

func (w *logWorkload) recordAcknowledged(dataStore *store.Store, height uint64) {
	if active := dataStore.Log.GetActive(); active.GetLength() > 0 {
		w.height, w.end = height, active.GetEnd()
	}
}

// run checks the log in files, and commits the remaining blocks. It returns the first error.
func (w *logWorkload) run(t *testing.T, files vfs.FileSystem) error {
	return store.Use(storetest.TestDirectory, newLogOptions(t, files), func(dataStore *store.Store) error {
		height := storetest.ReplayRange(t, dataStore, w.blocks).Last
		require.GreaterOrEqual(t, height, w.height, "the log lacks an acknowledged commit")
		require.False(t, w.height > 0 && dataStore.Log.IsUnverified(), "the log is unverified")
		w.recordAcknowledged(dataStore, height) // A node acknowledges what it has replayed.
		for _, block := range w.blocks[height+1:] {
			err := dataStore.Log.Commit(storetest.BuildRecords(block))
			if err == nil {
				err = dataStore.Log.SyncLogEnd()
			}
			if err != nil {
				dataStore.Log.RecordFailure(storage.ErrSyncFailed) // A crashed process writes nothing in Close.
				return err
			}
			w.recordAcknowledged(dataStore, block.Height)
		}
		return nil
	})
}

// chooseLastPageOffset returns a segment's path and a random offset of acknowledged data in its last page. It returns
// false if the log has a complete frame after that data, since no write to the page can have been in progress then.
func (w *logWorkload) chooseLastPageOffset(t *testing.T, random *rand.Rand, files vfs.FileSystem) (path string, offset int64, isFound bool) {
	tailLength := w.end.Offset % vfs.PageSize
	if tailLength == 0 {
		return "", 0, false
	}
	paths := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[w.end.FileNumber-1:]
	if wal.FindFramesEnd(storetest.ReadFile(t, files, paths[0]), w.end.FileNumber) != w.end ||
		len(paths) > 1 && len(slices.Collect(frame.FindValid(storetest.ReadFile(t, files, paths[1]), frame.Position{FileNumber: w.end.FileNumber + 1, Offset: 0}))) > 0 {
		return "", 0, false
	}
	return paths[0], w.end.Offset - 1 - random.Int64N(tailLength), true
}

// Each run loses power at the chosen operation, and twice more soon after a start. Each loss damages the last page.
func TestPowerLossThatDamagesTheLastPageLosesNothing(t *testing.T) {
	blocks := storetest.BuildChain(20)
	for name, damagePage := range pageDamages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var damageCount, rotationCount int
			for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
				for seed := range uint64(4) {
					random := rand.New(rand.NewPCG(uint64(operationCount), seed))
					w, files := &logWorkload{blocks: blocks}, vfs.NewMemory()
					for crashIndex, limit := range []int{operationCount, random.IntN(40), random.IntN(40)} {
						storetest.FailOperationsAfter(files, limit)
						err := w.run(t, files)
						require.True(t, err == nil || errors.Is(err, storetest.ErrCrashed), "operation %d, seed %d: %v", operationCount, seed, err)
						if crashIndex == 0 {
							hasCrashed = err != nil
						}
						files = files.CutPower(random, float64(random.IntN(3))/2)
						if path, offset, isFound := w.chooseLastPageOffset(t, random, files); isFound {
							storetest.WriteFile(t, files, path, damagePage(random, storetest.ReadFile(t, files, path), offset))
							damageCount++
							rotationCount += len(storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")) - int(w.end.FileNumber)
						}
					}
					require.NoError(t, w.run(t, files), "operation %d, seed %d", operationCount, seed)
				}
			}
			require.Greater(t, damageCount, 500)
			require.Greater(t, rotationCount, 20)
		})
	}
}

func buildVote(sequence uint64) []chain.Record {
	return []chain.Record{{Kind: chain.VoteRecord, Height: 1, Sequence: sequence}}
}

// commitVotes commits one vote for each of sequences, and calls SyncLogEnd after the last if syncsLogEnd.
func commitVotes(t *testing.T, options store.Options, syncsLogEnd bool, sequences ...uint64) {
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		for _, sequence := range sequences {
			require.NoError(t, dataStore.Log.Commit(buildVote(sequence)))
		}
		if syncsLogEnd {
			require.NoError(t, dataStore.Log.SyncLogEnd())
		}
	})
}

func listSequences(t *testing.T, options store.Options) (sequences []uint64) {
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		require.NoError(t, dataStore.Log.Replay(func(record chain.Record) error {
			sequences = append(sequences, record.Sequence)
			return nil
		}))
	})
	return sequences
}

func zeroFirstPage(t *testing.T, files vfs.FileSystem) {
	path := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]
	storetest.WriteFile(t, files, path, pageDamages["zeros"](nil, storetest.ReadFile(t, files, path), 0))
}

func TestStaleLogEndOverwritesNoNewerCommit(t *testing.T) {
	for _, newerSequences := range [][]uint64{{11}, {11, 12, 13}, {11, 12, 13, 14}} {
		t.Run(fmt.Sprint(newerSequences), func(t *testing.T) {
			options := store.Options{Files: vfs.NewMemory()}
			commitVotes(t, options, true, 1, 2, 3)
			staleLogEnd := storetest.ReadFile(t, options.Files, testLogEndPath)
			zeroFirstPage(t, options.Files)
			// An earlier release neither reads nor writes the file.
			require.NoError(t, options.Files.Remove(testLogEndPath))
			commitVotes(t, options, false, newerSequences...)
			storetest.WriteFile(t, options.Files, testLogEndPath, staleLogEnd)
			require.Equal(t, newerSequences, listSequences(t, options))
		})
	}
}

func TestStartCoversTheCommitsOfAnEarlierRelease(t *testing.T) {
	options := store.Options{Files: vfs.NewMemory()}
	commitVotes(t, options, false, 1, 2)
	storetest.UseStore(t, options, func(*store.Store) {})
	zeroFirstPage(t, options.Files)
	require.Equal(t, []uint64{1, 2}, listSequences(t, options))
}

func TestLastPageIsRepairedAfterAKeyReplacement(t *testing.T) {
	options := store.Options{Files: vfs.NewMemory()}
	commitVotes(t, options, true, 1, 2)
	storetest.UseStore(t, options, func(dataStore *store.Store) {
		_, err := dataStore.Log.ReplaceIdentity()
		require.NoError(t, err)
	})
	zeroFirstPage(t, options.Files)
	require.Equal(t, []uint64{1, 2}, listSequences(t, options))
}

func TestStartDoesNotWriteASyncedSegmentAgain(t *testing.T) {
	files := vfs.NewMemory()
	options := store.Options{Files: files, LogSegmentBytes: 1}
	commitVotes(t, options, true, 1, 2)
	firstPath := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]
	files.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.WriteOperation && path == firstPath {
			return errors.New("no logEnd covers this segment")
		}
		return nil
	})
	require.Equal(t, []uint64{1, 2}, listSequences(t, options))
}

func TestReadHeadIncludesTheDamagedLastPage(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(true), 1)
	damaged, err := os.ReadFile(disk.getLogPath())
	require.NoError(t, err)
	height, _, err := store.ReadHead(disk.getPath("data"))
	require.NoError(t, err)
	require.EqualValues(t, disk.height, height)
	afterRead, err := os.ReadFile(disk.getLogPath())
	require.NoError(t, err)
	require.True(t, bytes.Equal(damaged, afterRead), "ReadHead wrote to the log")
}

func TestQuarantinedLogIncludesItsDamagedLastPage(t *testing.T) {
	files := vfs.NewMemory()
	commitVotes(t, storetest.NewOptionsWithMarks(files), true, 1, 2)
	zeroFirstPage(t, files)
	storetest.FlipBit(t, files, filepath.Join(storetest.TestDirectory, storage.LogDirectoryName, wal.IdentityFileName), frame.HeaderSize)
	var sequences []uint64
	storetest.UseStore(t, storetest.NewOptionsWithMarks(files), func(dataStore *store.Store) {
		require.NoError(t, dataStore.Log.ReplayQuarantined(func(record chain.Record) { sequences = append(sequences, record.Sequence) }))
	})
	require.Equal(t, []uint64{1, 2}, sequences)
}

func TestInvalidLastFrameBeforeAnUnusedSegmentLeavesTheLogUnverified(t *testing.T) {
	disk := newMarkedDisk(t)
	disk.zeroLastPages(disk.loseUnsyncedData(false), 1)
	require.NoError(t, os.WriteFile(disk.getPath("data", storage.LogDirectoryName, fmt.Sprintf(wal.LogNameFormat, 2, disk.height)), nil, 0o600))
	disk.expectUnverified(true)
}

func TestHoleInTheFirstCommitLeavesTheLogVerified(t *testing.T) {
	files := vfs.NewMemory()
	options := store.Options{Files: files, MarkDirectory: "/marks"}
	storetest.UseStore(t, options, func(opened *store.Store) {
		markPath := "/marks/" + opened.GetIdentity().String()
		mark := storetest.ReadFile(t, files, markPath)
		require.NoError(t, opened.Log.Commit(buildVote(1)))
		opened.Log.RecordFailure(storage.ErrSyncFailed) // The power fails during that write.
		storetest.WriteFile(t, files, markPath, mark)
	})
	storetest.FlipBit(t, files, storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0], frame.HeaderSize+1)
	storetest.UseStore(t, options, func(opened *store.Store) { require.False(t, opened.Log.IsUnverified()) })
}
