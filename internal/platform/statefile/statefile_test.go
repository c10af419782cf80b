package statefile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestLockedUpdatesAreNotLost(t *testing.T) {
	const workerCount = 20
	path := filepath.Join(t.TempDir(), "counter.json")
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			err := RunLocked(t.Context(), path+".lock", func() error {
				count, _ := ReadJSON[int](path)
				return WriteJSON(path, count+1)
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
	if err := WriteJSON(path, "old"); err != nil {
		t.Fatal(err)
	}
	errFill := errors.New("fill failed")
	err := Replace(path, 0o600, func(file *os.File) error {
		_, _ = file.WriteString("partial")
		return errFill
	})
	value, _ := ReadJSON[string](path)
	entries, _ := os.ReadDir(filepath.Dir(path))
	if !errors.Is(err, errFill) || value != "old" || len(entries) != 1 {
		t.Fatalf("error %v, value %q and %d files, expected the fill's error, the old value and 1 file", err, value, len(entries))
	}
}

func TestEveryNewDirectoryEntryIsSynced(t *testing.T) {
	var synced []string
	original := syncDirectory
	defer func() { syncDirectory = original }()
	syncDirectory = func(path string) error {
		synced = append(synced, path)
		return original(path)
	}
	root := t.TempDir()
	nodes, node := filepath.Join(root, "nodes"), filepath.Join(root, "nodes", "n0")
	if err := Write(filepath.Join(node, "record.json"), nil); err != nil || !slices.Equal(synced, []string{root, nodes, node}) {
		t.Fatalf("synced %v with error %v, expected the parent of each of the three new entries", synced, err)
	}
}
