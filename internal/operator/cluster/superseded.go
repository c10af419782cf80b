package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// findSupersededCopies returns, for each host, its nodes that may run although the directory lists them on
// another machine. A repaired machine has such copies of the nodes that were created again on its spare.
func (s *state) findSupersededCopies(reports map[string][]host.NodeStatus) map[string][]string {
	idsByAddress, hostIDsByNode, copies := map[string]string{}, map[string]string{}, map[string][]string{}
	for _, record := range s.Hosts {
		idsByAddress[record.Address] = record.ID
	}
	for _, entry := range s.Nodes {
		hostIDsByNode[entry.Name] = idsByAddress[entry.Host]
	}
	for address, hostReports := range reports {
		for _, report := range hostReports {
			hostID, listedID := idsByAddress[address], hostIDsByNode[report.Name]
			mayRun := report.WasStarted && !report.Drained && report.Reason != host.ReasonStoppedByOperator
			if mayRun && hostID != "" && listedID != "" && hostID != listedID {
				copies[address] = append(copies[address], report.Name)
			}
		}
	}
	return copies
}

// stopSupersededCopies stops the superseded copies of the nodes for which isMatch holds. Their data stays.
func (n *Network) stopSupersededCopies(ctx context.Context, observed observation, isMatch func(NodeStatus) bool) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	isMatched, namesByHost := buildSet(inventory.ListNames(observed.Filter(isMatch))), map[string][]string{}
	for address, copies := range observed.supersededCopies {
		if names := filterSlice(copies, func(name string) bool { return isMatched[name] }); len(names) > 0 {
			n.ReportProgress("stopping the superseded copies of %s on host %s", inventory.FormatNames(names), address)
			namesByHost[address] = names
		}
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
