package wal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestLogOverwrittenDuringACommitIsDetected(t *testing.T) {
	blocks, files := storetest.BuildChain(20), vfs.NewMemory()
	storetest.UseStore(t, store.Options{Files: files}, func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[1:2])
		path := storetest.ListPaths(t, files, storage.LogDirectoryName, ".log")[0]
		olderCopy := storetest.ReadFile(t, files, path)
		storetest.CommitBlocks(t, dataStore, blocks[2:20])
		require.NoError(t, dataStore.CheckFiles())
		dataStore.Log.GetFile().File = &hookedFile{dataStore.Log.GetFile().File, func() { storetest.WriteFile(t, files, path, olderCopy) }}
		storetest.CommitBlocks(t, dataStore, blocks[20:])
		require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrFileRemoved)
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
