package wal

import (
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// GetReceiverKeysPath returns the path of an empty file that exists before the log has a transfer with its receiver's key.
// Release 4 takes such a block for damage.
func GetReceiverKeysPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, storage.LogDirectoryName, "receiver-keys")
}

// flagReceiverKeys writes the file of GetReceiverKeysPath if records need it.
func (l *Log) flagReceiverKeys(records []chain.Record) error {
	if l.hasReceiverKeys || !slices.ContainsFunc(records, func(record chain.Record) bool { return record.Block != nil && record.Block.HasReceiverKey() }) {
		return nil
	}
	err := vfs.WriteAtomically(l.files, GetReceiverKeysPath(l.dataDirectory))
	l.hasReceiverKeys = err == nil
	return err
}
