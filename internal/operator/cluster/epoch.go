package cluster

import (
	"context"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

// FetchRecoveryRecord merges the settings of the hosts that answered in observed into this directory's, and returns
// their RecoveryRecord. Another directory may have run a recovery, or replaced instances, which it adds to observed.Nodes.
func FetchRecoveryRecord(ctx context.Context, network *apply.Executor, observed inventory.Inventory) (spec.RecoveryRecord, error) {
	settings, err := network.FetchSettings(ctx, observed)
	settings.AddReplacedInstances(observed.Nodes)
	return settings.RecoveryRecord, err
}
