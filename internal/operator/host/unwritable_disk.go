package host

import (
	"context"
	"errors"
	"os"

	"rowena.example/snownet/internal/node/store/vfs"
	"rowena.example/snownet/internal/platform/statefile"
)

// runMarkerFileName is deleted to clear record.ShouldRun if the record cannot be written. A file system
// that is too full for an overwrite still allows a deletion.
const runMarkerFileName = "should-run"

// createRunMarker ignores a failure, because a node can run without the marker.
func (r *record) createRunMarker() {
	path := r.getPath(runMarkerFileName)
	r.HasRunMarker = statefile.Exists(path) || statefile.Write(path, nil) == nil
}

// recordStop durably clears r.ShouldRun.
func (r *record) recordStop() error {
	r.ShouldRun = false
	err := r.write()
	if err != nil && r.HasRunMarker && os.Remove(r.getPath(runMarkerFileName)) == nil {
		return vfs.OS{}.SyncDirectory(r.directory)
	}
	return err
}

// ListUnwritableTask returns those of the named nodes for which the host can store no announcement or no instruction.
var ListUnwritableTask = Task[[]string, []string]{Name: "list-unwritable", Run: func(ctx context.Context, local *Local, names []string) (unwritable []string, err error) {
	for _, name := range names {
		err = errors.Join(err, local.runNodeLocked(ctx, name, func(current *record) error {
			probePath := current.getPath(".write-probe")
			if errors.Join(os.WriteFile(probePath, nil, 0o600), os.Remove(probePath), current.write()) != nil {
				unwritable = append(unwritable, name)
			}
			return nil
		}))
	}
	return unwritable, err
}}
