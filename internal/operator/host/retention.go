package host

import (
	"context"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// RetentionRequest is the argument of SetRetentionTask.
type RetentionRequest struct {
	Names          []string `json:"names"`
	RetentionBytes int64    `json:"retention_bytes"`
}

// SetRetentionTask sets nodeconfig.Config.RetentionBytes for the next starts of the named nodes.
var SetRetentionTask = Task[RetentionRequest, struct{}]{Name: "set-retention", Run: setRetention}

func setRetention(ctx context.Context, local *Local, request RetentionRequest) (struct{}, error) {
	for _, name := range request.Names {
		err := local.runNodeLocked(ctx, name, func(current *record) error {
			config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
			if err != nil {
				return err
			}
			config.RetentionBytes = request.RetentionBytes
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
