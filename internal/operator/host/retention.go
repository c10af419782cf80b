package host

import (
	"cmp"
	"context"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
)

// RetentionRequest is the argument of SetRetentionTask.
type RetentionRequest struct {
	Names          []string            `json:"names"`
	RetentionBytes int64               `json:"retention_bytes"`
	HistoryStores  history.StoreConfig `json:"history_stores,omitzero"`
}

// SetRetentionTask sets the retention and the history stores for the next starts of the named nodes. A zero field changes nothing.
var SetRetentionTask = Task[RetentionRequest, struct{}]{Name: "set-retention", Run: setRetention}

func setRetention(ctx context.Context, local *Local, request RetentionRequest) (struct{}, error) {
	for _, name := range request.Names {
		err := local.runNodeLocked(ctx, name, func(current *record) error {
			config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
			if err != nil {
				return err
			}
			config.RetentionBytes = cmp.Or(request.RetentionBytes, config.RetentionBytes)
			if stores := request.HistoryStores; len(stores.URLs) > 0 {
				config.HistoryStores, config.DurableStore = stores.URLs, stores.IsDurable
			}
			if err := config.Validate(); err != nil {
				return err
			}
			return local.writeConfig(current, config)
		})
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}
