// Package quarantine moves files out of use without deleting them. It is safe for concurrent use.
package quarantine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// Directory moves damaged files out of use without deleting them.
type Directory struct {
	files     vfs.FileSystem
	directory string
	report    func(*storage.DamageError)
	mutex     sync.Mutex
	// hasMovedLog says that MoveLog was called.
	hasMovedLog atomic.Bool
}

// New returns the quarantine in directory. report, which may be nil, is called after each move.
func New(files vfs.FileSystem, directory string, report func(*storage.DamageError)) *Directory {
	return &Directory{files: files, directory: directory, report: report}
}

// GetPath returns the path of the directory.
func (q *Directory) GetPath() string { return q.directory }

// FormatName returns the name of a file that the given incident moved.
func FormatName(incident int, name string) string {
	return fmt.Sprintf("%04d-%s", incident, name)
}

// MoveFiles moves paths in order, under names that are not taken yet, and reports damage.
func (q *Directory) MoveFiles(damage *storage.DamageError, paths ...string) error {
	return q.moveFilesTo(q.directory, storage.MoveFile, damage, paths...)
}

// RenameFile quarantines damage.Path without a copy, since a whole history could fill the log's disk.
// If q.directory is on another file system, the file gets its quarantined name in its own directory.
func (q *Directory) RenameFile(damage *storage.DamageError) error {
	if err := q.moveFilesTo(q.directory, vfs.RenameDurably, damage, damage.Path); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	return q.moveFilesTo(filepath.Dir(damage.Path), vfs.RenameDurably, damage, damage.Path)
}

func (q *Directory) moveFilesTo(directory string, move func(files vfs.FileSystem, oldPath, newPath string) error, damage *storage.DamageError, paths ...string) error {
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
		name := FormatName(lastIncident+1, filepath.Base(path))
		if err := move(q.files, path, filepath.Join(directory, name)); err != nil {
			return fmt.Errorf("quarantine %s: %w", path, err)
		}
	}
	if q.report != nil {
		q.report(damage)
	}
	return nil
}

// MoveLog moves the key and then the segments, newest first. After a crash in between, what
// remains has no key and fails Log.load again.
func (q *Directory) MoveLog(directory string, damage *storage.DamageError) error {
	entries, err := q.files.ListFiles(directory)
	if err != nil {
		return err
	}
	var paths []string
	for _, entry := range slices.Backward(entries) { // identityFileName sorts after the segments' digits.
		if entry.Name != storage.LabelFileName && filepath.Ext(entry.Name) != storage.UnreadableSuffix {
			paths = append(paths, filepath.Join(directory, entry.Name))
		}
	}
	q.hasMovedLog.Store(true)
	return q.MoveFiles(damage, paths...)
}

// HasMovedLog reports whether q itself has moved a log, as opposed to finding those of earlier processes.
func (q *Directory) HasMovedLog() bool { return q.hasMovedLog.Load() }
