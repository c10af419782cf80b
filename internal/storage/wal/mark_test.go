package wal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

// markedDisk is a data directory and its marks on the operating system's file system, whose file IDs
// the checks depend on.
type markedDisk struct {
	t      *testing.T
	root   string
	blocks []chain.ExecutedBlock
	height int
	id     chain.ValidatorID
}

func newMarkedDisk(t *testing.T) *markedDisk {
	t.Parallel()
	disk := &markedDisk{t: t, root: filepath.Join(t.TempDir(), "network"), blocks: storetest.BuildChain(40)}
	dataStore, _ := disk.open()
	disk.id = dataStore.GetIdentity()
	disk.acceptBlocks(dataStore, 10)
	require.NoError(t, dataStore.Close())
	return disk
}

func (d *markedDisk) getPath(names ...string) string {
	return filepath.Join(append([]string{d.root}, names...)...)
}

func (d *markedDisk) getOptions() store.Options {
	return store.Options{MarkDirectory: d.getPath("marks"), LogSegmentBytes: 1 << 20}
}

func (d *markedDisk) open() (dataStore *store.Store, evidence string) {
	options := d.getOptions()
	options.ReportOldDisk = func(_ chain.ValidatorID, reported string) { evidence = reported }
	dataStore, err := store.Open(d.getPath("data"), options)
	require.NoError(d.t, err)
	return dataStore, evidence
}

func (d *markedDisk) acceptBlocks(dataStore *store.Store, count int) {
	blocks := d.blocks[d.height+1:][:count]
	storetest.CommitBlocks(d.t, dataStore, blocks)
	storetest.AppendBlocks(d.t, dataStore, blocks)
	d.height += count
}

// crashStore closes store, and leaves its mark as the end of its process would.
func (d *markedDisk) crashStore(dataStore *store.Store) {
	dataStore.Log.RecordFailure(storage.ErrSyncFailed)
	require.NoError(d.t, dataStore.Close())
}

// copyDirectory returns a new copy of path.
func (d *markedDisk) copyDirectory(path string) string {
	copied := filepath.Join(d.t.TempDir(), "copy")
	require.NoError(d.t, os.CopyFS(copied, os.DirFS(path)))
	return copied
}

func (d *markedDisk) restoreDirectory(backup, path string) {
	require.NoError(d.t, os.RemoveAll(path))
	require.NoError(d.t, os.Rename(backup, path))
}

func (d *markedDisk) getLogPath() string {
	return d.getPath("data", storage.LogDirectoryName, "0000000001-0000000000000000.log")
}

func (d *markedDisk) expectSameKey() {
	d.t.Helper()
	dataStore, evidence := d.open()
	defer d.crashStore(dataStore)
	require.Empty(d.t, evidence)
	require.Equal(d.t, d.id, dataStore.GetIdentity())
}

// expectNewKey also checks that the history stays, and that the next start keeps the new key.
func (d *markedDisk) expectNewKey(expectedEvidence string, historyHeight uint64) {
	d.t.Helper()
	dataStore, evidence := d.open()
	require.Contains(d.t, evidence, expectedEvidence)
	require.NotEqual(d.t, d.id, dataStore.GetIdentity())
	storetest.RequireRanges(d.t, dataStore.History, interval.Range{First: 1, Last: historyHeight})
	d.id = dataStore.GetIdentity()
	d.crashStore(dataStore)
	d.expectSameKey()
}

func requireCreationTimes(t *testing.T) {
	if id, err := (vfs.OS{}).GetFileID(t.TempDir()); err != nil || id.BirthUnixNano == 0 {
		t.Skip("the file system stores no creation times")
	}
}

func TestCopyTakenAndRestoredWithinOneRunGetsNewKey(t *testing.T) {
	disk := newMarkedDisk(t)
	dataStore, _ := disk.open()
	backup := disk.copyDirectory(disk.getPath("data"))
	disk.acceptBlocks(dataStore, 1)
	disk.crashStore(dataStore)
	disk.restoreDirectory(backup, disk.getPath("data"))
	disk.expectNewKey("high-water mark", 10)
}

func TestLogThatLostOneVoteGetsNewKey(t *testing.T) {
	disk := newMarkedDisk(t)
	dataStore, _ := disk.open()
	length := dataStore.Log.GetActive().GetLength()
	require.NoError(t, dataStore.Log.Commit(storetest.BuildRecords(disk.blocks[11])[:2]))
	require.NoError(t, dataStore.Close())
	require.NoError(t, os.Truncate(disk.getLogPath(), length))
	disk.expectNewKey("high-water mark", 10)
}

func TestLogBehindHistoryGetsNewKeyWithoutAMark(t *testing.T) {
	disk := newMarkedDisk(t)
	require.NoError(t, os.RemoveAll(disk.getPath("marks")))
	require.NoError(t, os.Truncate(disk.getLogPath(), 3000))
	disk.expectNewKey("the history at height 10", 10)
}

