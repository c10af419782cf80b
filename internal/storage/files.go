package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

// ReadRequiredFile is vfs.ReadFile, with a *DamageError for a file that has a bad sector, or shrinks during the read.
func ReadRequiredFile(files vfs.FileSystem, path string) ([]byte, error) {
	data, err := vfs.ReadFile(files, path)
	if IsUnreadable(err) || errors.Is(err, io.EOF) {
		return nil, &DamageError{path, 0, err.Error()}
	}
	return data, err
}

// ReadRedundantFile reads a file whose invalid frames count as absent, and so do its unreadable pages.
// It writes such a file anew, since a later write to part of an unreadable page would fail. It first calls
// recordUnknown, unless that is nil, since those pages may have contradicted the other files.
func ReadRedundantFile(files vfs.FileSystem, path string, recordUnknown func() error) ([]byte, error) {
	data, isComplete, err := ReadFileAroundErrors(files, path)
	if err != nil || isComplete {
		return data, err
	} else if recordUnknown != nil {
		if err := recordUnknown(); err != nil {
			return nil, err
		}
	}
	file, err := files.Open(path, vfs.ReadWrite)
	if err != nil {
		return nil, err
	}
	return data, errors.Join(file.Truncate(0), vfs.ReplaceTail(file, 0, data), file.Close())
}

func ReadFileAroundErrors(files vfs.FileSystem, path string) (data []byte, isComplete bool, err error) {
	file, err := files.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil, false, err
	}
	data, isComplete, err = ReadAroundErrors(file)
	return data, isComplete, errors.Join(err, file.Close())
}

// ReadAroundErrors returns the contents of file, with zeros for the pages that cannot be read.
func ReadAroundErrors(file vfs.File) (data []byte, isComplete bool, err error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, false, err
	}
	data, isComplete = make([]byte, size), true
	for offset := int64(0); offset < size; offset += vfs.PageSize {
		page := data[offset:min(offset+vfs.PageSize, size)]
		if _, err := file.ReadAt(page, offset); IsUnreadable(err) {
			clear(page)
			isComplete = false
		} else if err != nil {
			return nil, false, err
		}
	}
	return data, isComplete, nil
}

// UnreadableSuffix ends the name of a file that MoveFile could not copy whole.
const UnreadableSuffix = ".unreadable"

// MoveFile is vfs.RenameDurably. Between file systems, it copies the readable pages. It removes oldPath only if those were
// all, since a read error may be transient. Otherwise the file stays in its directory, under newPath's name and UnreadableSuffix.
func MoveFile(files vfs.FileSystem, oldPath, newPath string) error {
	if err := vfs.RenameDurably(files, oldPath, newPath); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	data, isComplete, err := ReadFileAroundErrors(files, oldPath)
	if err != nil {
		return err
	}
	if err := vfs.WriteAtomically(files, newPath, data); err != nil {
		return err
	} else if !isComplete {
		return vfs.RenameDurably(files, oldPath, filepath.Join(filepath.Dir(oldPath), filepath.Base(newPath)+UnreadableSuffix))
	}
	return vfs.RemoveDurably(files, oldPath)
}

func RemoveIfExists(files vfs.FileSystem, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CheckFileID returns ErrFileRemoved unless path names the inode of expected.
func CheckFileID(files vfs.FileSystem, path string, expected vfs.FileID) error {
	id, err := files.GetFileID(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && id.Inode != expected.Inode {
		return NewFileRemovedError(path)
	}
	return err
}

// ReadRange reads length bytes of synced data.
func ReadRange(file vfs.File, path string, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	return data, FillFromFile(data, file, path, offset)
}

// FillFromFile reads synced data. A file that ends before it, or cannot be read, is damaged.
func FillFromFile(data []byte, file vfs.File, path string, offset int64) error {
	_, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return &DamageError{path, offset, fmt.Sprintf("the file ends within the next %d bytes", len(data))}
	} else if IsUnreadable(err) {
		return &DamageError{path, offset, err.Error()}
	}
	return err
}
