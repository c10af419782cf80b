package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/statefile"
)

// archiveFile is the part of nodeconfig.ArchiveFileName that a host reads.
type archiveFile struct {
	// SeenAt has the names of the archive nodes that the node knows, its own included.
	SeenAt map[string]any `json:"seen_at"`
	// Releases 1 and 2 omit IsArchive and DiskGeneration whenever they write the file.
	IsArchive      bool  `json:"is_archive"`
	DiskGeneration int64 `json:"disk_generation"`
}

// readArchiveFile ignores a damaged file, as the node does.
func readArchiveFile(dataDirectory string) archiveFile {
	archives, _ := statefile.ReadJSON[archiveFile](filepath.Join(dataDirectory, nodeconfig.ArchiveFileName))
	return archives
}

// checkReleaseKeepsData fails if a later release has written dataDirectory, and spec.Release would quarantine or prune
// its blocks. The checks of a rollback compare with the release in the node's record, so a creation must not be a rollback.
func (l *Local) checkReleaseKeepsData(spec NodeSpec, dataDirectory string, retentionBytes int64) error {
	if !(&record{NodeInfo: NodeInfo{DataDirectory: dataDirectory}}).hasChainData() && checkHistoryIsEmpty(dataDirectory) == nil {
		return nil
	}
	release, err := l.inspectRelease(spec.Release)
	if err != nil || release.KeepsUnarchivedBlocks {
		return err
	}
	const remedy = "pass the release that it ran last to 'snownet up --to-release' or 'snownet recover --release'"
	if release.PeerProtocol == 1 && !isHeadOfRelease1(dataDirectory) {
		return fmt.Errorf("release %q cannot read the chain in %s: %s, or move it away to give its blocks up", spec.Release, dataDirectory, remedy)
	}
	if archives := readArchiveFile(dataDirectory); spec.Archive || archives.DiskGeneration == 0 || len(archives.SeenAt) == 0 {
		return nil
	}
	_, oldRanges, err := store.ListRangesByAge(dataDirectory, cmp.Or(retentionBytes, store.DefaultRetentionBytes)/2)
	if len(oldRanges) > 0 {
		return fmt.Errorf("release %q would prune blocks in %s that no archive node may have: %s, and roll back afterwards. Deleting the file %q there gives those blocks up",
			spec.Release, dataDirectory, remedy, nodeconfig.ArchiveFileName)
	}
	return err
}

// isHeadOfRelease1 reports whether the last accepted block in dataDirectory is readable and has chain.Rules1.
func isHeadOfRelease1(dataDirectory string) bool {
	height, _, _ := store.ReadHead(dataDirectory) // A damaged log still yields its readable head.
	header, err := store.ReadAcceptedHeader(dataDirectory, height)
	return err == nil && header.Rules == chain.Rules1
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
