package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/process"
)

// statusLimits bounds one collection of statuses.
type statusLimits struct{ probeTimeout, hostTimeout time.Duration }

var (
	// reportLimits keep GetStatus under 2 s on a few hosts, whatever is dead.
	reportLimits = statusLimits{probeTimeout: time.Second, hostTimeout: 1800 * time.Millisecond}
	// decisionLimits are longer, so that a busy node is not mistaken for a failed one.
	decisionLimits = statusLimits{probeTimeout: 2 * time.Second, hostTimeout: queryTimeout}
	// processLimits skip the nodes' APIs.
	processLimits = statusLimits{hostTimeout: queryTimeout}
)

// Report is the status of a set of nodes.
type Report struct {
	// AcceptedHeight is the highest among the nodes.
	AcceptedHeight uint64 `json:"accepted_height"`
	// RosterSize is as the node with that height reports it.
	RosterSize   int            `json:"roster_size"`
	HealthCounts map[string]int `json:"health_counts"`
	Outliers     []OutlierGroup `json:"outliers"`
	// UnreachableHosts maps each host that did not answer to the cause.
	UnreachableHosts map[string]string `json:"unreachable_hosts,omitempty"`
	// Advice is the operator's next step, if the network cannot resume by itself.
	Advice string       `json:"advice,omitempty"`
	Nodes  []NodeStatus `json:"nodes"`
}

// GetStatus reports on the selected nodes, or on all if selector is empty. It asks each host once,
// and waits 1.8 s for a silent one, plus 15 ms for each host of the network.
func (n *Network) GetStatus(ctx context.Context, selector Selector) (*Report, error) {
	if err := selector.Validate(); err != nil {
		return nil, err
	}
	statuses, err := n.collectCandidates(ctx, selector, reportLimits)
	if err != nil {
		return nil, err
	}
	if !selector.IsEmpty() {
		if statuses, err = selector.selectNodes(statuses, matchAnyNode); err != nil {
			return nil, err
		}
	}
	report := buildReport(statuses)
	if selector.All = false; !selector.IsEmpty() || report.HealthCounts[client.HealthServing] > 0 {
		return report, nil
	}
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, err
	}
	report.Advice = adviseRecovery(report, genesis.Parameters.Theta)
	return report, nil
}

func buildReport(statuses []NodeStatus) *Report {
	report := &Report{Nodes: statuses, HealthCounts: map[string]int{}, Outliers: groupOutliers(statuses), UnreachableHosts: map[string]string{}}
	for _, status := range statuses {
		report.HealthCounts[status.Health]++
		if status.Detail != nil && status.AcceptedHeight >= report.AcceptedHeight {
			report.AcceptedHeight, report.RosterSize = status.AcceptedHeight, status.Detail.RosterSize
		}
		if status.HostUnreachable {
			report.UnreachableHosts[status.Host] = status.Reason
		}
	}
	return report
}

// collectStatuses returns the statuses of the named nodes that exist, or of all if names is empty.
func (n *Network) collectStatuses(ctx context.Context, names []string, limits statusLimits) ([]NodeStatus, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	entries := current.Nodes
	if len(names) > 0 {
		entries = mapSlice(current.findEntries(names), func(entry *nodeEntry) nodeEntry { return *entry })
	}
	group, namesByHost := n.groupByHost(current, mapSlice(entries, func(entry nodeEntry) Node { return entry.Node }))
	reports, failures := callHosts(ctx, group, limits.hostTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{Names: namesByHost[address], ProbeTimeoutMs: limits.probeTimeout.Milliseconds()})
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return mapSlice(entries, func(entry nodeEntry) NodeStatus {
		status := NodeStatus{Node: entry.Node, Owned: entry.Owner.GetState() != process.Exited, Orphaned: entry.isOrphaned()}
		status.Health, status.Reason = HealthStopped, "the host has no files for this node"
		index := slices.IndexFunc(reports[entry.Host], func(report host.NodeStatus) bool { return report.Name == entry.Name })
		switch err := failures[entry.Host]; {
		case err != nil && entry.State == Drained:
			status.Reason = string(Drained)
		case err != nil:
			status.Health, status.HostUnreachable, status.Reason = HealthUnreachable, true, "the host does not answer: "+err.Error()
		case index >= 0:
			mergeHostReport(&status, reports[entry.Host][index])
		}
		return status
	}), nil
}

func mergeHostReport(s *NodeStatus, report host.NodeStatus) {
	s.PID, s.Reason, s.Release, s.Paused, s.Cuts, s.Detail = report.PID, report.Reason, report.Release, report.Paused, report.Cuts, report.Detail
	s.DataDirectory, s.DataLost = cmp.Or(report.DataDirectory, s.DataDirectory), report.DataLost
	switch {
	case report.Drained:
		s.State = Drained
	case report.Detail != nil:
		s.SetDetail(report.Detail)
	case report.PID != 0:
		s.Health = HealthUnreachable
	}
}

// GetInventory returns the state of every node. Its timeouts are long enough that a busy node is not
// mistaken for a failed one.
func (n *Network) GetInventory(ctx context.Context) (inventory.Inventory, error) {
	genesis, err := n.GetGenesis()
	if err != nil {
		return inventory.Inventory{}, err
	}
	statuses, err := n.collectStatuses(ctx, nil, decisionLimits)
	return inventory.Inventory{Nodes: statuses, Theta: genesis.Parameters.Theta}, err
}

// ListRunningNodes returns the nodes that clients may be sent to: those that are present, without
// those that their host reports as not running, whose ports another process may have taken.
func (n *Network) ListRunningNodes(ctx context.Context) ([]Node, error) {
	statuses, err := n.collectStatuses(ctx, nil, statusLimits{hostTimeout: reportLimits.hostTimeout})
	running := filterSlice(statuses, func(status NodeStatus) bool { return status.IsPresent() && status.Health != HealthStopped })
	return mapSlice(running, func(status NodeStatus) Node { return status.Node }), err
}
