package observe

import (
	"context"
	"maps"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// Report is the status of a set of nodes.
type Report struct {
	// AcceptedHeight is the highest among the nodes.
	AcceptedHeight uint64 `json:"accepted_height"`
	// RosterSize is as the node with that height reports it.
	RosterSize   int                      `json:"roster_size"`
	HealthCounts map[string]int           `json:"health_counts"`
	Outliers     []inventory.OutlierGroup `json:"outliers"`
	// UnreachableHosts maps each host that did not answer to the cause.
	UnreachableHosts map[string]string `json:"unreachable_hosts,omitempty"`
	// MissingHeights are the accepted heights that no answering node holds.
	MissingHeights inventory.Heights `json:"missing_heights,omitempty"`
	// Bottleneck is the stage that most serving nodes name, if any is overloaded.
	Bottleneck string `json:"bottleneck,omitempty"`
	// Findings are sentences about the network as a whole, such as the one on MissingHeights.
	Findings []string `json:"findings,omitempty"`
	// Advice is the operator's next step, if the network cannot resume by itself.
	Advice string                 `json:"advice,omitempty"`
	Nodes  []inventory.NodeStatus `json:"nodes"`
}

// GetStatus reports on the selected nodes, or on all if selector is empty. It asks each host once,
// and waits 1.3 s for its handshake and 1.7 s for its answer, or longer while others are still answering.
func (o *Observer) GetStatus(ctx context.Context, selector plan.Selector) (*Report, error) {
	if err := selector.Validate(); err != nil {
		return nil, err
	}
	announcedEpoch, err := o.GetAnnouncedEpoch()
	if err != nil {
		return nil, err
	}
	filters := selector
	if filters.All = false; filters.IsEmpty() {
		observed, err := o.ObserveNodes(ctx, nil, ReportLimits)
		if err != nil {
			return nil, err
		}
		inventory.MarkEarlierEpochs(observed.Nodes, announcedEpoch)
		report := BuildReport(observed.Nodes)
		maps.Copy(report.UnreachableHosts, observed.SilentHosts)
		report.AddDiagnosis(observed.Inventory)
		return report, nil
	}
	statuses, err := o.collectCandidates(ctx, selector, ReportLimits)
	if err != nil {
		return nil, err
	}
	inventory.MarkEarlierEpochs(statuses, announcedEpoch)
	if statuses, err = selector.SelectNodes(statuses, plan.MatchAnyNode); err != nil {
		return nil, err
	}
	return BuildReport(statuses), nil
}

func BuildReport(statuses []inventory.NodeStatus) *Report {
	report := &Report{Nodes: statuses, HealthCounts: map[string]int{}, Outliers: inventory.GroupOutliers(statuses), UnreachableHosts: map[string]string{}}
	report.AcceptedHeight, report.RosterSize = inventory.Inventory{Nodes: statuses}.GetHead()
	for _, status := range statuses {
		report.HealthCounts[status.Health]++
		if status.HostUnreachable {
			report.UnreachableHosts[status.Host] = status.Reason
		}
	}
	return report
}

// GetInventory returns the state of every node. Its timeouts are long enough that a busy node is not
// mistaken for a failed one.
func (o *Observer) GetInventory(ctx context.Context) (inventory.Inventory, error) {
	observed, err := o.ObserveNodes(ctx, nil, DecisionLimits)
	return observed.Inventory, err
}

// ListRunningNodes returns the nodes that clients may be sent to: those that are present, without
// those that their host reports as not running, whose ports another process may have taken.
func (o *Observer) ListRunningNodes(ctx context.Context) ([]inventory.Node, error) {
	limits := ReportLimits
	limits.ProbeTimeout = 0
	statuses, err := o.CollectStatuses(ctx, nil, limits)
	running := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return status.IsPresent() && status.Health != inventory.HealthStopped
	})
	return collections.Map(running, func(status inventory.NodeStatus) inventory.Node { return status.Node }), err
}
