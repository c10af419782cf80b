package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// ReadHead returns the highest accepted block in the log or the newest snapshot of a stopped or
// paused node, or height 0 if there is none. It takes no lock and writes nothing.
func ReadHead(dataDirectory string) (height uint64, blockID chain.Hash, err error) {
	snapshotPaths, err := ListSnapshotFiles(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The subdirectories are missing until the first Open.
		return 0, chain.Hash{}, err
	}
	if len(snapshotPaths) > 0 {
		file, err := openSnapshotFile(vfs.OS{}, snapshotPaths[0])
		if err != nil {
			return 0, chain.Hash{}, err
		}
		height, blockID = file.manifest.Height, file.manifest.BlockID
		if err := file.Close(); err != nil {
			return 0, chain.Hash{}, err
		}
	}
	err = scanLogHeaders(dataDirectory, func(record chain.Record) {
		if record.Kind == chain.AcceptRecord && record.Height > height {
			height, blockID = record.Height, record.BlockID
		}
	})
	return height, blockID, err
}

// scanLogHeaders calls visit with each readable record of a node's log, as Open would repair it. Blocks have only their header.
func scanLogHeaders(dataDirectory string, visit func(chain.Record)) error {
	log := &Log{files: vfs.OS{}, directory: filepath.Join(dataDirectory, logDirectoryName)}
	segments, err := log.findSegments()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Without a readable key and logEnd, there is no repair.
	key, _ := (&Store{directory: dataDirectory, options: Options{Files: log.files}}).readIdentity()
	slots, _, _ := readFileAroundErrors(log.files, filepath.Join(log.directory, logEndFileName))
	stored, _ := findNewestLogEnd(slots, key.id)
	for _, segment := range segments {
		data, readError := readRequiredFile(log.files, log.formatPath(segment))
		data, _ = stored.repairContents(data, segment.number)
		_, _, scanError := scanRecords(data, log.formatPath(segment), segment.number, chain.DecodeRecordHeader, func(record chain.Record) error {
			visit(record)
			return nil
		})
		err = errors.Join(err, readError, scanError)
	}
	return err
}

// CopyHistory gives the data directory target its own copy of the history of source. Neither may be open.
func CopyHistory(source, target string) error { return installHistory(source, target, false) }

// LinkHistory is CopyHistory with hard links to the sealed segments. Damage to one of them affects
// both directories, so at most one may be a node's.
func LinkHistory(source, target string) error { return installHistory(source, target, true) }

func installHistory(source, target string, linksSealed bool) error {
	files := vfs.OS{}
	source, target = filepath.Join(source, historyDirectoryName), filepath.Join(target, historyDirectoryName)
	entries, err := files.ListFiles(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		sourcePath, targetPath := filepath.Join(source, entry.Name), filepath.Join(target, entry.Name)
		if linksSealed && filepath.Ext(entry.Name) == sealedSuffix {
			if err := os.Link(sourcePath, targetPath); err == nil || errors.Is(err, fs.ErrExist) {
				continue
			} else if !errors.Is(err, syscall.EXDEV) {
				return err
			}
		}
		data, err := vfs.ReadFile(files, sourcePath)
		if err != nil {
			return err
		}
		if err := vfs.WriteAtomically(files, targetPath, data); err != nil {
			return err
		}
	}
	return files.SyncDirectory(target)
}
