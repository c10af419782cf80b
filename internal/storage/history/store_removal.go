package history

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/platform/vfs"
)

// keptStoresFileName has the URLs of the stores that stay after the node's next start, which deletes the file. No other
// store counts as a copy meanwhile. CopyToKeptStores writes it before it lists the stubs, and the node reads it
// between writing a stub and deleting its segment. So either the stub is checked, or the segment stays.
const keptStoresFileName = "kept-stores"

// updateRemovals sets isRemoved of each store, and reports whether that has changed one.
func (r *tieringRound) updateRemovals() (hasChanged bool, err error) {
	var keptURLs []string
	data, err := vfs.ReadFile(r.files, filepath.Join(r.directory, keptStoresFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err == nil {
		err = json.Unmarshal(data, &keptURLs)
	}
	if err != nil {
		return false, err
	}
	for _, store := range r.stores.members {
		isRemoved := !slices.Contains(keptURLs, store.url)
		hasChanged, store.isRemoved = hasChanged || isRemoved != store.isRemoved, isRemoved
	}
	return hasChanged, nil
}
