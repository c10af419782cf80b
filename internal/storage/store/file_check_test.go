package store

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func saveBlockSnapshot(store *Store, block chain.ExecutedBlock) error {
	return store.SaveSnapshot(NewManifest(block.Height, block.ID, block.ID[:]), block.ID[:])
}

func TestDeletedOldSnapshotIsHarmless(t *testing.T) {
	blocks, files := buildChain(5), vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		for _, block := range blocks[1:4] {
			require.NoError(t, saveBlockSnapshot(store, block))
		}
		require.NoError(t, files.Remove(store.Snapshots.formatPath(1, snapshotSuffix)))
		require.NoError(t, saveBlockSnapshot(store, blocks[4]))

		require.NoError(t, files.Remove(store.Snapshots.formatPath(2, snapshotSuffix)))
		require.NoError(t, store.CheckFiles())
		require.Len(t, store.Snapshots.List(), 2)
	})
}

func TestSnapshotSurvivesASegmentDeletedBeforeItsSealOrSalvage(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		blocks, files := buildChain(1), vfs.NewMemory()
		useStore(t, newTestOptions(files), func(store *Store) {
			appendBlocks(t, store, blocks[1:])
			deleted := store.History.findSegment(1)
			require.NoError(t, files.Remove(deleted.getPath()))
			if isDamaged {
				deleted.damage.Store(&DamageError{})
			} else {
				deleted.isFinished.Store(true)
			}
			require.NoError(t, saveBlockSnapshot(store, blocks[1]))
			requireRanges(t, store.History)
		})
	}
}

func TestReplacedKeyOrSnapshotIsDetected(t *testing.T) {
	blocks, otherDisk := buildChain(2), vfs.NewMemory()
	useStore(t, newTestOptions(otherDisk), func(store *Store) { require.NoError(t, saveBlockSnapshot(store, blocks[1])) })
	for directory, suffix := range map[string]string{logDirectoryName: identityFileName, snapshotDirectoryName: snapshotSuffix} {
		for _, isInPlace := range []bool{false, true} {
			files := vfs.NewMemory()
			useStore(t, newTestOptions(files), func(store *Store) {
				require.NoError(t, saveBlockSnapshot(store, blocks[2]))
				require.NoError(t, store.CheckFiles())
				path, data := listPaths(t, files, directory, suffix)[0], readFile(t, otherDisk, listPaths(t, otherDisk, directory, suffix)[0])
				if isInPlace {
					writeFile(t, files, path, data)
				} else {
					require.NoError(t, vfs.WriteAtomically(files, path, data))
				}
				require.ErrorIs(t, store.CheckFiles(), ErrFileRemoved, "%s, isInPlace %t", path, isInPlace)
			})
		}
	}
}

func TestOverwrittenLogAcknowledgesNothing(t *testing.T) {
	blocks, files := buildChain(4), vfs.NewMemory()
	useStore(t, Options{Files: files}, func(store *Store) {
		commitBlocks(t, store, blocks[1:2])
		path := listPaths(t, files, logDirectoryName, ".log")[0]
		olderCopy := readFile(t, files, path)
		writeFile(t, files, path, olderCopy) // An equal copy loses nothing.
		commitBlocks(t, store, blocks[2:4])
		writeFile(t, files, path, olderCopy)
		require.ErrorIs(t, store.Log.Commit(buildRecords(blocks[4])), ErrFileRemoved)
	})
}

func TestLogOverwrittenDuringACommitIsDetected(t *testing.T) {
	blocks, files := buildChain(20), vfs.NewMemory()
	useStore(t, Options{Files: files}, func(store *Store) {
		commitBlocks(t, store, blocks[1:2])
		path := listPaths(t, files, logDirectoryName, ".log")[0]
		olderCopy := readFile(t, files, path)
		commitBlocks(t, store, blocks[2:20])
		require.NoError(t, store.CheckFiles())
		store.Log.file.File = &hookedFile{store.Log.file.File, func() { writeFile(t, files, path, olderCopy) }}
		commitBlocks(t, store, blocks[20:])
		require.ErrorIs(t, store.CheckFiles(), ErrFileRemoved)
	})
}

// hookedFile calls beforeWrite at the start of each write.
type hookedFile struct {
	vfs.File
	beforeWrite func()
}

func (f *hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.beforeWrite()
	return f.File.WriteAt(data, offset)
}

func TestFailedSyncOfADownloadIsPermanent(t *testing.T) {
	blocks, files := buildChain(2), vfs.NewMemory()
	useStore(t, newTestOptions(files), func(store *Store) {
		state := []byte("state")
		download, err := store.BeginDownload(NewManifest(1, blocks[1].ID, state))
		require.NoError(t, err)
		require.NoError(t, download.WriteChunk(0, state))
		files.SetFault(func(operation vfs.Operation, path string) error {
			if operation == vfs.SyncOperation && filepath.Ext(path) == partialSuffix {
				return syscall.EIO
			}
			return nil
		})
		_, err = download.Install()
		require.ErrorIs(t, err, ErrSyncFailed)
		require.ErrorIs(t, store.Log.Commit(buildRecords(blocks[1])), ErrSyncFailed)
		require.ErrorIs(t, store.CheckFiles(), ErrSyncFailed)
	})
}

// mountedFiles reports mountedName as a mount point.
type mountedFiles struct {
	vfs.FileSystem
	mountedName string
}

func (m *mountedFiles) IsMountPoint(path string) bool { return filepath.Base(path) == m.mountedName }

func TestUnmountedHistoryDoesNotCountAsDeleted(t *testing.T) {
	memory := vfs.NewMemory()
	options, files := newTestOptions(memory), &mountedFiles{memory, historyDirectoryName}
	options.Files = files
	useStore(t, options, func(store *Store) {
		appendBlocks(t, store, buildChain(1)[1:])
		require.NoError(t, store.CheckFiles())
		files.mountedName = ""
		require.NoError(t, files.Remove(store.History.findSegment(1).getPath()))
		require.ErrorIs(t, store.CheckFiles(), ErrFileRemoved)
		require.NotNil(t, store.History.findSegment(1))
	})
}
