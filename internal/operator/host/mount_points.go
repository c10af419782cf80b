package host

import (
	"context"
	"time"

	"rowena.example/snownet/internal/node/store/vfs"
)

func (r *record) listMountPoints() []string { return vfs.ListMountPoints(vfs.OS{}, r.DataDirectory) }

// recordMissingMountPoints records the mount points of a node that only hosts of earlier releases have started.
func (l *Local) recordMissingMountPoints(ctx context.Context, current *record) {
	if current.MountPointsUnixNano != 0 || current.Process.PID == 0 || len(current.listMountPoints()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitRecheckTimeout)
	defer cancel()
	// After a failure, the next status tries again.
	_ = l.runNodeLocked(ctx, current.Name, func(latest *record) error {
		if latest.MountPointsUnixNano != 0 {
			return nil
		}
		latest.MountPoints, latest.MountPointsUnixNano = latest.listMountPoints(), time.Now().UnixNano()
		return latest.write()
	})
}

func (r *record) checkDisksAreMounted() error {
	return vfs.CheckMountPoints(vfs.OS{}, r.DataDirectory, r.MountPoints, r.MountPointsUnixNano)
}
