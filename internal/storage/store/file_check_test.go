package store_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
	"rowena.example/snownet/internal/storage/wal"
)

func TestDeletedOldSnapshotIsHarmless(t *testing.T) {
	blocks, files := storetest.BuildChain(5), vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		for _, block := range blocks[1:4] {
			require.NoError(t, storetest.SaveBlockSnapshot(dataStore, block))
		}
		require.NoError(t, files.Remove(dataStore.Snapshots.FormatPath(1, snapshot.SnapshotSuffix)))
		require.NoError(t, storetest.SaveBlockSnapshot(dataStore, blocks[4]))

		require.NoError(t, files.Remove(dataStore.Snapshots.FormatPath(2, snapshot.SnapshotSuffix)))
		require.NoError(t, dataStore.CheckFiles())
		require.Len(t, dataStore.Snapshots.List(), 2)
	})
}

func TestReplacedKeyOrSnapshotIsDetected(t *testing.T) {
	blocks, otherDisk := storetest.BuildChain(2), vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(otherDisk), func(dataStore *store.Store) { require.NoError(t, storetest.SaveBlockSnapshot(dataStore, blocks[1])) })
	for directory, suffix := range map[string]string{storage.LogDirectoryName: wal.IdentityFileName, storage.SnapshotDirectoryName: snapshot.SnapshotSuffix} {
		for _, isInPlace := range []bool{false, true} {
			files := vfs.NewMemory()
			storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
				require.NoError(t, storetest.SaveBlockSnapshot(dataStore, blocks[2]))
				require.NoError(t, dataStore.CheckFiles())
				path, data := storetest.ListPaths(t, files, directory, suffix)[0], storetest.ReadFile(t, otherDisk, storetest.ListPaths(t, otherDisk, directory, suffix)[0])
				if isInPlace {
					storetest.WriteFile(t, files, path, data)
				} else {
					require.NoError(t, vfs.WriteAtomically(files, path, data))
				}
				require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved, "%s, isInPlace %t", path, isInPlace)
			})
		}
	}
}

func TestOverwrittenLogAcknowledgesNothing(t *testing.T) {
	blocks, files := storetest.BuildChain(4), vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: files}, func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:2])
		path := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]
		olderCopy := storetest.ReadFile(t, files, path)
		storetest.WriteFile(t, files, path, olderCopy) // An equal copy loses nothing.
		storetest.CommitBlocks(t, dataStore, blocks[2:4])
		storetest.WriteFile(t, files, path, olderCopy)
		require.ErrorIs(t, dataStore.Log.Commit(storetest.BuildRecords(blocks[4])), storage.ErrFileRemoved)
	})
}

func TestFailedSyncOfADownloadIsPermanent(t *testing.T) {
	blocks, files := storetest.BuildChain(2), vfs.NewMemory()
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		state := []byte("state")
		download, err := dataStore.BeginDownload(snapshot.NewManifest(1, blocks[1].ID, state))
		require.NoError(t, err)
		require.NoError(t, download.WriteChunk(0, state))
		files.SetFault(func(operation vfs.Operation, path string) error {
			if operation == vfs.SyncOperation && filepath.Ext(path) == snapshot.PartialSuffix {
				return syscall.EIO
			}
			return nil
		})
		err = download.Install()
		require.ErrorIs(t, err, storage.ErrSyncFailed)
		require.ErrorIs(t, dataStore.Log.Commit(storetest.BuildRecords(blocks[1])), storage.ErrSyncFailed)
		require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrSyncFailed)
	})
}
