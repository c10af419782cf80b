package cluster

import (
	"context"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// FetchRecoveryRecord merges the settings of the hosts that answered in observed into this directory's, and returns
// their RecoveryRecord. Another directory may have run a recovery, or replaced instances, which it adds to observed.Nodes.
func FetchRecoveryRecord(ctx context.Context, network *apply.Executor, observed inventory.Inventory) (record spec.RecoveryRecord, err error) {
	current, err := network.ReadState()
	if err != nil {
		return record, err
	}
	addresses := collections.Filter(network.GroupAllHosts(current).Addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := observe.CollectHostAnswers(ctx, network.NewHostGroup(current, addresses))
	err = network.UpdateState(ctx, func(latest *spec.State) error {
		for _, answer := range answers {
			if answer.GenesisHash == latest.GenesisHash {
				latest.Settings.MergeChanges(spec.DecodeSettings(answer.Description))
			}
		}
		record = latest.Settings.RecoveryRecord
		latest.Settings.AddReplacedInstances(observed.Nodes)
		return nil
	})
	return record, err
}
