package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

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
	// MissingHeights are the accepted heights that no answering node holds.
	MissingHeights inventory.Heights `json:"missing_heights,omitempty"`
	// Findings are sentences about the network as a whole, such as the one on MissingHeights.
	Findings []string `json:"findings,omitempty"`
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
	if selector.All = false; !selector.IsEmpty() {
		return report, nil
	}
	theta, err := n.getTheta()
	report.addDiagnosis(inventory.Inventory{Nodes: statuses, Theta: theta})
	return report, err
}

func buildReport(statuses []NodeStatus) *Report {
	report := &Report{Nodes: statuses, HealthCounts: map[string]int{}, Outliers: groupOutliers(statuses), UnreachableHosts: map[string]string{}}
	report.AcceptedHeight, report.RosterSize = inventory.Inventory{Nodes: statuses}.GetHead()
	for _, status := range statuses {
		report.HealthCounts[status.Health]++
		if status.HostUnreachable {
			report.UnreachableHosts[status.Host] = status.Reason
		}
	}
	return report
}

// collectStatuses returns the statuses of the named nodes that exist, or of all if names is empty.
func (n *Network) collectStatuses(ctx context.Context, names []string, limits statusLimits) ([]NodeStatus, error) {
	observed, err := n.observeNodes(ctx, names, limits)
	return observed.Nodes, err
}

// observeNodes is collectStatuses, with what a decision needs. It fails if Down has canceled the command of ctx.
func (n *Network) observeNodes(ctx context.Context, names []string, limits statusLimits) (observation, error) {
	before, err := n.getReservations().Read()
	if err != nil {
		return observation{}, err
	}
	statuses, err := n.queryHosts(ctx, names, limits)
	if err != nil {
		return observation{}, err
	}
	theta, thetaErr := n.getTheta()
	after, err := n.getReservations().Read()
	if err := errors.Join(err, thetaErr); err != nil {
		return observation{}, err
	}
	self, err := findSelf(ctx, after)
	return observation{inventory.Inventory{Nodes: after.MarkNodes(statuses, before.Sequence, self), Theta: theta}, before.Sequence}, err
}

// getTheta saves decoding the genesis, which lists every first validator, for each observation.
func (n *Network) getTheta() (float64, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	genesis := n.lastGenesis.Load()
	if genesis == nil || genesis.Hash != current.GenesisHash {
		if genesis, err = n.GetGenesis(); err != nil {
			return 0, err
		}
		n.lastGenesis.Store(genesis)
	}
	return genesis.Parameters.Theta, nil
}

func (n *Network) queryHosts(ctx context.Context, names []string, limits statusLimits) ([]NodeStatus, error) {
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
	observed, err := n.observeNodes(ctx, nil, decisionLimits)
	return observed.Inventory, err
}

// ListRunningNodes returns the nodes that clients may be sent to: those that are present, without
// those that their host reports as not running, whose ports another process may have taken.
func (n *Network) ListRunningNodes(ctx context.Context) ([]Node, error) {
	statuses, err := n.collectStatuses(ctx, nil, statusLimits{hostTimeout: reportLimits.hostTimeout})
	running := filterSlice(statuses, func(status NodeStatus) bool { return status.IsPresent() && status.Health != HealthStopped })
	return mapSlice(running, func(status NodeStatus) Node { return status.Node }), err
}
