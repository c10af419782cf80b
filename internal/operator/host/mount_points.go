package host

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	return slices.DeleteFunc(names, func(name string) bool { return !isMountPoint(filepath.Join(r.DataDirectory, name)) })
}

// isMountPoint reports whether the target of path is on another device than its parent directory.
func isMountPoint(path string) bool {
	target, parent := identifyFile(path), identifyFile(path+"/..") // filepath.Join would remove ".." before a link is resolved.
	return target != fileIdentity{} && parent != fileIdentity{} && target.Device != parent.Device
}

// checkDisksAreMounted fails if one of r.MountPoints is now an ordinary, empty directory, because its files may return.
func (r *record) checkDisksAreMounted() error {
	for _, name := range r.MountPoints {
		path := filepath.Join(r.DataDirectory, name)
		if entries, err := os.ReadDir(path); err == nil && len(entries) == 0 && !isMountPoint(path) {
			return fmt.Errorf("%s was a mount point at the node's last start, and no disk is mounted there: mount it, or delete that path to give up its data", path)
		}
	}
	return nil
}
