package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// ListMountPoints returns the mount points among directory and its subdirectories, relative to the former.
// It omits unreadable ones, so call CheckMountPoints afterwards, before the result replaces an earlier one.
func ListMountPoints(files FileSystem, directory string) []string {
	names := []string{"."}
	entries, _ := os.ReadDir(directory) // The node reports an unreadable directory.
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !files.IsMountPoint(filepath.Join(directory, name)) })
}

// CheckMountPoints fails if one of names, the result of ListMountPoints at listedUnixNano, is now unreadable or an ordinary directory,
// because its files may return. A node may have written there after the unmount. Only a newer directory that has files replaces the disk.
func CheckMountPoints(files FileSystem, directory string, names []string, listedUnixNano int64) error {
	for _, name := range names {
		path := filepath.Join(directory, name)
		entries, err := os.ReadDir(path)
		if files.IsMountPoint(path) || isDeleted(directory, path) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s was a mount point at the node's last start, and cannot be read: repair and mount its disk: %w", path, err)
		}
		if id, _ := files.GetFileID(path); len(entries) == 0 || id.BirthUnixNano <= listedUnixNano { // An unknown time is 0.
			return fmt.Errorf("%s was a mount point at the node's last start, and no disk is mounted there: "+
				"mount it, or replace that directory with a new copy of the disk, or delete it to give up its data", path)
		}
	}
	return nil
}

// isDeleted reports whether path, which is directory or one of its entries, does not exist. It is false behind a dangling link.
func isDeleted(directory, path string) bool {
	_, directoryErr := os.Lstat(directory)
	_, targetErr := os.Stat(directory)
	_, pathErr := os.Lstat(path)
	return errors.Is(directoryErr, fs.ErrNotExist) || targetErr == nil && errors.Is(pathErr, fs.ErrNotExist)
}
