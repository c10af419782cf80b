package statefile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestLockedUpdatesAreNotLost(t *testing.T) {
	const workerCount = 20
	path := filepath.Join(t.TempDir(), "counter.json")
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			err := RunLocked(t.Context(), vfs.OS{}, path+".lock", func() error {
				count, _ := ReadJSON[int](path)
				return WriteJSON(vfs.OS{}, path, count+1)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	if count, err := ReadJSON[int](path); count != workerCount {
		t.Fatalf("count %d and error %v, expected %d", count, err, workerCount)
	}
}

func TestFailedReplaceKeepsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value.json")
	if err := WriteJSON(vfs.OS{}, path, "old"); err != nil {
		t.Fatal(err)
	}
	errFill := errors.New("fill failed")
	err := Replace(vfs.OS{}, path, 0o600, func(file Output) error {
		_, _ = io.WriteString(file, "partial")
		return errFill
	})
	value, _ := ReadJSON[string](path)
	entries, _ := os.ReadDir(filepath.Dir(path))
	if !errors.Is(err, errFill) || value != "old" || len(entries) != 1 {
		t.Fatalf("error %v, value %q and %d files, expected the fill's error, the old value and 1 file", err, value, len(entries))
	}
}

// syncRecorder lists the directories that are created or synced.
type syncRecorder struct {
	vfs.OS
	calls []string
}

func (r *syncRecorder) MakeDirectory(path string) error {
	r.calls = append(r.calls, "create "+path)
	return r.OS.MakeDirectory(path)
}

func (r *syncRecorder) SyncDirectory(path string) error {
	r.calls = append(r.calls, "sync "+path)
	return r.OS.SyncDirectory(path)
}

func TestEveryNewDirectoryEntryIsSynced(t *testing.T) {
	files, node := &syncRecorder{}, filepath.Join(t.TempDir(), "nodes", "n0")
	if err := Write(files, filepath.Join(node, "record.json"), nil); err != nil || !slices.Equal(files.calls, []string{"create " + node, "sync " + node}) {
		t.Fatalf("calls %v with error %v, expected the durable creation of the directory and a sync of its new entry", files.calls, err)
	}
}
