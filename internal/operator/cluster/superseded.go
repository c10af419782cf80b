package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// resolveNodeCopies runs selectNodeCopies, stops each copy that the listed one is known to supersede, and returns
// a new observation. A repaired machine has such copies of the nodes that were created again on its spare.
func resolveNodeCopies(ctx context.Context, network *apply.Executor) (observe.Observation, error) {
	observed, err := network.ObserveNodes(ctx, nil, observe.ProcessLimits)
	if err != nil {
		return observed, err
	}
	moved, err := selectNodeCopies(ctx, network, observed)
	if err != nil {
		return observed, err
	}
	if len(moved) > 0 {
		if _, err := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Readdress, Names: moved}); err != nil {
			return observed, err
		}
		if observed, err = network.ObserveNodes(ctx, nil, observe.ProcessLimits); err != nil {
			return observed, err
		}
	}
	current, err := network.ReadState()
	if err != nil {
		return observed, err
	}
	hasServedLast := collections.BuildSet(inventory.ListNames(observed.Filter(func(status inventory.NodeStatus) bool {
		servingID := current.Settings.ServingCopies[status.Name].HostID
		return !plan.IsUncontrolled(status) && servingID != "" && servingID == current.GetHostID(status.Host)
	})))
	superseded := collections.Filter(observed.UnlistedCopies, func(found observe.NodeCopy) bool {
		// A host with the same ID may be another address of the listed one.
		hostID := current.GetHostID(found.Address)
		return hasServedLast[found.Name] && hostID != "" && hostID != current.Settings.ServingCopies[found.Name].HostID
	})
	if err := stopCopies(ctx, network, superseded); err != nil {
		network.ReportProgress("%v", err)
	}
	return observed, nil
}

// stopCopies stops those of copies that may run. Their data stays.
func stopCopies(ctx context.Context, network *apply.Executor, copies []observe.NodeCopy) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	namesByHost := map[string][]string{}
	for _, found := range copies {
		if !found.Drained && found.StopCause != inventory.StoppedByOperator {
			namesByHost[found.Address] = append(namesByHost[found.Address], found.Name)
		}
	}
	for address, names := range namesByHost {
		network.ReportProgress("stopping the superseded copies of %s on host %s", inventory.FormatNames(names), address)
	}
	group := network.NewHostGroup(current, slices.Collect(maps.Keys(namesByHost)))
	_, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		failures, err := target.ApplyAction(ctx, host.ActionRequest{Action: host.Stop, Names: namesByHost[address]})
		if len(failures) > 0 {
			err = fmt.Errorf("stop the superseded copy of %s: %s", failures[0].Name, failures[0].Reason)
		}
		return struct{}{}, err
	})
	return plan.JoinHostFailures(failures)
}
