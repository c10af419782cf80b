package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"rowena.example/snownet/internal/operator/host"
)

// nameCounterCopyCount hosts get the settings from each Add, besides those of its nodes. All hosts
// would be too many, because each copy carries the genesis.
const nameCounterCopyCount = 3

// mergeChanges takes the values that change after the network's creation from other, where those are newer.
func (s *settings) mergeChanges(other settings) {
	s.NextNodeIndex = max(s.NextNodeIndex, other.NextNodeIndex)
	s.mergeRecovery(other.RecoveryRecord)
	if other.RetentionSetAtUnixMs > s.RetentionSetAtUnixMs {
		s.RetentionBytes, s.RetentionSetAtUnixMs = other.RetentionBytes, other.RetentionSetAtUnixMs
	}
	for name, instances := range other.RecreatedInstances {
		s.mergeInstances(name, instances...)
	}
	for name, value := range other.ServingCopies {
		s.mergeServingCopy(name, value)
	}
}

// setDefaultRetention sets the retention of the nodes that any directory adds from now on.
func (n *Network) setDefaultRetention(ctx context.Context, retentionBytes int64) error {
	var addresses []string
	err := n.updateState(ctx, func(current *state) error {
		current.Settings.RetentionBytes = retentionBytes
		current.Settings.RetentionSetAtUnixMs = max(time.Now().UnixMilli(), current.Settings.RetentionSetAtUnixMs+1)
		addresses = n.groupAllHosts(current).addresses
		return nil
	})
	if err != nil {
		return err
	}
	return n.publishSettings(ctx, addresses)
}

// publishSettings updates the copy of the settings on those of addresses that hold the network. It only
// reports a host that fails, because every reader merges the copies of all hosts.
func (n *Network) publishSettings(ctx context.Context, addresses []string) error {
	current, stateErr := n.readState()
	genesis, err := n.GetGenesis()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	_, failures := callHosts(ctx, n.newHostGroup(current, addresses), queryTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
		description, err := target.Describe(ctx)
		if err != nil || description.GenesisHash != genesis.Hash {
			return struct{}{}, err
		}
		merged := current.Settings
		merged.mergeChanges(decodeSettings(description))
		encoded, err := json.Marshal(merged)
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, target.Install(ctx, host.Installation{Genesis: genesis.Bytes(), Settings: encoded})
	})
	if err := joinHostFailures(failures); err != nil {
		n.ReportProgress("the network's settings were not stored on %v", err)
	}
	return context.Cause(ctx)
}
