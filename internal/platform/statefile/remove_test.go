package statefile

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

// removalRecorder holds the removed paths that a power loss could bring back.
type removalRecorder struct {
	vfs.OS
	isUnsynced map[string]bool
}

func (r removalRecorder) Remove(path string) error {
	err := r.OS.Remove(path)
	if err == nil {
		maps.DeleteFunc(r.isUnsynced, func(other string, _ bool) bool { return strings.HasPrefix(other, path+"/") })
		r.isUnsynced[path] = true
	}
	return err
}

func (r removalRecorder) SyncDirectory(path string) error {
	maps.DeleteFunc(r.isUnsynced, func(removed string, _ bool) bool { return filepath.Dir(removed) == path })
	return r.OS.SyncDirectory(path)
}

func TestRemovalsAreDurable(t *testing.T) {
	for name, remove := range map[string]func(files vfs.FileSystem, root string) error{
		"tree":        func(files vfs.FileSystem, root string) error { return RemoveTree(files, root+"/nodes") },
		"all entries": func(files vfs.FileSystem, root string) error { return RemoveMatching(files, root+"/nodes", "n[01]") },
		"one entry":   func(files vfs.FileSystem, root string) error { return RemoveMatching(files, root+"/nodes", "n0") },
		"link": func(files vfs.FileSystem, root string) error {
			return RemoveMatchingOrUnlink(files, root+"/link", "n0")
		},
	} {
		root, files := t.TempDir(), removalRecorder{isUnsynced: map[string]bool{}}
		require.NoError(t, os.MkdirAll(root+"/nodes/n0/data", 0o700))
		require.NoError(t, os.MkdirAll(root+"/nodes/n1", 0o700))
		require.NoError(t, os.Symlink("nodes", root+"/link"))
		require.NoError(t, remove(files, root), name)
		require.NoDirExists(t, root+"/link/n0", name)
		require.Empty(t, files.isUnsynced, name)
	}
}
