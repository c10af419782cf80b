package host

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/node/store/vfs"
)

// listMountPoints returns the mount points among the data directory and its subdirectories, relative to the former.
func (r *record) listMountPoints() []string {
	names := []string{"."}
	entries, _ := os.ReadDir(r.DataDirectory) // The node reports an unreadable directory.
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !vfs.OS{}.IsMountPoint(filepath.Join(r.DataDirectory, name)) })
}

// checkDisksAreMounted fails if one of r.MountPoints is now an ordinary directory, because its files may return. A node
// may have written there after the unmount. Only a directory that is newer than the last start and has files replaces the disk.
func (r *record) checkDisksAreMounted() error {
	var files vfs.OS
	for _, name := range r.MountPoints {
		path := filepath.Join(r.DataDirectory, name)
		entries, err := os.ReadDir(path)
		if err != nil || files.IsMountPoint(path) {
			continue
		}
		if id, _ := files.GetFileID(path); len(entries) == 0 || id.BirthUnixNano <= r.MountPointsUnixNano { // An unknown time is 0.
			return fmt.Errorf("%s was a mount point at the node's last start, and no disk is mounted there: "+
				"mount it, or replace that directory with a new copy of the disk, or delete it to give up its data", path)
		}
	}
	return nil
}
