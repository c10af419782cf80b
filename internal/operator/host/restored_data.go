package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

const laterReleaseRemedy = "pass the release that wrote it to 'snownet up --to-release' or 'snownet recover --release'"

var (
	errLaterChain       = errors.New("cannot read the chain")
	errUnarchivedBlocks = errors.New("would prune blocks")
)

// archiveFile is the part of nodeconfig.ArchiveFileName that a host reads.
type archiveFile struct {
	// SeenAt has the names of the archive nodes that the node knows, its own included.
	SeenAt map[string]any `json:"seen_at"`
	// Releases 1 and 2 omit IsArchive and DiskGeneration whenever they write the file.
	IsArchive      bool  `json:"is_archive"`
	DiskGeneration int64 `json:"disk_generation"`
	// IsRolledBack says that release 1 or 2 has started since the node wrote the file.
	IsRolledBack bool `json:"is_rolled_back"`
}

// mayProtectBlocks reports whether the node's last release may have kept old blocks for an archive node.
func (a archiveFile) mayProtectBlocks() bool {
	return a.DiskGeneration != 0 && !a.IsRolledBack && len(a.SeenAt) > 0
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
	if release.PeerProtocol == 1 && l.hasDataAfterRules1(dataDirectory) {
		return fmt.Errorf("release %q cannot read the chain in %s: %s, or move it away to give its blocks up", spec.Release, dataDirectory, laterReleaseRemedy)
	}
	if spec.Archive || !readArchiveFile(dataDirectory).mayProtectBlocks() {
		return nil
	}
	return checkHistoryFits(spec.Release, dataDirectory, cmp.Or(retentionBytes, store.DefaultRetentionBytes)/2)
}

// checkHistoryFits returns errUnarchivedBlocks for release if the history in dataDirectory exceeds limitBytes.
func checkHistoryFits(release, dataDirectory string, limitBytes int64) error {
	_, oldRanges, err := history.ListRangesByAge(dataDirectory, limitBytes)
	if len(oldRanges) > 0 {
		return fmt.Errorf("release %q %w in %s that no archive node may have: %s, and roll back afterwards. Deleting the file %q there gives those blocks up",
			release, errUnarchivedBlocks, dataDirectory, laterReleaseRemedy, nodeconfig.ArchiveFileName)
	}
	return err
}

// hasDataAfterRules1 reports whether a readable block or snapshot in dataDirectory has a later version than chain.Rules1.
func (l *Local) hasDataAfterRules1(dataDirectory string) bool {
	if store.ReadNewestRules(dataDirectory) > chain.Rules1 {
		return true
	}
	genesis, err := l.ReadGenesis()
	if err != nil {
		return false
	}
	paths, _ := snapshot.ListFiles(dataDirectory) // The subdirectory may be missing.
	for _, path := range paths {
		if _, encoded, err := snapshot.ReadFile(path); err == nil {
			state, err := execution.DecodeState(genesis, encoded)
			return err == nil && state.Rules > chain.Rules1
		}
	}
	return false
}

// prepareDataForRelease precedes each start. It fails if current.Release would quarantine or prune the node's chain, as when the
// record comes from an older machine image than the data. Otherwise it records a rollback in the data directory.
func (l *Local) prepareDataForRelease(current *record, retentionBytes int64) error {
	// This avoids hashing the binary. Without metadata, inspectRelease decides.
	if stored, _ := statefile.ReadJSON[releaseMetadata](l.getMetadataPath(current.Release)); stored.Program.KeepsUnarchivedBlocks {
		return nil
	}
	release, err := l.inspectRelease(current.Release)
	if err != nil || release.KeepsUnarchivedBlocks {
		return err
	}
	if release.PeerProtocol == 1 && l.hasDataAfterRules1(current.DataDirectory) {
		return fmt.Errorf("release %q %w in %s: %s", current.Release, errLaterChain, current.DataDirectory, laterReleaseRemedy)
	}
	if !current.IsReleaseChanged && !current.Archive && readArchiveFile(current.DataDirectory).mayProtectBlocks() {
		// The limit is the whole retention: a host of release 2 records no rollback, but its node has then pruned the excess.
		if err := checkHistoryFits(current.Release, current.DataDirectory, cmp.Or(retentionBytes, store.DefaultRetentionBytes)); err != nil {
			return err
		}
	}
	path := filepath.Join(current.DataDirectory, nodeconfig.ArchiveFileName)
	if fields, err := statefile.ReadJSON[map[string]json.RawMessage](path); err == nil && readArchiveFile(current.DataDirectory).mayProtectBlocks() {
		fields["is_rolled_back"] = json.RawMessage("true")
		_ = statefile.WriteJSON(path, fields) // A node must also start on a full disk.
	}
	return nil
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
