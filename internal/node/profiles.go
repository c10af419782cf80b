package node

import (
	"cmp"
	"context"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/step"
)

// profileInterval is the pause between two checks for changed profiles.
const profileInterval = 500 * time.Millisecond

// getProfile returns what the node publishes about its process.
func (n *Node) getProfile() step.Profile {
	return step.Profile{Machine: step.ComputeMachineID(cmp.Or(n.config.Machine, "validator "+n.config.Name))}
}

// updateProfiles passes the profiles in the address book to the engine if they have changed since revision.
func (r *engineRunner) updateProfiles(revision uint64) uint64 {
	profiles, revision := r.network.ListProfiles(revision)
	if profiles != nil {
		r.inspect(func(e *engine.Engine, _ time.Duration) { e.SetProfiles(profiles) })
	}
	return revision
}

func (r *engineRunner) followProfiles(ctx context.Context) error {
	for revision := uint64(0); r.network.Sleep(ctx, profileInterval); {
		revision = r.updateProfiles(revision)
	}
	return nil
}
