package wal

import (
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/platform/vfs"
)

// unverifiedSuffix names an empty file beside a key's mark. It exists while the log may lack votes that
// the machine cannot prove lost: the log and its mark are both copies, the log ended in an invalid frame, or its
// mark or logEnd was unreadable.
const unverifiedSuffix = ".unverified"

// IsUnverified reports whether only the node's peers can tell that the log is complete.
func (l *Log) IsUnverified() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mark == nil {
		return false
	}
	_, err := l.files.GetFileID(l.mark.path + unverifiedSuffix)
	return !errors.Is(err, fs.ErrNotExist)
}

// SetUnverified durably sets the result of IsUnverified for the current key.
func (l *Log) SetUnverified(isUnverified bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mark == nil {
		return nil
	}
	return writeUnverifiedFlag(l.files, l.mark.path, isUnverified)
}

func writeUnverifiedFlag(files vfs.FileSystem, markPath string, isUnverified bool) error {
	if isUnverified {
		return vfs.WriteAtomically(files, markPath+unverifiedSuffix)
	}
	if err := vfs.RemoveDurably(files, markPath+unverifiedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
