package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

const (
	// heightsPerListFile makes files of 2 MiB, about 13 a day.
	heightsPerListFile = 1 << 16
	listSuffix         = ".ids"
	idSize             = uint64(len(chain.Hash{}))
	// cachedListCount lists take 256 KiB.
	cachedListCount = 8
)

// idLists stores each ancestry.IDList in the file of its first height, at an offset proportional to that
// height. The span's hash verifies a list, so a hole, a torn write and another chain's list all read as missing.
type idLists struct {
	files     vfs.FileSystem
	directory string

	mutex     sync.Mutex
	cache     [cachedListCount]cachedList
	nextIndex int
}

type cachedList struct {
	span ancestry.Span
	ids  ancestry.IDList
}

// locateList returns where the list that begins at height is stored.
func (l *idLists) locateList(height uint64) (path string, offset int64) {
	name := fmt.Sprintf("%016d%s", height-height%heightsPerListFile, listSuffix)
	return filepath.Join(l.directory, name), int64(height % heightsPerListFile * idSize)
}

// readList returns nil unless the list of span is stored intact. The caller must not modify the result.
func (l *idLists) readList(span ancestry.Span) ancestry.IDList {
	if ids := l.findCached(span); ids != nil || span.Hash.IsZero() {
		return ids
	}
	path, offset := l.locateList(span.First)
	file, err := l.files.Open(path, vfs.ReadOnly)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // Nothing was written to it.
	data, err := storage.ReadRange(file, path, offset, int64((span.Last-span.First+1)*idSize))
	if err != nil {
		return nil
	}
	ids, err := span.DecodeIDList(data)
	if err != nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cache[l.nextIndex], l.nextIndex = cachedList{span, ids}, (l.nextIndex+1)%cachedListCount
	return ids
}

func (l *idLists) findCached(span ancestry.Span) ancestry.IDList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.cache {
		if entry.span == span {
			return entry.ids
		}
	}
	return nil
}

func (l *idLists) writeList(span ancestry.Span, ids ancestry.IDList) error {
	path, offset := l.locateList(span.First)
	file, err := l.files.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(ids.AppendEncoded(nil), offset); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return l.files.SyncDirectory(l.directory)
}

// deleteBelow deletes the files below that of the list which begins at height.
func (l *idLists) deleteBelow(height uint64) error {
	keptPath, _ := l.locateList(height)
	entries, err := l.files.ListFiles(l.directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name) == listSuffix && entry.Name < filepath.Base(keptPath) {
			err = errors.Join(err, l.files.Remove(filepath.Join(l.directory, entry.Name)))
		}
	}
	return err
}
