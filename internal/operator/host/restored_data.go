package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// archiveFile is the part of nodeconfig.ArchiveFileName that a host reads.
type archiveFile struct {
	// SeenAt has the names of the archive nodes that the node knows, its own included.
	SeenAt    map[string]any `json:"seen_at"`
	IsArchive bool           `json:"is_archive"`
}

// readArchiveFile ignores a damaged file, as the node does.
func readArchiveFile(dataDirectory string) archiveFile {
	archives, _ := statefile.ReadJSON[archiveFile](filepath.Join(dataDirectory, nodeconfig.ArchiveFileName))
	return archives
}

// ListUnrecordedTask returns the name and the archive role of each node directory that may hold blocks, and has no record.
var ListUnrecordedTask = Task[struct{}, []NodeSpec]{Name: "list-unrecorded", Run: func(_ context.Context, local *Local, _ struct{}) (specs []NodeSpec, _ error) {
	entries, err := os.ReadDir(local.getPath(nodesDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		name, dataDirectory := entry.Name(), local.getPath(nodesDirectoryName, entry.Name(), dataDirectoryName)
		if _, err := local.readRecord(name); errors.Is(err, fs.ErrNotExist) && checkHistoryIsEmpty(dataDirectory) != nil {
			archives := readArchiveFile(dataDirectory)
			specs = append(specs, NodeSpec{Name: name, Archive: archives.IsArchive || archives.SeenAt[name] != nil})
		}
	}
	return specs, err
}}
