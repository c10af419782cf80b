package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func (r *record) listMountPoints() []string { return vfs.ListMountPoints(vfs.OS{}, r.DataDirectory) }

// recordMissingMountPoints records the mount points of a node that only hosts of earlier releases have started.
func (l *Local) recordMissingMountPoints(ctx context.Context, current *record) {
	if current.MountPointsUnixNano != 0 || current.Process.PID == 0 {
		return
	}
	lacksRecordMounts := len(l.listRecordMounts(current.Name)) > 0 && !statefile.Exists(l.getRecordMountsPath(current.Name))
	if !lacksRecordMounts && len(current.listMountPoints()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitRecheckTimeout)
	defer cancel()
	// After a failure, the next status tries again.
	_ = l.runNodeLocked(ctx, current.Name, func(latest *record) error {
		if latest.MountPointsUnixNano != 0 {
			return nil
		}
		if lacksRecordMounts {
			if err := l.writeRecordMounts(latest.Name); err != nil {
				return err
			}
		}
		latest.MountPoints, latest.MountPointsUnixNano = latest.listMountPoints(), time.Now().UnixNano()
		if len(latest.MountPoints) == 0 {
			return nil // A later status may find a disk that is unmounted now.
		}
		return latest.write()
	})
}

func (r *record) checkDisksAreMounted() error {
	return vfs.CheckMountPoints(vfs.OS{}, r.DataDirectory, r.MountPoints, r.MountPointsUnixNano)
}

// recordMounts lists the mount points that held a node's record at its last start, relative to the root directory.
// It is stored in the node's mark directory, which is outside them.
type recordMounts struct {
	Names    []string `json:"names"`
	UnixNano int64    `json:"unix_nano"`
}

func (l *Local) getRecordMountsPath(name string) string {
	return filepath.Join(nodeconfig.FormatMarkDirectory(l.GetGenesisDirectory(), name), "record-mounts.json")
}

func (l *Local) listRecordMounts(name string) []string {
	return slices.DeleteFunc([]string{nodesDirectoryName, filepath.Join(nodesDirectoryName, name)}, func(path string) bool { return !vfs.OS{}.IsMountPoint(l.getPath(path)) })
}

// writeRecordMounts stores the node's recordMounts, or removes them if there are none.
func (l *Local) writeRecordMounts(name string) error {
	names, path := l.listRecordMounts(name), l.getRecordMountsPath(name)
	if len(names) > 0 {
		return statefile.WriteJSON(path, recordMounts{names, time.Now().UnixNano()})
	} else if statefile.Exists(path) {
		return os.Remove(path)
	}
	return nil
}

// checkRecordIsMounted fails if the node's record may be on an unmounted disk. The error never matches fs.ErrNotExist.
func (l *Local) checkRecordIsMounted(name string) error {
	for _, path := range []string{l.getPath(nodesDirectoryName), l.getPath(nodesDirectoryName, name)} {
		if target, err := os.Readlink(path); err == nil && identifyFile(path) == (fileIdentity{}) {
			return fmt.Errorf("%s is a symbolic link to %s, which is missing: mount its disk, or delete the link to give up its data", path, target)
		}
	}
	mounts, err := statefile.ReadJSON[recordMounts](l.getRecordMountsPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = vfs.CheckMountPoints(vfs.OS{}, l.options.RootDirectory, mounts.Names, mounts.UnixNano)
	}
	if err != nil {
		return errors.New(err.Error())
	}
	return nil
}

// mayHaveRecord is also true if the node's directory is unreadable or unmounted.
func (l *Local) mayHaveRecord(name string) bool {
	_, err := os.Stat(l.getPath(nodesDirectoryName, name, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return l.checkRecordIsMounted(name) != nil
	}
	return !errors.Is(err, syscall.ENOTDIR)
}

// isRecordInaccessible reports whether the node's record may exist, but its directory is unreadable or unmounted.
func (l *Local) isRecordInaccessible(name string) bool {
	if validateNodeName(name) != nil {
		return false
	}
	_, err := os.Stat(l.getPath(nodesDirectoryName, name, recordFileName))
	return err != nil && l.mayHaveRecord(name)
}
