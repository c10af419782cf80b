package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"regexp"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/index"
	"rowena.example/snownet/internal/storage/quarantine"
	"rowena.example/snownet/internal/storage/wal"
)

// storedFileName matches the names that a Store uses in its subdirectories, with or without a quarantine's prefix.
var storedFileName = regexp.MustCompile(`^(\d+-)?(identity|end|receiver-keys|checked|(kept-)?stores|origin|cache|\d+-\d+\.log|\d+\.(spare|snapshot|partial|(a|de)scending\.(open|sealed|damaged|stub)))(\.tmp|\.unreadable)?$`)

// DeleteFiles durably removes the files of a Store that is not open. It keeps the directories, which may be
// mount points or links, and all other files. The key goes first, so an interruption cannot leave it without its votes.
func DeleteFiles(files vfs.FileSystem, dataDirectory string) error {
	return errors.Join(deleteSubdirectoryFiles(files, dataDirectory, storage.SubdirectoryNames...), index.Delete(files, filepath.Join(dataDirectory, storage.IndexDirectoryName)))
}

// DeleteState is DeleteFiles, but keeps the history and the quarantine.
func DeleteState(files vfs.FileSystem, dataDirectory string) error {
	return deleteSubdirectoryFiles(files, dataDirectory, storage.LogDirectoryName, storage.SnapshotDirectoryName)
}

// QuarantineHistory moves the history of a Store that is not open to its quarantine. The storage.ReceiverKeyFlag stays, since the blocks may return.
func QuarantineHistory(files vfs.FileSystem, dataDirectory string) error {
	directory := filepath.Join(dataDirectory, storage.HistoryDirectoryName)
	target := quarantine.New(files, filepath.Join(dataDirectory, storage.QuarantineDirectoryName), nil)
	entries, err := files.ListFiles(directory)
	for _, entry := range entries {
		if match := storedFileName.FindStringSubmatch(entry.Name); match != nil && match[1] == "" && entry.Name != storage.ReceiverKeysFileName {
			err = errors.Join(err, target.RenameFile(&storage.DamageError{Path: filepath.Join(directory, entry.Name)}))
		}
	}
	return err
}

func deleteSubdirectoryFiles(files vfs.FileSystem, dataDirectory string, names ...string) error {
	err := vfs.RemoveDurably(files, filepath.Join(dataDirectory, storage.LogDirectoryName, wal.IdentityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if err := deleteStoredFiles(files, filepath.Join(dataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(storage.RemoveIfExists(files, filepath.Join(dataDirectory, wal.OriginFileName)), storage.RemoveIfExists(files, filepath.Join(dataDirectory, storage.LockFileName)))
}

func deleteStoredFiles(files vfs.FileSystem, directory string) error {
	entries, err := files.ListFiles(directory)
	for _, entry := range entries {
		if storedFileName.MatchString(entry.Name) {
			err = errors.Join(err, storage.RemoveIfExists(files, filepath.Join(directory, entry.Name)))
		}
	}
	if err != nil {
		return err
	}
	return files.SyncDirectory(directory)
}
