package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
)

// quarantine moves damaged files out of use without deleting them.
type quarantine struct {
	files     vfs.FileSystem
	directory string
	report    func(*DamageError)
	mutex     sync.Mutex
}

func formatQuarantinedName(incident int, name string) string {
	return fmt.Sprintf("%04d-%s", incident, name)
}

// moveFiles moves paths in order, under names that are not taken yet, and reports damage.
func (q *quarantine) moveFiles(damage *DamageError, paths ...string) error {
	return q.moveFilesTo(q.directory, moveFile, damage, paths...)
}

// renameFile quarantines damage.Path without a copy, since a whole history could fill the log's disk.
// If q.directory is on another file system, the file gets its quarantined name in its own directory.
func (q *quarantine) renameFile(damage *DamageError) error {
	if err := q.moveFilesTo(q.directory, vfs.RenameDurably, damage, damage.Path); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	return q.moveFilesTo(filepath.Dir(damage.Path), vfs.RenameDurably, damage, damage.Path)
}

func (q *quarantine) moveFilesTo(directory string, move func(files vfs.FileSystem, oldPath, newPath string) error, damage *DamageError, paths ...string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.files.MakeDirectory(directory); err != nil { // The operator may have deleted it.
		return err
	}
	entries, err := q.files.ListFiles(directory)
	if err != nil {
		return err
	}
	var lastIncident int
	for _, entry := range entries {
		var incident int
		if _, err := fmt.Sscanf(entry.Name, "%d-", &incident); err == nil {
			lastIncident = max(lastIncident, incident)
		}
	}
	for _, path := range paths {
		name := formatQuarantinedName(lastIncident+1, filepath.Base(path))
		if err := move(q.files, path, filepath.Join(directory, name)); err != nil {
			return fmt.Errorf("quarantine %s: %w", path, err)
		}
	}
	if q.report != nil {
		q.report(damage)
	}
	return nil
}

// moveLog moves the key and then the segments, newest first. After a crash in between, what
// remains has no key and fails Log.load again.
func (q *quarantine) moveLog(directory string, damage *DamageError) error {
	entries, err := q.files.ListFiles(directory)
	if err != nil {
		return err
	}
	var paths []string
	for _, entry := range slices.Backward(entries) { // identityFileName sorts after the segments' digits.
		paths = append(paths, filepath.Join(directory, entry.Name))
	}
	return q.moveFiles(damage, paths...)
}
