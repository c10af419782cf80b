package spec

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/chain"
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

// MergeRecovery keeps the later epoch of r and other, and the DestroyedInstances of both.
func (r *RecoveryRecord) MergeRecovery(other RecoveryRecord) {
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
func (d *Directory) GetAnnouncedEpoch() (uint32, error) {
	current, err := d.ReadState()
	if err != nil {
		return 0, err
	}
	return current.Settings.Epoch, nil
}

func (d *Directory) SetRecoveryMinReady(ctx context.Context, minReady float64) error {
	if current, err := d.ReadState(); err != nil || current.RecoveryMinReady == minReady {
		return err
	}
	return d.UpdateState(ctx, func(latest *State) error {
		latest.RecoveryMinReady = minReady
		return nil
	})
}
