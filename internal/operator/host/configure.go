package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
)

// ConfigChange is a change of a node's configuration. A zero field changes nothing.
type ConfigChange struct {
	Verify         chain.Verification  `json:"verify,omitempty"`
	RetentionBytes int64               `json:"retention_bytes"`
	HistoryStores  history.StoreConfig `json:"history_stores,omitzero"`
	// AllowedStoreURLs, unless it is empty, is a precondition: the node must have no other history store.
	AllowedStoreURLs []string `json:"allowed_store_urls,omitempty"`
}

// IsEmpty reports whether c changes and checks nothing.
func (c ConfigChange) IsEmpty() bool {
	return c.Verify == "" && c.RetentionBytes == 0 && len(c.HistoryStores.URLs)+len(c.AllowedStoreURLs) == 0
}

// ConfigureRequest is the argument of ConfigureTask.
type ConfigureRequest struct {
	Names []string `json:"names"`
	ConfigChange
}

// ConfigureTask changes the configuration for the next starts of the named nodes.
var ConfigureTask = Task[ConfigureRequest, struct{}]{Name: "configure", Run: configureNodes}

func configureNodes(ctx context.Context, local *Local, request ConfigureRequest) (struct{}, error) {
	for _, name := range request.Names {
		err := local.runNodeLocked(ctx, name, func(current *record) error {
			config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
			if err != nil {
				return err
			}
			for _, url := range config.HistoryStores {
				if len(request.AllowedStoreURLs) > 0 && !slices.Contains(request.AllowedStoreURLs, url) {
					return fmt.Errorf("%s may hold the only copy of some blocks: start the archive node %s. If the store is gone for good, name it with --destroyed-store", url, name)
				}
			}
			config.Verify = cmp.Or(request.Verify, config.Verify)
			config.RetentionBytes = cmp.Or(request.RetentionBytes, config.RetentionBytes)
			if stores := request.HistoryStores; len(stores.URLs) > 0 {
				config.HistoryStores, config.DurableStore = stores.URLs, stores.IsDurable
			}
			if err := config.Validate(); err != nil {
				return err
			}
			return errors.Join(current.writeStoreIDs(request.HistoryStores), local.writeConfig(current, config))
		})
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}
