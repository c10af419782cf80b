package nodeconfig

import (
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
)

// StoreIDsFileName is the file beside the control file in which a host records history.StoreConfig.IDs. They are
// not in Config, whose unknown fields stop a node of an earlier release.
const StoreIDsFileName = "history-store-ids.json"

// IsManaged reports whether a host has written c, and starts the node.
func (c Config) IsManaged() bool {
	return c.ControlFile != "" && statefile.Exists(filepath.Join(filepath.Dir(c.ControlFile), HostRecordFileName))
}

// ReadStoreConfig returns the node's history stores, with the IDs that its host records.
func (c Config) ReadStoreConfig() (stores history.StoreConfig, err error) {
	stores = history.StoreConfig{URLs: c.HistoryStores, IsDurable: c.DurableStore}
	if c.ControlFile == "" {
		return stores, nil
	}
	if stores.IDs, err = statefile.ReadJSON[map[string]string](filepath.Join(filepath.Dir(c.ControlFile), StoreIDsFileName)); errors.Is(err, fs.ErrNotExist) {
		return stores, nil
	}
	return stores, err
}
