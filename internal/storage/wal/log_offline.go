package wal

import (
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// ScanHeaders calls visit with each readable record of a node's log, as Open would repair it. Blocks have only their header.
func ScanHeaders(dataDirectory string, visit func(chain.Record)) error {
	return newLog(dataDirectory, Options{Files: vfs.OS{}}).scanUnopened(chain.DecodeRecordHeader, visit)
}

// ReadIdentity returns the key of a node's log, or 0 if it has none.
func ReadIdentity(dataDirectory string) (chain.ValidatorID, error) {
	stored, err := newLog(dataDirectory, Options{Files: vfs.OS{}}).readIdentity()
	return stored.id, err
}

func (l *Log) scanUnopened(decode func([]byte) (chain.Record, error), visit func(chain.Record)) error {
	segments, err := l.findSegments()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Without a readable key and logEnd, there is no repair.
	key, _ := l.readIdentity()
	slots, _, _ := storage.ReadFileAroundErrors(l.files, filepath.Join(l.directory, logEndFileName))
	stored, _ := findNewestLogEnd(slots, key.id)
	for _, segment := range segments {
		data, readError := storage.ReadRequiredFile(l.files, l.formatPath(segment))
		data, _ = stored.repairContents(data, segment.number)
		_, _, scanError := scanRecords(data, l.formatPath(segment), segment.number, decode, func(record chain.Record) error {
			visit(record)
			return nil
		})
		err = errors.Join(err, readError, scanError)
	}
	return err
}
