// Package vfs is the file interface of the store, with two implementations: the operating
// system's, and one in memory that can fail any operation, fill up and lose power.
//
// Written bytes are durable only after File.Sync, and a created, renamed or removed name only
// after SyncDirectory. A rename is atomic. All methods are safe for concurrent use.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"unsafe"
)

// TemporarySuffix ends the name of a file that WriteAtomically has not finished.
const TemporarySuffix = ".tmp"

// ErrLocked means that another process, or another caller in this one, holds a lock file.
var ErrLocked = errors.New("in use by another process")

// OpenMode selects what FileSystem.Open allows.
type OpenMode int

// Create opens for reading and writing, and keeps the contents of an existing file. CreateDirect is
// Create for a file that is only written, in whole pages from AllocatePages, and synced after each write.
// ReadDirect is ReadOnly for one goroutine that verifies the disk: it bypasses the page cache, and may miss later writes.
const (
	ReadOnly OpenMode = iota
	ReadWrite
	Create
	CreateDirect
	ReadDirect
)

// PageSize is a multiple of every common sector size.
const PageSize = 4096

// AllocatePages returns length zero bytes whose address is a multiple of PageSize.
func AllocatePages(length int64) []byte {
	buffer := make([]byte, length+PageSize)
	return buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%PageSize:][:length]
}

// Entry describes one file of a directory.
type Entry struct {
	Name string
	Size int64
}

// FileID identifies a file. A rename and a reboot keep it, and a copy gets another.
type FileID struct {
	Inode uint64
	// BirthUnixNano is 0 on a file system that stores no creation time.
	BirthUnixNano int64
}

// ProvesCopyOf reports whether id is certainly not the file that had the ID original. A file system
// without creation times proves nothing, since it may number its inodes anew at each mount.
func (id FileID) ProvesCopyOf(original FileID) bool {
	return id != original && id.BirthUnixNano != 0 && original.BirthUnixNano != 0
}

// FileVersion changes when a file is written, within the resolution of the file system's clock.
type FileVersion struct{ Size, ModifiedUnixNano int64 }

// FileSystem is the set of directory operations. Every change of a file goes through one, so that a test can interrupt it.
type FileSystem interface {
	Open(path string, mode OpenMode) (File, error)
	// MakeDirectory durably creates a directory and its missing parents.
	MakeDirectory(path string) error
	// ListFiles returns the regular files of a directory, sorted by name.
	ListFiles(directory string) ([]Entry, error)
	Rename(oldPath, newPath string) error
	// Link gives the file at oldPath a second name.
	Link(oldPath, newPath string) error
	Remove(path string) error
	SyncDirectory(path string) error
	// Lock takes an exclusive lock that ends with Close or with the process, or returns ErrLocked.
	Lock(path string) (io.Closer, error)
	// LockExisting is Lock for a file or a directory that exists. It also works on a read-only disk.
	LockExisting(path string) (io.Closer, error)
	GetFileID(path string) (FileID, error)
	GetFileVersion(path string) (FileVersion, error)
	GetFreeBytes(directory string) (int64, error)
}

// File is an open file. It stays usable after a rename or removal of its name.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	GetSize() (int64, error)
	// DropCache lets the kernel reuse the memory of the synced pages among the first length bytes. It is only advice.
	DropCache(length int64)
}

// ReadFile returns the contents of the file at path.
func ReadFile(files FileSystem, path string) (data []byte, err error) {
	file, err := files.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil || size == 0 {
		return nil, err
	}
	data = make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// WriteAtomically durably replaces the file at path with the concatenation of parts. After a
// crash the file has either its old or its new contents.
func WriteAtomically(files FileSystem, path string, parts ...[]byte) error {
	return ReplaceFile(files, path, path+TemporarySuffix, func(file File) error { return ReplaceTail(file, 0, parts...) })
}

// ReplaceFile durably replaces the file at path with the one at temporaryPath, which fill writes and syncs.
func ReplaceFile(files FileSystem, path, temporaryPath string, fill func(File) error) error {
	file, err := files.Open(temporaryPath, Create)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(file), file.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	return RenameDurably(files, temporaryPath, path)
}

// ReplaceTail replaces everything from offset on with the concatenation of parts, and syncs file.
func ReplaceTail(file File, offset int64, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := file.WriteAt(part, offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	if err := file.Truncate(offset); err != nil {
		return err
	}
	return file.Sync()
}

// RenameDurably renames a file and syncs the directories of both names.
func RenameDurably(files FileSystem, oldPath, newPath string) error {
	if err := files.Rename(oldPath, newPath); err != nil {
		return err
	}
	if err := files.SyncDirectory(filepath.Dir(newPath)); err != nil || filepath.Dir(oldPath) == filepath.Dir(newPath) {
		return err
	}
	return files.SyncDirectory(filepath.Dir(oldPath))
}

// RemoveDurably removes a file and syncs its directory.
func RemoveDurably(files FileSystem, path string) error {
	if err := files.Remove(path); err != nil {
		return err
	}
	return files.SyncDirectory(filepath.Dir(path))
}

// ErrSyncFailed is in every error of File.Sync and SyncDirectory. The kernel may have dropped the
// unsynced data, so a later successful sync proves nothing about it.
var ErrSyncFailed = errors.New("fsync failed")

func wrapSyncError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrSyncFailed, err)
}
