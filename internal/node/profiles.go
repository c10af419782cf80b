package node

import (
	"context"
	"time"

	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/step"
)

// getProfile returns what the node publishes about its process. An unknown machine is 0, and no peer asks it for a verdict.
func (n *Node) getProfile() (profile step.Profile) {
	if n.config.Machine != "" {
		profile.Machine = step.ComputeMachineID(n.config.Machine)
	}
	if binaryHash, err := hashExecutable(); err == nil {
		profile.Build = deriveBuildKey(binaryHash, signature.GetBackend()).GetBuild()
	}
	return profile
}

// updateProfiles passes the profiles in the address book to the engine if they have changed since revision.
func (r *engineRunner) updateProfiles(revision uint64) uint64 {
	profiles, revision := r.network.ListProfiles(revision)
	if profiles != nil {
		r.inspect(func(e *engine.Engine, _ time.Duration) { e.SetProfiles(profiles) })
	}
	return revision
}

// followMachines tells the engine of changed profiles, and of the load of its own machine.
func (d *driver) followMachines(ctx context.Context) error {
	readTimes := d.session.node.readCPUTimes
	previous, _ := readTimes() // Without /proc, the node publishes the lowest load.
	for revision := uint64(0); d.runner.network.Sleep(ctx, engine.LoadInterval); {
		revision = d.runner.updateProfiles(revision)
		if times, err := readTimes(); err == nil {
			d.runner.step(func(e *engine.Engine, now time.Duration) { e.AddLoadSample(now, times.ComputeBusyShare(previous)) })
			previous = times
		}
	}
	return nil
}
