package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// OS is the operating system's FileSystem. Its files and directories are private to their owner.
type OS struct{}

type osFile struct{ *os.File }

// directFile is open with directFlags.
type directFile struct{ osFile }

// Sync has nothing to do, since each write was durable when it returned.
func (directFile) Sync() error { return nil }

// WriteAt reports any failure but a full disk as that of the sync, which is part of the same system call.
func (f directFile) WriteAt(pages []byte, offset int64) (int, error) {
	count, err := f.osFile.WriteAt(pages, offset)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return count, err
	}
	return count, wrapSyncError(err)
}

// directReadBytes is the size of each read of a directReader, so that small sequential reads share one.
const directReadBytes = 256 << 10

// directReader aligns the reads of a file that is open with directFlags.
type directReader struct {
	osFile
	// pages is the result of the last read, which began at pagesOffset.
	pages       []byte
	pagesOffset int64
}

func (r *directReader) ReadAt(data []byte, offset int64) (count int, err error) {
	for count < len(data) {
		position := offset + int64(count)
		if position < r.pagesOffset || position >= r.pagesOffset+int64(len(r.pages)) {
			if err := r.readPages(position / PageSize * PageSize); err != nil {
				return count, err
			} else if position >= r.pagesOffset+int64(len(r.pages)) {
				return count, io.EOF
			}
		}
		count += copy(data[count:], r.pages[position-r.pagesOffset:])
	}
	return count, nil
}

// readPages makes one system call, since os.File.ReadAt would continue at the unaligned end of the file.
func (r *directReader) readPages(offset int64) error {
	if r.pages == nil {
		r.pages = AllocatePages(directReadBytes)
	}
	length, err := 0, error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		length, err = unix.Pread(int(r.Fd()), r.pages[:directReadBytes], offset)
	}
	if r.pages, r.pagesOffset = r.pages[:max(length, 0)], offset; err != nil {
		return &fs.PathError{Op: "read", Path: r.Name(), Err: err}
	}
	return nil
}

// Open implements FileSystem.
func (OS) Open(path string, mode OpenMode) (File, error) {
	flags := [...]int{ReadOnly: os.O_RDONLY, ReadWrite: os.O_RDWR, Create: os.O_RDWR | os.O_CREATE, CreateDirect: os.O_RDWR | os.O_CREATE, ReadDirect: os.O_RDONLY}
	if (mode == CreateDirect || mode == ReadDirect) && directFlags != 0 {
		file, err := os.OpenFile(path, flags[mode]|directFlags, 0o600)
		if err == nil && mode == ReadDirect {
			return &directReader{osFile: osFile{file}}, nil
		} else if err == nil {
			return directFile{osFile{file}}, nil
		} else if !errors.Is(err, unix.EINVAL) { // The file system has no direct I/O.
			return nil, err
		}
	}
	file, err := os.OpenFile(path, flags[mode], 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) Sync() error { return wrapSyncError(syncData(f.File)) }

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// MakeDirectory implements FileSystem.
func (o OS) MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

// ListFiles implements FileSystem.
func (OS) ListFiles(directory string) ([]Entry, error) {
	children, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for _, child := range children {
		info, err := child.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // Removed since ReadDir.
		} else if err != nil {
			return nil, err
		}
		if info.Mode().IsRegular() {
			entries = append(entries, Entry{child.Name(), info.Size()})
		}
	}
	return entries, nil
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(wrapSyncError(directory.Sync()), directory.Close())
}

// Link implements FileSystem.
func (OS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

// Lock implements FileSystem.
func (OS) Lock(path string) (io.Closer, error) { return lockFile(path, os.O_RDWR|os.O_CREATE) }

// LockExisting implements FileSystem. It fails for a directory on NFS, which locks only a writable descriptor.
func (OS) LockExisting(path string) (io.Closer, error) { return lockFile(path, os.O_RDONLY) }

// lockFile returns a lock whose Close unlocks the file first, because a child process shares the descriptor until its exec.
func lockFile(path string, openFlags int) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(openFlags), flock.SetPermissions(0o600))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: ErrLocked}
	}
	return lock, nil
}

func getInodeID(path string) (FileID, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileID{}, err
	}
	return FileID{Inode: info.Sys().(*syscall.Stat_t).Ino}, nil
}

// GetFileVersion implements FileSystem.
func (OS) GetFileVersion(path string) (FileVersion, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileVersion{}, err
	}
	return FileVersion{info.Size(), info.ModTime().UnixNano()}, nil
}

// GetFreeBytes implements FileSystem.
func (OS) GetFreeBytes(directory string) (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return int64(statistics.Bavail * uint64(statistics.Bsize)), nil
}
