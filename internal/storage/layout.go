// Package storage holds what the parts of a data directory share: the names of its subdirectories,
// the errors, and reads that tolerate damage. Package store assembles the parts.
package storage

import "path/filepath"

// The subdirectories of a data directory.
const (
	LogDirectoryName        = "log"
	SnapshotDirectoryName   = "snapshots"
	HistoryDirectoryName    = "history"
	QuarantineDirectoryName = "quarantine"
	IndexDirectoryName      = "index"
)

// SubdirectoryNames lists all but the index, which only an archive creates.
var SubdirectoryNames = []string{LogDirectoryName, SnapshotDirectoryName, HistoryDirectoryName, QuarantineDirectoryName}

// LabelFileName is the file that package label keeps in each of ListLabeledDirectories.
const LabelFileName = "label"

// ListLabeledDirectories returns dataDirectory, and then its subdirectories except the quarantine and the index.
func ListLabeledDirectories(dataDirectory string) (paths []string) {
	for _, name := range []string{".", LogDirectoryName, SnapshotDirectoryName, HistoryDirectoryName} {
		paths = append(paths, filepath.Join(dataDirectory, name))
	}
	return paths
}

// LockFileName, in the data directory, is locked by the one process that may write there.
const LockFileName = "lock"
