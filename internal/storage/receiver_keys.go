package storage

import (
	"path/filepath"
	"slices"
	"sync"

	"rowena.example/snownet/internal/platform/vfs"
)

// ReceiverKeysFileName is the file of a ReceiverKeyFlag.
const ReceiverKeysFileName = "receiver-keys"

// ReceiverKeyFlag is an empty file that exists before the node admits or stores a transfer with its receiver's key, which
// release 4 takes for damage. The log and the history each have one, since either can be deleted or copied without the other.
type ReceiverKeyFlag struct {
	mutex     sync.Mutex
	isWritten bool
}

// WriteIfNeeded durably creates the file in directory, if isNeeded returns true. After that it calls isNeeded no more.
func (f *ReceiverKeyFlag) WriteIfNeeded(files vfs.FileSystem, directory string, isNeeded func() bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isWritten || !isNeeded() {
		return nil
	}
	err := vfs.WriteAtomically(files, filepath.Join(directory, ReceiverKeysFileName))
	f.isWritten = err == nil
	return err
}

// HasReceiverKeyFlag reports whether the log or the history in dataDirectory has the file of a ReceiverKeyFlag.
func HasReceiverKeyFlag(files vfs.FileSystem, dataDirectory string) bool {
	return slices.ContainsFunc([]string{LogDirectoryName, HistoryDirectoryName}, func(name string) bool {
		_, err := files.GetFileID(filepath.Join(dataDirectory, name, ReceiverKeysFileName))
		return err == nil
	})
}
