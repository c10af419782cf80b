package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

const logSuffix = ".log"

// fileNamePattern matches the files of an Index.
var fileNamePattern = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\.[\w.-]+|temporary\.\d+\.dbtmp|run\.tmp)$`)

// fileSystem gives Pebble a vfs.FileSystem. It refuses the calls that only a database with a log makes.
type fileSystem struct {
	files vfs.FileSystem
	index *Index
}

func (f fileSystem) openFile(path string, mode vfs.OpenMode) (pebblevfs.File, error) {
	opened, err := f.files.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, index: f.index, isTable: filepath.Ext(path) == ".sst" || filepath.Base(path) == runFileName}, nil
}

func (f fileSystem) Create(path string, _ pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	if filepath.Ext(path) == logSuffix {
		return f.openDiscardedLog(path)
	}
	if err := storage.RemoveIfExists(f.files, path); err != nil {
		return nil, err
	}
	return f.openFile(path, vfs.Create)
}

// openDiscardedLog keeps the empty log, which Pebble creates although it is disabled, off the disk. The next Open would flush
// its empty contents, and repeat that without end if the disk were full.
func (f fileSystem) openDiscardedLog(path string) (pebblevfs.File, error) {
	return fileSystem{vfs.NewMemory(), f.index}.openFile(path, vfs.Create)
}

func (f fileSystem) Open(path string, _ ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	opened, err := f.openFile(path, vfs.ReadOnly)
	if err != nil || filepath.Ext(path) != ".sst" {
		return opened, err
	} else if err := checkTableFormat(opened.(*file).File, path); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// A table ends with tableFormat(4), in little-endian order, and a magic number(8).
const tableFormat, tableFormatOffset = 5, 12

// checkTableFormat verifies the only field of a table that no checksum covers. With another value, Pebble
// would misread the table and panic, also in a compaction's goroutine.
func checkTableFormat(table vfs.File, path string) error {
	size, err := table.GetSize()
	if err != nil {
		return err
	}
	offset := max(0, size-tableFormatOffset)
	encoded := make([]byte, 4)
	_, err = table.ReadAt(encoded, offset)
	if format := binary.LittleEndian.Uint32(encoded); err == nil && format != tableFormat {
		return &storage.DamageError{Path: path, Offset: offset, Reason: fmt.Sprintf("the table has format %d, expected %d", format, tableFormat)}
	}
	return err
}

func (f fileSystem) OpenDir(path string) (pebblevfs.File, error) {
	return &file{File: directory{owner: f, path: path}}, nil
}

func (f fileSystem) List(path string) (names []string, err error) {
	entries, err := f.files.ListFiles(path)
	for _, entry := range entries {
		if filepath.Ext(entry.Name) != logSuffix {
			names = append(names, entry.Name)
		}
	}
	return names, err
}

func (f fileSystem) Stat(path string) (pebblevfs.FileInfo, error) {
	version, err := f.files.GetFileVersion(path)
	return fileInfo{size: version.Size}, err
}

func (f fileSystem) Remove(path string) error                  { return f.files.Remove(path) }
func (f fileSystem) Rename(oldPath, newPath string) error      { return f.files.Rename(oldPath, newPath) }
func (f fileSystem) MkdirAll(path string, _ os.FileMode) error { return f.files.MakeDirectory(path) }

// Lock does nothing, since the data directory has its own.
func (fileSystem) Lock(string) (io.Closer, error)     { return io.NopCloser(nil), nil }
func (fileSystem) PathBase(path string) string        { return filepath.Base(path) }
func (fileSystem) PathJoin(elements ...string) string { return filepath.Join(elements...) }
func (fileSystem) PathDir(path string) string         { return filepath.Dir(path) }
func (fileSystem) Unwrap() pebblevfs.FS               { return nil }
func (fileSystem) Link(string, string) error          { return errors.ErrUnsupported }
func (fileSystem) RemoveAll(string) error             { return errors.ErrUnsupported }

func (fileSystem) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{}, pebblevfs.ErrUnsupported
}

func (fileSystem) OpenReadWrite(string, pebblevfs.DiskWriteCategory, ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (fileSystem) ReuseForWrite(string, string, pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	return nil, errors.ErrUnsupported
}

// file adds the position of sequential reads and writes.
type file struct {
	vfs.File
	offset  int64
	index   *Index
	isTable bool
}

func (f *file) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	if f.offset += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	if f.isTable {
		if f.index.pacer.Yield(); f.index.isClosing.Load() {
			return 0, errClosed
		}
	}
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Stat() (pebblevfs.FileInfo, error) {
	size, err := f.GetSize()
	return fileInfo{size: size}, err
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return pebblevfs.InvalidFd }

// directory is a vfs.File that can only be synced and closed.
type directory struct {
	vfs.File
	owner fileSystem
	path  string
}

// Sync records its error instead of returning it, since Pebble would panic.
func (d directory) Sync() error {
	d.owner.index.recordFailure(d.owner.files.SyncDirectory(d.path))
	return nil
}

func (directory) Close() error { return nil }

// fileInfo has only a size.
type fileInfo struct {
	fs.FileInfo
	size int64
}

func (i fileInfo) Size() int64                { return i.size }
func (fileInfo) DeviceID() pebblevfs.DeviceID { return pebblevfs.DeviceID{} }
