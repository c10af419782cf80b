package apply

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// FetchSettings merges the settings of the hosts that answered in observed into this directory's, and returns the result.
func (e *Executor) FetchSettings(ctx context.Context, observed inventory.Inventory) (settings spec.Settings, err error) {
	current, err := e.ReadState()
	if err != nil {
		return settings, err
	}
	addresses := collections.Filter(e.GroupAllHosts(current).Addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := observe.CollectHostAnswers(ctx, e.NewHostGroup(current, addresses))
	err = e.UpdateState(ctx, func(latest *spec.State) error {
		for _, answer := range answers {
			if answer.GenesisHash == latest.GenesisHash {
				latest.Settings.MergeChanges(spec.DecodeSettings(answer.Description))
			}
		}
		settings = latest.Settings
		return nil
	})
	return settings, err
}

// RecordRecovery stores record in this directory and, for other directories, on the hosts.
func (e *Executor) RecordRecovery(ctx context.Context, record spec.RecoveryRecord) error {
	return e.changeSettings(ctx, func(settings *spec.Settings) { settings.MergeRecovery(record) })
}

// SetDefaultRetention sets the retention of the nodes that any directory adds from now on.
func (e *Executor) SetDefaultRetention(ctx context.Context, retentionBytes int64) error {
	return e.changeSettings(ctx, func(settings *spec.Settings) {
		settings.RetentionBytes, settings.RetentionSetAtUnixMs = retentionBytes, max(time.Now().UnixMilli(), settings.RetentionSetAtUnixMs+1)
	})
}

// SetDefaultVerification sets the mode of the nodes that any directory adds from now on.
func (e *Executor) SetDefaultVerification(ctx context.Context, mode chain.Verification) error {
	return e.changeSettings(ctx, func(settings *spec.Settings) {
		settings.SetVerification(mode, time.Now().UnixMilli())
	})
}

// CheckNotRestoredSince returns spec.ErrRestoredSince if a host that answers holds a later restore. It must precede
// any change that ends with PublishSettings, which would refuse only after that change.
func (e *Executor) CheckNotRestoredSince(ctx context.Context) error {
	current, err := e.ReadState()
	if err != nil || len(current.Hosts) == 0 {
		return err
	}
	descriptions, _ := observe.DescribeHosts(ctx, e.GroupAllHosts(current))
	for _, description := range descriptions {
		if err := current.CheckNotRestoredSince(description); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (e *Executor) changeSettings(ctx context.Context, change func(*spec.Settings)) error {
	var addresses []string
	err := e.UpdateState(ctx, func(current *spec.State) error {
		change(&current.Settings)
		addresses = e.GroupAllHosts(current).Addresses
		return nil
	})
	if err != nil {
		return err
	}
	return e.PublishSettings(ctx, addresses)
}

// PublishSettings updates the copy of the settings on those of addresses that hold the network. It only
// reports a host that fails, because every reader merges the copies of all hosts. It returns spec.ErrRestoredSince
// if a host holds a later restore, whose settings it leaves unchanged.
func (e *Executor) PublishSettings(ctx context.Context, addresses []string) error {
	current, stateErr := e.ReadState()
	genesis, err := e.GetGenesis()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	_, failures := observe.CallHosts(ctx, e.NewHostGroup(current, addresses), observe.QueryTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
		description, err := target.Describe(ctx)
		if err != nil || description.GenesisHash != genesis.Hash {
			return struct{}{}, err
		}
		if err := current.CheckNotRestoredSince(description); err != nil {
			return struct{}{}, err
		}
		merged := current.Settings
		merged.MergeChanges(spec.DecodeSettings(description))
		encoded, err := json.Marshal(merged)
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, target.Install(ctx, host.Installation{Genesis: genesis.Bytes(), Settings: encoded})
	})
	for _, err := range failures {
		if errors.Is(err, spec.ErrRestoredSince) {
			return err
		}
	}
	if err := plan.JoinHostFailures(failures); err != nil {
		e.ReportProgress("the network's settings were not stored on %v", err)
	}
	return context.Cause(ctx)
}
