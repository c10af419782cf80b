package host

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/platform/statefile"
)

// runMarkerFileName is deleted to clear record.ShouldRun if the record cannot be written. A file system
// that is too full for an overwrite still allows a deletion.
const runMarkerFileName = "should-run"

// createRunMarker ignores a failure, because a node can run without the marker.
func (r *record) createRunMarker() {
	path := r.getPath(runMarkerFileName)
	r.HasRunMarker = statefile.Exists(path) || statefile.Write(r.environment.Files, path, nil) == nil
}

// recordStop durably clears r.ShouldRun.
func (r *record) recordStop() error {
	r.ShouldRun = false
	err := r.write()
	if err != nil && r.HasRunMarker && r.environment.Files.Remove(r.getPath(runMarkerFileName)) == nil {
		return r.environment.Files.SyncDirectory(r.directory)
	}
	return err
}

// ListUnwritableTask returns those of the named nodes for which the host can store no announcement or no instruction.
var ListUnwritableTask = Task[[]string, []string]{Name: "list-unwritable", Run: func(ctx context.Context, local *Local, names []string) (unwritable []string, err error) {
	for _, name := range names {
		if local.isRecordInaccessible(name) {
			unwritable = append(unwritable, name)
			continue
		}
		err = errors.Join(err, local.runNodeLocked(ctx, name, func(current *record) error {
			probePath := current.getPath(".write-probe")
			if errors.Join(statefile.WriteUnsynced(local.Environment.Files, probePath, nil), local.Environment.Files.Remove(probePath), current.write()) != nil {
				unwritable = append(unwritable, name)
			}
			return nil
		}))
	}
	return unwritable, err
}}

// ErrUndeletable means that Host.UninstallDrained has failed only because the disk takes no write.
var ErrUndeletable = errors.New("its nodes have drained, but its disk is not writable")

// markUndeletable marks err, the result of a deletion whose preconditions held, if no node of statuses is writable.
func (l *Local) markUndeletable(ctx context.Context, statuses []NodeStatus, err error) error {
	if err == nil || len(statuses) == 0 {
		return err
	}
	for _, status := range statuses {
		if unwritable, _ := ListUnwritableTask.Run(ctx, l, []string{status.Name}); len(unwritable) == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrUndeletable, err)
}
