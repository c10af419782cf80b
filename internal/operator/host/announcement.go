package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
)

const (
	announcementPrefix = "deletion-"
	// AnnouncementLifetime ends the announcement of a command that died. It covers one observation of
	// the network and the calls that stop and wipe a node.
	AnnouncementLifetime = 3 * time.Minute
	// maxAnnouncementAge leaves an action the time to finish before other commands ignore its announcement.
	maxAnnouncementAge = AnnouncementLifetime - time.Minute
)

// DeletionAnnouncement is the argument of AnnounceDeletionTask.
type DeletionAnnouncement struct {
	Names []string `json:"names"`
	// UncontrolledNames lists nodes that have no host on which they could be announced.
	UncontrolledNames []string `json:"uncontrolled_names,omitempty"`
	// ID tells concurrent commands apart.
	ID          uint64 `json:"id"`
	IsWithdrawn bool   `json:"is_withdrawn"`
}

// AnnounceDeletionTask sets or clears NodeStatus.DeletionAnnounced and NodeStatus.AnnouncedNames, by which
// operators with different directories see that a node is about to stop or lose its history. An
// announcement is an empty file in the node's directory. That of UncontrolledNames lists them, in a
// file beside the nodes' directories.
var AnnounceDeletionTask = Task[DeletionAnnouncement, struct{}]{Name: "announce-deletion", Run: announceDeletion}

func announceDeletion(_ context.Context, local *Local, request DeletionAnnouncement) (_ struct{}, err error) {
	updateFile := func(directory, contents string) error {
		path := formatAnnouncementPath(directory, request.ID)
		if request.IsWithdrawn || !statefile.Exists(directory) {
			return statefile.RemoveTree(local.Environment.Files, path)
		}
		return statefile.WriteUnsynced(local.Environment.Files, path, []byte(contents))
	}
	for _, name := range request.Names {
		directory, nameErr := local.getNodeDirectory(name)
		if nameErr != nil {
			return struct{}{}, nameErr
		}
		err = errors.Join(err, updateFile(directory, ""))
	}
	if len(request.UncontrolledNames) > 0 {
		err = errors.Join(err, updateFile(local.getPath(nodesDirectoryName), strings.Join(request.UncontrolledNames, "\n")))
	}
	return struct{}{}, err
}

func formatAnnouncementPath(directory string, id uint64) string {
	return filepath.Join(directory, fmt.Sprint(announcementPrefix, id))
}

// listAnnouncements returns the paths of the announcements in directory that are younger than maxAge.
func listAnnouncements(directory string, maxAge time.Duration) (paths []string) {
	entries, _ := os.ReadDir(directory) // A missing directory has none.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), announcementPrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()).Abs() < maxAge {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

// listNodeAnnouncements is listAnnouncements for a node's directory, without those from before this agent started: their
// commands could not withdraw them while it was down, and checkAnnouncement refuses their actions.
func (l *Local) listNodeAnnouncements(directory string, maxAge time.Duration) []string {
	const modificationTimeResolution = time.Second
	return listAnnouncements(directory, min(maxAge, time.Since(l.startedAt)+modificationTimeResolution))
}

// listAnnouncedNames returns the DeletionAnnouncement.UncontrolledNames of all current announcements.
func (l *Local) listAnnouncedNames() (names []string) {
	for _, path := range listAnnouncements(l.getPath(nodesDirectoryName), AnnouncementLifetime) {
		if contents, err := os.ReadFile(path); err == nil {
			names = append(names, strings.Split(string(contents), "\n")...)
		}
	}
	return names
}
