package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/label"
)

// UnrecordedDirectory is a node's directory that has a data directory with files, but no record.
type UnrecordedDirectory struct {
	Name string `json:"name"`
	// MayHaveBlocks is false for what an interrupted creation leaves.
	MayHaveBlocks bool `json:"may_have_blocks,omitempty"`
	// Archive is the role that the directory holds until the chain has it.
	Archive bool `json:"archive,omitempty"`
}

// ListUnrecordedTask returns the directories that the creation of their nodes would adopt.
var ListUnrecordedTask = Task[struct{}, []UnrecordedDirectory]{Name: "list-unrecorded", Run: listUnrecordedDirectories}

func listUnrecordedDirectories(_ context.Context, local *Local, _ struct{}) (found []UnrecordedDirectory, _ error) {
	entries, err := os.ReadDir(local.getPath(nodesDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		name, dataDirectory := entry.Name(), local.getPath(nodesDirectoryName, entry.Name(), dataDirectoryName)
		if _, err := local.readRecord(name); errors.Is(err, fs.ErrNotExist) && label.Observe(local.Environment.Files, dataDirectory).MayHaveFiles() {
			found = append(found, UnrecordedDirectory{name, checkHistoryIsEmpty(dataDirectory) != nil, hasStoredArchiveRole(dataDirectory, name)})
		}
	}
	return found, err
}

// hasStoredArchiveRole ignores a damaged file, as the node does.
func hasStoredArchiveRole(dataDirectory, name string) bool {
	stored, _ := statefile.ReadJSON[struct {
		SeenAt    map[string]any `json:"seen_at"`
		IsArchive bool           `json:"is_archive"`
	}](filepath.Join(dataDirectory, nodeconfig.ArchiveFileName))
	return stored.IsArchive || stored.SeenAt[name] != nil
}
