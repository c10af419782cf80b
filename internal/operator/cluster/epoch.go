package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

// RecoveryRecord is the part of the settings that recoveries write, before any disk gets a block of their epoch.
// Its slices are never modified.
type RecoveryRecord struct {
	// Epoch is the greatest one that a recovery has announced to all its survivors.
	Epoch uint32 `json:"announced_epoch,omitempty"`
	// Members names the first roster of Epoch. It is empty if that is unknown.
	Members []string `json:"announced_members,omitempty"`
	// DestroyedInstances are the replaced data directories that an operator has declared lost.
	DestroyedInstances []chain.InstanceID `json:"destroyed_instances,omitempty"`
}

// mergeRecovery keeps the later epoch of r and other, and the DestroyedInstances of both.
func (r *RecoveryRecord) mergeRecovery(other RecoveryRecord) {
	if other.Epoch > r.Epoch || other.Epoch == r.Epoch && len(r.Members) == 0 {
		r.Epoch, r.Members = other.Epoch, other.Members
	}
	for _, instance := range other.DestroyedInstances {
		if !slices.Contains(r.DestroyedInstances, instance) {
			r.DestroyedInstances = append(slices.Clip(r.DestroyedInstances), instance)
		}
	}
}

// GetAnnouncedEpoch returns the RecoveryRecord.Epoch that this directory knows, or 0.
func (n *Network) GetAnnouncedEpoch() (uint32, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	return current.Settings.Epoch, nil
}

// FetchRecoveryRecord merges the settings of the hosts that answered in observed into this directory's, and returns
// their RecoveryRecord. Another directory may have run a recovery, or replaced instances, which it adds to observed.Nodes.
func (n *Network) FetchRecoveryRecord(ctx context.Context, observed inventory.Inventory) (record RecoveryRecord, err error) {
	current, err := n.readState()
	if err != nil {
		return record, err
	}
	addresses := filterSlice(n.groupAllHosts(current).addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := collectHostAnswers(ctx, n.newHostGroup(current, addresses))
	err = n.updateState(ctx, func(latest *state) error {
		for _, answer := range answers {
			if answer.GenesisHash == latest.GenesisHash {
				latest.Settings.mergeChanges(decodeSettings(answer.Description))
			}
		}
		record = latest.Settings.RecoveryRecord
		latest.Settings.addReplacedInstances(observed.Nodes)
		return nil
	})
	return record, err
}

// RecordRecovery stores record in this directory and, for other directories, on the hosts.
func (n *Network) RecordRecovery(ctx context.Context, record RecoveryRecord) error {
	var addresses []string
	err := n.updateState(ctx, func(current *state) error {
		current.Settings.mergeRecovery(record)
		addresses = n.groupAllHosts(current).addresses
		return nil
	})
	if err != nil {
		return err
	}
	return n.publishSettings(ctx, addresses)
}