func TestCopyRestoredAfterPowerLossGetsNewKey(t *testing.T) {
	requireCreationTimes(t)
	disk := newMarkedDisk(t)
	dataStore, _ := disk.open()
	markPath := disk.getPath("marks", disk.id.String())
	syncedMark, backup := storetest.ReadFile(t, vfs.OS{}, markPath), disk.copyDirectory(disk.getPath("data"))
	disk.acceptBlocks(dataStore, 1)
	disk.crashStore(dataStore)
	storetest.WriteFile(t, vfs.OS{}, markPath, syncedMark)
	disk.restoreDirectory(backup, disk.getPath("data"))
	disk.expectNewKey("replaced by a copy", 10)
}

func TestCopyWithoutItsMarkGetsNewKey(t *testing.T) {
	requireCreationTimes(t)
	disk := newMarkedDisk(t)
	disk.restoreDirectory(disk.copyDirectory(disk.getPath("data")), disk.getPath("data"))
	require.NoError(t, os.RemoveAll(disk.getPath("marks")))
	disk.expectNewKey("is missing", 10)
}

func TestCompleteDirectoryKeepsItsKey(t *testing.T) {
	for name, change := range map[string]func(*markedDisk){
		"copied after a clean stop": func(d *markedDisk) { d.restoreDirectory(d.copyDirectory(d.getPath("data")), d.getPath("data")) },
		"copied with its mark after a crash": func(d *markedDisk) {
			d.expectSameKey()
			d.root = d.copyDirectory(d.root)
		},
		"moved with its mark after a crash": func(d *markedDisk) {
			d.expectSameKey()
			require.NoError(d.t, os.Rename(d.root, d.root+"2"))
			d.root += "2"
		},
		"mark deleted": func(d *markedDisk) { require.NoError(d.t, os.RemoveAll(d.getPath("marks"))) },
		"copy that never had a mark": func(d *markedDisk) {
			require.NoError(d.t, os.RemoveAll(d.getPath("marks")))
			require.NoError(d.t, os.Remove(d.getPath("data", wal.OriginFileName)))
			d.root = d.copyDirectory(d.root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newMarkedDisk(t)
			change(disk)
			disk.expectSameKey()
			disk.expectSameKey()
		})
	}
}

func TestCopyCannotRunBesideItsOriginal(t *testing.T) {
	disk := newMarkedDisk(t)
	copied := disk.copyDirectory(disk.getPath("data"))
	dataStore, _ := disk.open()
	_, err := store.Open(copied, disk.getOptions())
	require.ErrorIs(t, err, storage.ErrLocked)
	require.ErrorContains(t, err, "another process runs validator "+disk.id.String())
	require.NoError(t, dataStore.Close())
}

func TestCommitSyncsOnlyTheLog(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(3)
	storetest.UseStore(t, store.Options{Files: files, MarkDirectory: "/marks"}, func(dataStore *store.Store) {
		var syncCount int
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.SyncOperation || operation == vfs.SyncDirectoryOperation {
				syncCount++
			}
			return nil
		})
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		require.Equal(t, 3, syncCount)
	})
}

func TestCommitFailsOnceTheLogIsRemoved(t *testing.T) {
	for name, remove := range map[string]func(*markedDisk){
		"deleted":  func(d *markedDisk) { require.NoError(d.t, os.RemoveAll(d.getPath("data"))) },
		"moved":    func(d *markedDisk) { require.NoError(d.t, os.Rename(d.getPath("data"), d.getPath("other"))) },
		"replaced": func(d *markedDisk) { d.restoreDirectory(d.copyDirectory(d.getPath("data")), d.getPath("data")) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := newMarkedDisk(t)
			dataStore, _ := disk.open()
			remove(disk)
			require.ErrorIs(t, dataStore.Log.Commit(storetest.BuildRecords(disk.blocks[11])), storage.ErrFileRemoved)
			require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved)
			require.NoError(t, dataStore.Close())
		})
	}
}

func TestCheckFilesNoticesEachDeletedFile(t *testing.T) {
	files, blocks := vfs.NewMemory(), storetest.BuildChain(30)
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:])
		storetest.AppendBlocks(t, dataStore, blocks[1:])
		manifest, data, _ := storetest.BuildSnapshot(5)
		require.NoError(t, dataStore.SaveSnapshot(manifest, data))
		require.NoError(t, dataStore.CheckFiles())
		for _, path := range append(append(storetest.ListPaths(t, files, storage.LogDirectoryName, ".log"), dataStore.Log.GetIdentityPath()), storetest.ListPaths(t, files, storage.SnapshotDirectoryName, "")...) {
			require.NoError(t, files.Rename(path, "/elsewhere"))
			require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved, path)
			require.NoError(t, files.Rename("/elsewhere", path))
		}
		paths := storetest.ListPaths(t, files, storage.HistoryDirectoryName, "")
		var secondHeight uint64
		_, scanErr := fmt.Sscanf(filepath.Base(paths[1]), "%d.", &secondHeight)
		require.NoError(t, scanErr)
		require.NoError(t, files.Remove(paths[0]))
		require.NoError(t, dataStore.CheckFiles())
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: secondHeight, Last: 30})
	})
}
