package statefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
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

// GetSparePath returns the file in which WriteJSONReserved keeps space for path.
func GetSparePath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".spare")
}

// WriteJSONReserved is WriteJSON for a file that must be replaceable on a full disk, because a
// command that frees space needs it. It keeps a spare file beside it, which needs no new blocks
// unless the file system always copies on write. The caller excludes other writers of path.
func WriteJSONReserved(path string, value any) error {
	data, err := encodeJSON(path, value)
	if err != nil {
		return err
	}
	// The file becomes the spare at the next swap, so it too must be overwritable.
	if err := Replace(path, 0o600, func(file *os.File) error { return fillOverwritable(file, data) }); IsDiskFull(err) && swapWithSpare(path, data) == nil {
		return nil
	} else if err != nil {
		return err
	}
	if spare, err := os.Stat(GetSparePath(path)); err != nil || spare.Size() < int64(len(data))+spareSlack/2 {
		// Without the spare, only a later write to a full disk fails. Its contents are never read.
		_ = createSpare(GetSparePath(path), len(data)+spareSlack)
	}
	return nil
}

func fillOverwritable(file *os.File, data []byte) error {
	if disableCopyOnWrite(file) {
		data = padWithSpaces(data, btrfsBlockSize)
	}
	_, err := file.Write(data)
	return err
}

func padWithSpaces(data []byte, size int) []byte {
	return append(data, bytes.Repeat([]byte{' '}, max(0, size-len(data)))...)
}

func createSpare(path string, size int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fillOverwritable(file, make([]byte, size)), file.Close())
}

// swapWithSpare makes the spare file, filled with data, the file at path. The previous file at path
// becomes the spare. Trailing spaces keep the spare's blocks allocated.
func swapWithSpare(path string, data []byte) error {
	sparePath := GetSparePath(path)
	spare, err := os.OpenFile(sparePath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := spare.Stat()
	if err == nil {
		_, err = spare.Write(padWithSpaces(data, int(info.Size())))
	}
	if err := errors.Join(err, spare.Sync(), spare.Close()); err != nil {
		return err
	}
	previousPath := sparePath + ".next"
	_ = os.Remove(previousPath) // An interrupted swap leaves it behind.
	isLinked := os.Link(path, previousPath) == nil
	if err := os.Rename(sparePath, path); err != nil {
		return err
	}
	if err := syncDirectory(filepath.Dir(path)); err != nil || !isLinked {
		return err
	}
	return os.Rename(previousPath, sparePath)
}
