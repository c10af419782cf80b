package host

import (
	"context"
	"slices"
	"syscall"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
)

// Resync limits a Wipe to the node's key, log and snapshots. Its history and quarantine stay.
type Resync struct {
	// ForkedNames are the nodes whose history is not of the network's chain, and moves to the quarantine.
	ForkedNames []string `json:"forked_names,omitempty"`
}

// resyncNode kills the node, and deletes what it must fetch from its peers again. The directory becomes a new
// instance, so that an earlier copy, which has the deleted key, is unavailable.
func (l *Local) resyncNode(ctx context.Context, current *record, request ActionRequest) error {
	found := l.inspectLabels(current)
	if err := found.Err(); err != nil {
		return err
	}
	if err := current.stopProcess(ctx, syscall.SIGKILL); err != nil {
		return err
	}
	if err := l.checkHistoryIsCopied(current, request.Preconditions.Copies); err != nil {
		return err
	}
	current.noteErasedKey()
	if err := store.DeleteState(l.Environment.Files, current.DataDirectory); err != nil {
		return err
	}
	if slices.Contains(request.Resync.ForkedNames, current.Name) {
		if err := store.QuarantineHistory(l.Environment.Files, current.DataDirectory); err != nil {
			return err
		}
	}
	if err := statefile.RemoveMatching(l.Environment.Files, current.DataDirectory, nodeFilePattern); err != nil {
		return err
	}
	return l.replaceInstance(current, found, label.Format)
}
