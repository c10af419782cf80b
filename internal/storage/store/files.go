package store

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

// readRequiredFile is vfs.ReadFile, with a *DamageError for a file that has a bad sector, or shrinks during the read.
func readRequiredFile(files vfs.FileSystem, path string) ([]byte, error) {
	data, err := vfs.ReadFile(files, path)
	if isUnreadable(err) || errors.Is(err, io.EOF) {
		return nil, &DamageError{path, 0, err.Error()}
	}
	return data, err
}

// readRedundantFile reads a file whose invalid frames count as absent, and so do its unreadable pages.
// It writes such a file anew, since a later write to part of an unreadable page would fail.
func readRedundantFile(files vfs.FileSystem, path string) ([]byte, error) {
	data, isComplete, err := readFileAroundErrors(files, path)
	if err != nil || isComplete {
		return data, err
	}
	file, err := files.Open(path, vfs.ReadWrite)
	if err != nil {
		return nil, err
	}
	return data, errors.Join(file.Truncate(0), vfs.ReplaceTail(file, 0, data), file.Close())
}

func readFileAroundErrors(files vfs.FileSystem, path string) (data []byte, isComplete bool, err error) {
	file, err := files.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil, false, err
	}
	data, isComplete, err = readAroundErrors(file)
	return data, isComplete, errors.Join(err, file.Close())
}

// readAroundErrors returns the contents of file, with zeros for the pages that cannot be read.
func readAroundErrors(file vfs.File) (data []byte, isComplete bool, err error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, false, err
	}
	data, isComplete = make([]byte, size), true
	for offset := int64(0); offset < size; offset += vfs.PageSize {
		page := data[offset:min(offset+vfs.PageSize, size)]
		if _, err := file.ReadAt(page, offset); isUnreadable(err) {
			clear(page)
			isComplete = false
		} else if err != nil {
			return nil, false, err
		}
	}
	return data, isComplete, nil
}

// moveFile is vfs.RenameDurably. Between file systems, it copies the readable pages and then removes oldPath.
func moveFile(files vfs.FileSystem, oldPath, newPath string) error {
	if err := vfs.RenameDurably(files, oldPath, newPath); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	data, _, err := readFileAroundErrors(files, oldPath)
	if err != nil {
		return err
	}
	if err := vfs.WriteAtomically(files, newPath, data); err != nil {
		return err
	}
	return vfs.RemoveDurably(files, oldPath)
}

func removeIfExists(files vfs.FileSystem, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
