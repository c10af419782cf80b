package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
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
	disk := &markedDisk{t: t, root: filepath.Join(t.TempDir(), "network"), blocks: buildChain(40)}
	store, _ := disk.open()
	disk.id = store.GetIdentity()
	disk.acceptBlocks(store, 10)
	require.NoError(t, store.Close())
	return disk
}

func (d *markedDisk) getPath(names ...string) string {
	return filepath.Join(append([]string{d.root}, names...)...)
}

func (d *markedDisk) getOptions() Options {
	return Options{MarkDirectory: d.getPath("marks"), LogSegmentBytes: 1 << 20}
}

func (d *markedDisk) open() (store *Store, evidence string) {
	options := d.getOptions()
	options.ReportOldDisk = func(_ chain.ValidatorID, reported string) { evidence = reported }
	store, err := Open(d.getPath("data"), options)
	require.NoError(d.t, err)
	return store, evidence
}

func (d *markedDisk) acceptBlocks(store *Store, count int) {
	blocks := d.blocks[d.height+1:][:count]
	commitBlocks(d.t, store, blocks)
	appendBlocks(d.t, store, blocks)
	d.height += count
}

// crashStore closes store, and leaves its mark as the end of its process would.
func (d *markedDisk) crashStore(store *Store) {
	store.Log.recordFailure(ErrSyncFailed)
	require.NoError(d.t, store.Close())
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
	return d.getPath("data", logDirectoryName, "0000000001-0000000000000000.log")
}

func (d *markedDisk) expectSameKey() {
	d.t.Helper()
	store, evidence := d.open()
	defer d.crashStore(store)
	require.Empty(d.t, evidence)
	require.Equal(d.t, d.id, store.GetIdentity())
}

// expectNewKey also checks that the history stays, and that the next start keeps the new key.
func (d *markedDisk) expectNewKey(expectedEvidence string, historyHeight uint64) {
	d.t.Helper()
	store, evidence := d.open()
	require.Contains(d.t, evidence, expectedEvidence)
	require.NotEqual(d.t, d.id, store.GetIdentity())
	requireRanges(d.t, store.History, Range{1, historyHeight})
	d.id = store.GetIdentity()
	d.crashStore(store)
	d.expectSameKey()
}

func requireCreationTimes(t *testing.T) {
	if id, err := (vfs.OS{}).GetFileID(t.TempDir()); err != nil || id.BirthUnixNano == 0 {
		t.Skip("the file system stores no creation times")
	}
}

func TestCopyTakenAndRestoredWithinOneRunGetsNewKey(t *testing.T) {
	disk := newMarkedDisk(t)
	store, _ := disk.open()
	backup := disk.copyDirectory(disk.getPath("data"))
	disk.acceptBlocks(store, 1)
	disk.crashStore(store)
	disk.restoreDirectory(backup, disk.getPath("data"))
	disk.expectNewKey("high-water mark", 10)
}

func TestLogThatLostOneVoteGetsNewKey(t *testing.T) {
	disk := newMarkedDisk(t)
	store, _ := disk.open()
	length := store.Log.getActive().length
	require.NoError(t, store.Log.Commit(buildRecords(disk.blocks[11])[:2]))
	require.NoError(t, store.Close())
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
	store, _ := disk.open()
	markPath := disk.getPath("marks", disk.id.String())
	syncedMark, backup := readFile(t, vfs.OS{}, markPath), disk.copyDirectory(disk.getPath("data"))
	disk.acceptBlocks(store, 1)
	disk.crashStore(store)
	writeFile(t, vfs.OS{}, markPath, syncedMark)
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
			require.NoError(d.t, os.Remove(d.getPath("data", originFileName)))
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
	store, _ := disk.open()
	_, err := Open(copied, disk.getOptions())
	require.ErrorIs(t, err, ErrLocked)
	require.ErrorContains(t, err, "another process runs validator "+disk.id.String())
	require.NoError(t, store.Close())
}

func TestCommitSyncsOnlyTheLog(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(3)
	useStore(t, Options{Files: files, MarkDirectory: "/marks"}, func(store *Store) {
		var syncCount int
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.SyncOperation || operation == vfs.SyncDirectoryOperation {
				syncCount++
			}
			return nil
		})
		commitBlocks(t, store, blocks[1:])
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
			store, _ := disk.open()
			remove(disk)
			require.ErrorIs(t, store.Log.Commit(buildRecords(disk.blocks[11])), ErrFileRemoved)
			require.ErrorIs(t, store.CheckFiles(), ErrFileRemoved)
			require.NoError(t, store.Close())
		})
	}
}

func TestCheckFilesNoticesEachDeletedFile(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(30)
	useStore(t, newTestOptions(files), func(store *Store) {
		commitBlocks(t, store, blocks[1:])
		appendBlocks(t, store, blocks[1:])
		manifest, data, _ := buildSnapshot(5)
		require.NoError(t, store.SaveSnapshot(manifest, data))
		require.NoError(t, store.CheckFiles())
		for _, path := range append(append(listPaths(t, files, logDirectoryName, ".log"), store.getIdentityPath()), listPaths(t, files, snapshotDirectoryName, "")...) {
			require.NoError(t, files.Rename(path, "/elsewhere"))
			require.ErrorIs(t, store.CheckFiles(), ErrFileRemoved, path)
			require.NoError(t, files.Rename("/elsewhere", path))
		}
		oldest := store.History.listSegments()[0]
		require.NoError(t, files.Remove(oldest.getPath()))
		require.NoError(t, store.CheckFiles())
		requireRanges(t, store.History, Range{oldest.getRange().Last + 1, 30})
	})
}
