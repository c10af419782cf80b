package plan

import (
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// DecideShutdown stops every present node, and then heals its links. Stopped nodes are included, so that no
// agent starts one that has crashed.
func DecideShutdown(observed []inventory.NodeStatus) (steps Steps) {
	for _, status := range observed {
		if !status.IsPresent() {
			steps = append(steps, Step{status.Name, "", IsNotPresent})
		} else if steps = append(steps, Step{status.Name, host.Stop, NetworkStops}); status.HasNetworkFault() {
			steps = append(steps, Step{status.Name, host.Heal, HasNetworkFault})
		}
	}
	return steps
}

// DecideReleaseStops stops the nodes that run another release than desired.
func DecideReleaseStops(desired string, observed []inventory.NodeStatus) Steps {
	return decideEach(observed, func(status inventory.NodeStatus) (host.Action, Reason) {
		if !status.IsPresent() {
			return "", IsNotPresent
		} else if status.PID == 0 || status.Release == desired {
			return "", NeedsNoChange
		}
		return host.Stop, RunsOtherRelease
	})
}

// BuildUninstallConditions returns the terms on which the host at address may delete its nodes. copies must leave out damaged blocks.
func BuildUninstallConditions(address string, observed inventory.Inventory, copies inventory.Copies) host.UninstallConditions {
	drained := observed.Filter(func(status inventory.NodeStatus) bool {
		if status.Host != address { // A superseded copy needs no drain, because its node runs on another host.
			return status.PID != 0 && status.IsServing()
		}
		return status.State == inventory.Drained || status.MissedDrain // A full disk may have no record of a drain.
	})
	return host.UninstallConditions{DrainedNames: inventory.ListNames(drained), Copies: copies}
}
