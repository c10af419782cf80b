package store_test

import (
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// overlayFiles gives a file another ID once it has been opened for writing, as overlayfs does.
type overlayFiles struct {
	*vfs.Memory
	copiedPaths *sync.Map
}

func (o overlayFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if mode != vfs.ReadOnly {
		o.copiedPaths.Store(path, true)
	}
	return o.Memory.Open(path, mode)
}

func (o overlayFiles) GetFileID(path string) (vfs.FileID, error) {
	id, err := o.Memory.GetFileID(path)
	if _, isCopied := o.copiedPaths.Load(path); isCopied {
		id.BirthUnixNano++
	}
	return id, err
}

func TestCrashOnOverlayKeepsTheKey(t *testing.T) {
	blocks, overlay := storetest.BuildChain(2), overlayFiles{vfs.NewMemory(), new(sync.Map)}
	storetest.UseStore(t, storetest.NewOptionsWithMarks(overlay.Memory), func(dataStore *store.Store) { storetest.CommitBlocks(t, dataStore, blocks[1:2]) })
	storetest.UseStore(t, storetest.NewOptionsWithMarks(overlay), func(dataStore *store.Store) {
		storetest.CommitBlocks(t, dataStore, blocks[2:])
		overlay.Memory = storetest.CloneDisk(overlay.Memory)
	})
	storetest.UseStore(t, storetest.NewOptionsWithMarks(overlay), func(dataStore *store.Store) { require.Equal(t, chain.ValidatorID(7), dataStore.GetIdentity()) })
}

// badSectorFiles fails every read and write of the file at badPath, until that is truncated or renamed.
type badSectorFiles struct {
	*vfs.Memory
	badPath string
}

type badSectorFile struct {
	vfs.File
	files *badSectorFiles
}

func (b *badSectorFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := b.Memory.Open(path, mode)
	if path == b.badPath {
		file = badSectorFile{file, b}
	}
	return file, err
}

func (b *badSectorFiles) Rename(oldPath, newPath string) error {
	if oldPath == b.badPath {
		b.badPath = newPath
	}
	return b.Memory.Rename(oldPath, newPath)
}

func (badSectorFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (f badSectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.files.badPath != "" {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func (f badSectorFile) Truncate(size int64) error {
	f.files.badPath = ""
	return f.File.Truncate(size)
}

func TestUnreadableFileDoesNotPreventOpen(t *testing.T) {
	for path, keepsKey := range map[string]bool{
		"/data/log/0000000001-0000000000000000.log": false, "/data/log/identity": false,
		"/data/log/end": true, "/data/origin": true, "/marks/" + chain.ValidatorID(7).String(): true,
	} {
		files := vfs.NewMemory()
		storetest.UseStore(t, storetest.NewOptionsWithMarks(files), func(dataStore *store.Store) {
			storetest.CommitBlocks(t, dataStore, storetest.BuildChain(1)[1:])
			require.NoError(t, dataStore.Log.SyncLogEnd())
		})
		require.NotEmpty(t, storetest.ReadFile(t, files, path))
		storetest.UseStore(t, storetest.NewOptionsWithMarks(&badSectorFiles{files, path}), func(dataStore *store.Store) {
			require.Equal(t, keepsKey, dataStore.GetIdentity() == 7 && len(storetest.ListPaths(t, files, storage.QuarantineDirectoryName, "")) == 0, path)
			require.Equal(t, keepsKey && path != "/data/origin", dataStore.Log.IsUnverified(), "%s may have shown that the log is old", path)
			require.NoError(t, dataStore.Log.SyncLogEnd())
		})
	}
}

func TestKeyReplacementResumesAfterAFullDisk(t *testing.T) {
	files := vfs.NewMemory()
	storetest.UseStore(t, storetest.NewOptionsWithMarks(files), func(dataStore *store.Store) {
		files.SetFault(func(operation vfs.Operation, path string) error {
			if operation == vfs.WriteOperation && filepath.Dir(path) == "/marks" {
				return syscall.ENOSPC
			}
			return nil
		})
		for range 3 {
			_, err := dataStore.Log.ReplaceIdentity()
			require.True(t, storage.IsDiskFull(err), "got %v", err)
		}
		files.SetFault(nil)
		_, err := dataStore.Log.ReplaceIdentity()
		require.NoError(t, err)
		require.NoError(t, dataStore.CheckFiles())
		marks, err := files.ListFiles("/marks")
		require.NoError(t, err)
		require.Len(t, marks, 2)
	})
}
