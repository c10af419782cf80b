package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// resolveNodeCopies runs selectNodeCopies, stops each copy that the listed one is known to supersede, and returns
// a new observation. A repaired machine has such copies of the nodes that were created again on its spare.
func (n *Network) resolveNodeCopies(ctx context.Context) (observation, error) {
	observed, err := n.observeNodes(ctx, nil, processLimits)
	if err != nil {
		return observed, err
	}
	moved, err := n.selectNodeCopies(ctx, observed)
	if err != nil {
		return observed, err
	}
	if len(moved) > 0 {
		if _, err := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Readdress, Names: moved}); err != nil {
			return observed, err
		}
		if observed, err = n.observeNodes(ctx, nil, processLimits); err != nil {
			return observed, err
		}
	}
	current, err := n.readState()
	if err != nil {
		return observed, err
	}
	hasServedLast := buildSet(inventory.ListNames(observed.Filter(func(status NodeStatus) bool {
		servingID := current.Settings.ServingCopies[status.Name].HostID
		return !isUncontrolled(status) && servingID != "" && servingID == current.getHostID(status.Host)
	})))
	superseded := filterSlice(observed.unlistedCopies, func(found nodeCopy) bool {
		// A host with the same ID may be another address of the listed one.
		hostID := current.getHostID(found.address)
		return hasServedLast[found.Name] && hostID != "" && hostID != current.Settings.ServingCopies[found.Name].HostID
	})
	if err := n.stopCopies(ctx, superseded); err != nil {
		n.ReportProgress("%v", err)
	}
	return observed, nil
}

// stopCopies stops those of copies that may run. Their data stays.
func (n *Network) stopCopies(ctx context.Context, copies []nodeCopy) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	namesByHost := map[string][]string{}
	for _, found := range copies {
		if !found.Drained && found.StopCause != inventory.StoppedByOperator {
			namesByHost[found.address] = append(namesByHost[found.address], found.Name)
		}
	}
	for address, names := range namesByHost {
		n.ReportProgress("stopping the superseded copies of %s on host %s", inventory.FormatNames(names), address)
	}
	group := n.newHostGroup(current, slices.Collect(maps.Keys(namesByHost)))
	_, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		failures, err := target.ApplyAction(ctx, host.ActionRequest{Action: host.Stop, Names: namesByHost[address]})
		if len(failures) > 0 {
			err = fmt.Errorf("stop the superseded copy of %s: %s", failures[0].Name, failures[0].Reason)
		}
		return struct{}{}, err
	})
	return joinHostFailures(failures)
}
