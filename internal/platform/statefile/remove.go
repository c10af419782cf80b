package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

// RemoveMatching durably deletes the entries of directory whose whole name matches the regular expression
// namePattern, with the temporary files of their interrupted writes. It then deletes directory, if
// that is empty. A missing directory is no error.
func RemoveMatching(files vfs.FileSystem, directory, namePattern string) error {
	return removeMatching(files, directory, namePattern, false)
}

// RemoveMatchingOrUnlink is RemoveMatching, except that if directory is a symbolic link with matching entries,
// it removes only the link. A copy of the parent directory may still use the target.
func RemoveMatchingOrUnlink(files vfs.FileSystem, directory, namePattern string) error {
	_, err := os.Readlink(directory)
	return removeMatching(files, directory, namePattern, err == nil)
}

func removeMatching(files vfs.FileSystem, directory, namePattern string, shouldUnlink bool) error {
	pattern, err := regexp.Compile(fmt.Sprintf(`^(?:%s|\.(?:%[1]s)[0-9]+)$`, namePattern))
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) {
			if shouldUnlink {
				return vfs.RemoveDurably(files, directory)
			}
			err = errors.Join(err, RemoveTree(files, filepath.Join(directory, entry.Name())))
		}
	}
	if info, err := os.Lstat(directory); err == nil && info.IsDir() {
		_ = vfs.RemoveDurably(files, directory) // This fails, as intended, for other files or a mount point.
	}
	return err
}

// RemoveTree is a durable os.RemoveAll, except that mount points stay, with the directories that lead to them.
// The contents of those below path stay too.
func RemoveTree(files vfs.FileSystem, path string) error {
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && info.IsDir() {
		if err := removeChildren(files, path, false); err != nil {
			return err
		}
	}
	if err := removeUnlessMounted(files, path, false); err != nil {
		return err
	}
	// A deletion must work on a full disk, and another process may have removed the parent.
	if err := files.SyncDirectory(filepath.Dir(path)); !IsDiskFull(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ResetDirectory deletes what is in the directory at path, and creates it if necessary. Mount points and
// symbolic links, path included, stay with their contents, so that the same disks are used afterwards.
func ResetDirectory(files vfs.FileSystem, path string) error {
	return errors.Join(removeUnlessMounted(files, path, true), files.MakeDirectory(path))
}

func removeUnlessMounted(files vfs.FileSystem, path string, keepsLinks bool) error {
	if _, err := os.Readlink(path); err == nil && keepsLinks {
		return nil
	}
	err := files.Remove(path) // A mount point fails with EBUSY, even if it is not empty.
	if errors.Is(err, syscall.ENOTEMPTY) {
		if err = removeChildren(files, path, keepsLinks); err == nil {
			err = files.Remove(path)
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	return err
}

func removeChildren(files vfs.FileSystem, directory string, keepsLinks bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, removeUnlessMounted(files, filepath.Join(directory, entry.Name()), keepsLinks))
	}
	return err
}
