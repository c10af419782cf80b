package statefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

// spareSlack lets a file grow on a full disk.
const spareSlack = 2048

const btrfsBlockSize = 4096

// A test replaces disableCopyOnWrite.
var disableCopyOnWrite = DisableCopyOnWrite

// IsDiskFull reports whether err is caused by a full disk or an exhausted quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// GetSparePath returns the file in which WriteJSONReserved and ReserveSpace keep space for path.
func GetSparePath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".spare")
}

// WriteJSONReserved is WriteJSON for a file that must be replaceable on a full disk, because a
// command that frees space needs it. It keeps a spare file beside it, which needs no new blocks
// unless the file system always copies on write. The caller excludes other writers of path.
func WriteJSONReserved(files vfs.FileSystem, path string, value any) error {
	data, err := encodeJSON(path, value)
	if err != nil {
		return err
	}
	// The file becomes the spare at the next swap, so it too must be overwritable.
	err = Replace(files, path, privateMode, func(file Output) error {
		_, err := file.Write(prepareOverwritable(file.path, data))
		return err
	})
	if IsDiskFull(err) && swapWithSpare(files, path, data) == nil {
		return nil
	} else if err != nil {
		return err
	}
	if spare, err := os.Stat(GetSparePath(path)); err != nil || spare.Size() < int64(len(data))+spareSlack/2 {
		// Without the spare, only a later write to a full disk fails. Its contents are never read.
		_ = createSpare(files, GetSparePath(path), len(data)+spareSlack)
	}
	return nil
}

// ReserveSpace lets WriteReserved store up to size bytes at path on a full disk, any number of times, even if path
// does not exist yet. The caller excludes the writers of path.
func ReserveSpace(files vfs.FileSystem, path string, size int) (err error) {
	for _, sparePath := range []string{GetSparePath(path), getNextSparePath(path)} {
		if spare, statErr := os.Stat(sparePath); statErr != nil || spare.Size() < int64(size) {
			err = errors.Join(err, Replace(files, sparePath, privateMode, func(file Output) error {
				_, err := file.Write(prepareOverwritable(file.path, make([]byte, size+spareSlack)))
				return err
			}))
		}
	}
	return err
}

// WriteReserved is Write, but uses the space of ReserveSpace on a full disk. The file then ends with spaces.
func WriteReserved(files vfs.FileSystem, path string, data []byte) error {
	err := Write(files, path, data)
	if IsDiskFull(err) && swapWithSpare(files, path, data) == nil {
		return nil
	}
	return err
}

func getNextSparePath(path string) string { return GetSparePath(path) + ".next" }

// prepareOverwritable returns the contents with which the empty file at path can be overwritten on a full disk.
func prepareOverwritable(path string, data []byte) []byte {
	if disableCopyOnWrite(path) {
		return padWithSpaces(data, btrfsBlockSize)
	}
	return data
}

func padWithSpaces(data []byte, size int) []byte {
	return append(data, bytes.Repeat([]byte{' '}, max(0, size-len(data)))...)
}

func createSpare(files vfs.FileSystem, path string, size int) error {
	if err := WriteUnsynced(files, path, nil); err != nil {
		return err
	}
	return WriteUnsynced(files, path, prepareOverwritable(path, make([]byte, size)))
}

// swapWithSpare makes the spare file, filled with data, the file at path. The second spare, or else the
// previous file at path, becomes the spare. Trailing spaces keep the spare's blocks allocated.
func swapWithSpare(files vfs.FileSystem, path string, data []byte) error {
	sparePath := GetSparePath(path)
	spare, err := files.Open(sparePath, vfs.ReadWrite)
	if err != nil {
		return err
	}
	size, err := spare.GetSize()
	if err == nil {
		_, err = spare.WriteAt(padWithSpaces(data, int(size)), 0)
	}
	if err := errors.Join(err, spare.Sync(), spare.Close()); err != nil {
		return err
	}
	nextPath := getNextSparePath(path) // An interrupted swap leaves it behind too, as a link to path.
	hasNext := Exists(nextPath) || files.Link(path, nextPath) == nil
	if err := vfs.RenameDurably(files, sparePath, path); err != nil || !hasNext {
		return err
	}
	return files.Rename(nextPath, sparePath)
}
