package history

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// Copy gives the data directory target its own copy of the history and the index of source. Neither may be open.
func Copy(source, target string) error { return installHistory(source, target, false) }

// Link is Copy with hard links to the files that never change. Damage to one of them affects
// both directories, so at most one may be a node's.
func Link(source, target string) error { return installHistory(source, target, true) }

func installHistory(source, target string, linksSealed bool) error {
	err := installFiles(filepath.Join(source, storage.HistoryDirectoryName), filepath.Join(target, storage.HistoryDirectoryName), linksSealed)
	source, target = filepath.Join(source, storage.IndexDirectoryName), filepath.Join(target, storage.IndexDirectoryName)
	if _, statErr := os.Stat(source); err != nil || errors.Is(statErr, fs.ErrNotExist) {
		return err
	} else if err := (vfs.OS{}).MakeDirectory(target); err != nil {
		return err
	}
	return installFiles(source, target, linksSealed)
}

func installFiles(source, target string, linksSealed bool) error {
	files := vfs.OS{}
	entries, err := files.ListFiles(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if slices.Contains([]string{storage.LabelFileName, cacheFileName, originFileName, keptStoresFileName}, entry.Name) {
			continue
		}
		sourcePath, targetPath := filepath.Join(source, entry.Name), filepath.Join(target, entry.Name)
		if linksSealed && slices.Contains([]string{sealedSuffix, stubSuffix, ".sst"}, filepath.Ext(entry.Name)) {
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
