// Package storage holds what the parts of a data directory share: the names of its subdirectories,
// the errors, and reads that tolerate damage. Package store assembles the parts.
package storage

// The subdirectories of a data directory.
const (
	LogDirectoryName        = "log"
	SnapshotDirectoryName   = "snapshots"
	HistoryDirectoryName    = "history"
	QuarantineDirectoryName = "quarantine"
)

// SubdirectoryNames lists all of them.
var SubdirectoryNames = []string{LogDirectoryName, SnapshotDirectoryName, HistoryDirectoryName, QuarantineDirectoryName}
