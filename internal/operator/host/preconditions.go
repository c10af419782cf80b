package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// Preconditions are what an unforced command has based an action on. The host checks them under the
// node's lock, against the node's own files. The zero value requires nothing.
type Preconditions struct {
	// AnnouncementID, if set, names a DeletionAnnouncement of the node that must not have expired.
	AnnouncementID uint64 `json:"announcement_id,omitempty"`
	// Copies, if set, must cover every block that the action deletes.
	Copies *inventory.Copies `json:"copies,omitempty"`
}

// UninstallConditions is the argument of Host.UninstallDrained.
type UninstallConditions struct {
	// DrainedNames lists the nodes that have left the roster, which a host that was away does not know.
	DrainedNames []string         `json:"drained_names"`
	Copies       inventory.Copies `json:"copies"`
}

// checkDrained returns an error unless each of statuses is stopped, and has drained or has never run.
func (c UninstallConditions) checkDrained(statuses []NodeStatus) error {
	for _, status := range statuses {
		if status.PID != 0 || !status.Drained && status.StopCause != inventory.NeverStarted && !slices.Contains(c.DrainedNames, status.Name) {
			return fmt.Errorf("%w: the host holds %s, which has not drained", inventory.ErrHistory, status.Name)
		}
	}
	return nil
}

// UninstallDrained implements Host.
func (l *Local) UninstallDrained(ctx context.Context, conditions UninstallConditions) error {
	return l.runHostLocked(ctx, func() error {
		statuses, err := l.GetStatus(ctx, StatusRequest{})
		if err := cmp.Or(err, conditions.checkDrained(statuses)); err != nil {
			return err
		}
		for _, status := range statuses {
			if err := l.runNodeLocked(ctx, status.Name, func(current *record) error { return l.checkHistoryIsCopied(current, &conditions.Copies) }); err != nil {
				return err
			}
		}
		if err := l.checkUnrecordedNodesAreEmpty(); err != nil {
			return err
		}
		return l.markUndeletable(ctx, statuses, l.deleteNetwork(ctx, Preconditions{Copies: &conditions.Copies}))
	})
}

// checkUnrecordedNodesAreEmpty applies checkHistoryIsEmpty to each node directory without a record, which no status reports.
func (l *Local) checkUnrecordedNodesAreEmpty() error {
	entries, err := os.ReadDir(l.getPath(nodesDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		directory, nameErr := l.getNodeDirectory(entry.Name())
		if nameErr == nil && entry.IsDir() && !statefile.Exists(filepath.Join(directory, recordFileName)) {
			err = errors.Join(err, checkHistoryIsEmpty(filepath.Join(directory, dataDirectoryName)))
		}
	}
	return err
}

func (l *Local) checkAnnouncement(r *record, id uint64) error {
	if id == 0 || slices.Contains(l.listNodeAnnouncements(r.directory, maxAnnouncementAge), formatAnnouncementPath(r.directory, id)) {
		return nil
	}
	return fmt.Errorf("the command's checks are over %s old or older than the agent, and another operator may have changed the network since: run it again", maxAnnouncementAge)
}

// checkHistoryIsCopied returns an error unless copies is nil or covers the blocks in the node's history and log.
func (l *Local) checkHistoryIsCopied(current *record, copies *inventory.Copies) error {
	if copies == nil {
		return nil
	}
	ranges, err := history.ListStoredRanges(current.DataDirectory)
	logged, logErr := store.ListLoggedRanges(current.DataDirectory)
	// A drained node is never migrated. Its blocks then show that the history's disk is mounted.
	if found := l.inspectLabels(current); !found.awaitsMigration || len(ranges) == 0 && current.wasStarted() {
		err = cmp.Or(found.Err(), err)
	}
	if err := cmp.Or(err, logErr); err != nil {
		return fmt.Errorf("%w: the history of %s cannot be read: %w", inventory.ErrHistory, current.Name, err)
	}
	if lineage.ReadVerdict(current.DataDirectory) != nil {
		return fmt.Errorf("%w: %s has diverged, and other nodes have other blocks at its heights", inventory.ErrFork, current.Name)
	}
	return copies.CheckCovers(current.Name, current.Archive, inventory.FromIntervals(interval.Merge(ranges, logged)))
}
