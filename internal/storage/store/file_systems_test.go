package store

import (
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

func newOptionsWithMarks(files vfs.FileSystem) Options {
	return Options{Files: files, MarkDirectory: "/marks", RepairLog: true, InitialID: 7}
}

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
	blocks, overlay := buildChain(2), overlayFiles{vfs.NewMemory(), new(sync.Map)}
	useStore(t, newOptionsWithMarks(overlay.Memory), func(store *Store) { commitBlocks(t, store, blocks[1:2]) })
	useStore(t, newOptionsWithMarks(overlay), func(store *Store) {
		commitBlocks(t, store, blocks[2:])
		overlay.Memory = cloneDisk(overlay.Memory)
	})
	useStore(t, newOptionsWithMarks(overlay), func(store *Store) { require.Equal(t, chain.ValidatorID(7), store.GetIdentity()) })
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
		useStore(t, newOptionsWithMarks(files), func(store *Store) {
			commitBlocks(t, store, buildChain(1)[1:])
			require.NoError(t, store.SyncLogEnd())
		})
		require.NotEmpty(t, readFile(t, files, path))
		useStore(t, newOptionsWithMarks(&badSectorFiles{files, path}), func(store *Store) {
			require.Equal(t, keepsKey, store.GetIdentity() == 7 && len(listPaths(t, files, quarantineDirectoryName, "")) == 0, path)
			require.NoError(t, store.SyncLogEnd())
		})
	}
}

func TestKeyReplacementResumesAfterAFullDisk(t *testing.T) {
	files := vfs.NewMemory()
	useStore(t, newOptionsWithMarks(files), func(store *Store) {
		files.SetFault(func(operation vfs.Operation, path string) error {
			if operation == vfs.WriteOperation && filepath.Dir(path) == "/marks" {
				return syscall.ENOSPC
			}
			return nil
		})
		for range 3 {
			_, err := store.ReplaceIdentity()
			require.True(t, IsDiskFull(err), "got %v", err)
		}
		files.SetFault(nil)
		_, err := store.ReplaceIdentity()
		require.NoError(t, err)
		require.NoError(t, store.CheckFiles())
		marks, err := files.ListFiles("/marks")
		require.NoError(t, err)
		require.Len(t, marks, 2)
	})
}

// separateDisks puts each directory on its own file system.
type separateDisks struct{ *vfs.Memory }

func (s separateDisks) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return syscall.EXDEV
	}
	return s.Memory.Rename(oldPath, newPath)
}

func (s separateDisks) GetFreeBytes(directory string) (int64, error) {
	if filepath.Base(directory) == historyDirectoryName {
		return 1000, nil
	}
	return s.Memory.GetFreeBytes(directory)
}

func TestHistoryOnItsOwnFileSystem(t *testing.T) {
	blocks := buildChain(14)
	files := separateDisks{buildTwoWayHistory(t, blocks)}
	useStore(t, newTestOptions(files), func(store *Store) {
		path := store.History.findSegment(4).getPath()
		flipBit(t, files, path, 100)
		damagedData := readFile(t, files, path)
		readEverything(store.History, blocks)
		require.NoError(t, store.History.Sync())
		require.Equal(t, damagedData, readFile(t, files, listPaths(t, files, quarantineDirectoryName, "")[0]))
		require.Empty(t, listPaths(t, files, historyDirectoryName, damagedSuffix))
		usage, err := store.GetUsage()
		require.NoError(t, err)
		require.Equal(t, int64(1000), usage.FreeBytes)
	})
	useStore(t, newTestOptions(files), func(store *Store) { requireRanges(t, store.History, Range{1, 3}, Range{5, 13}) })
}
