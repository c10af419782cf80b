package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	announcementPrefix = "deletion-"
	// announcementLifetime ends the announcement of a command that died. It covers one observation of
	// the network and the calls that stop and wipe a node.
	announcementLifetime = 3 * time.Minute
)

// DeletionAnnouncement is the argument of AnnounceDeletionTask.
type DeletionAnnouncement struct {
	Names []string `json:"names"`
	// ID tells concurrent commands apart.
	ID          uint64 `json:"id"`
	IsWithdrawn bool   `json:"is_withdrawn"`
}

// AnnounceDeletionTask sets or clears NodeStatus.DeletionAnnounced, by which operators with different
// directories see that a node's history is about to go. An announcement is an empty file in the
// node's directory.
var AnnounceDeletionTask = Task[DeletionAnnouncement, struct{}]{Name: "announce-deletion", Run: announceDeletion}

func announceDeletion(_ context.Context, local *Local, request DeletionAnnouncement) (_ struct{}, err error) {
	for _, name := range request.Names {
		directory, nameErr := local.getNodeDirectory(name)
		if nameErr != nil {
			return struct{}{}, nameErr
		}
		path := filepath.Join(directory, fmt.Sprint(announcementPrefix, request.ID))
		if err = errors.Join(err, os.RemoveAll(path)); !request.IsWithdrawn {
			err = errors.Join(err, os.WriteFile(path, nil, 0o600))
		}
	}
	return struct{}{}, err
}

func (r *record) hasDeletionAnnouncement() bool {
	entries, _ := os.ReadDir(r.directory)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if !strings.HasPrefix(entry.Name(), announcementPrefix) {
			return false
		}
		info, err := entry.Info()
		return err == nil && time.Since(info.ModTime()).Abs() < announcementLifetime
	})
}
