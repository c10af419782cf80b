package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore"
)

// A copy of a network has the keys, the epoch and the stores of its original, so nothing in a block says which of the two
// has accepted it. A history therefore records the identity of its directory, which no copy keeps. A copied
// history writes the empty object blocks/.copied-HASH before any block, and a recovery then takes no block for its own.
const (
	originFileName   = "origin"
	copyMarkerPrefix = BlockObjectPrefix + ".copied-"
)

var copyMarkerKey = objectstore.FormatKey(copyMarkerPrefix, nil)

// detectCopy reports whether directory is a copy of the one for which it was first called, or may be one.
func detectCopy(files vfs.FileSystem, directory string) (isCopy bool, err error) {
	id, err := files.GetFileID(directory)
	if err != nil {
		return false, err
	}
	path := filepath.Join(directory, originFileName)
	data, err := vfs.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, statefile.WriteJSON(files, path, id)
	}
	var original vfs.FileID
	return err != nil || json.Unmarshal(data, &original) != nil || id.ProvesCopyOf(original), nil
}

// markAsShared follows a listing of store. A copied history cannot write to it until it has the copy marker.
func (r *tieringRound) markAsShared(store *objectStore) {
	if _, hasMarker := store.sizes[copyMarkerKey]; !r.stores.isCopy || !store.isWritable || hasMarker {
		return
	}
	_, err := callStore(r.ctx, store, listTimeout, func(ctx context.Context, bucket *objectstore.Bucket) (string, error) {
		return bucket.Write(ctx, copyMarkerPrefix, nil)
	})
	if store.isWritable = err == nil; err != nil {
		store.setError(&store.listErr, fmt.Errorf("record that a copied data directory uses it: %w", err))
	}
}
