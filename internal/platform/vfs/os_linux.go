package vfs

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// directFlags bypass the page cache, and make a write durable when it returns.
const directFlags = unix.O_DIRECT | unix.O_DSYNC

// syncData calls fdatasync, which skips the file system's journal when only contents changed.
func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
		}
	}
}

// GetFileID implements FileSystem.
func (OS) GetFileID(path string) (FileID, error) {
	var status unix.Statx_t
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	}
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // A seccomp filter returns the latter. A path gives EACCES.
		return getInodeID(path)
	} else if err != nil {
		return FileID{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	id := FileID{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.BirthUnixNano = status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
	}
	return id, nil
}

func (f osFile) DropCache(length int64) {
	if length > 0 { // 0 would mean the whole file.
		_ = unix.Fadvise(int(f.Fd()), 0, length, unix.FADV_DONTNEED)
	}
}
