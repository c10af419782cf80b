package observe

import (
	"context"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// collectCandidates returns the statuses that selector.SelectNodes needs. It contacts no host that
// the selector's names rule out, or, unless it probes the nodes, its site or hosts.
func (o *Observer) collectCandidates(ctx context.Context, selector plan.Selector, limits StatusLimits) ([]inventory.NodeStatus, error) {
	current, err := o.ReadState()
	if err != nil {
		return nil, err
	}
	names := selector.Names
	if len(names) == 0 && (selector.Site == "" && selector.Host == "" || limits.ProbeTimeout > 0) {
		return o.CollectStatuses(ctx, nil, limits)
	} else if len(names) == 0 {
		names = collections.Map(collections.Filter(current.ListNodes(), selector.MatchesLocation), func(node inventory.Node) string { return node.Name })
	}
	if len(names) == 0 {
		return []inventory.NodeStatus{}, nil
	}
	return o.CollectStatuses(ctx, names, limits)
}

// ResolveCompleteSelector is ResolveSelector for a command that must not miss another operator's nodes in a site or on a host.
func (o *Observer) ResolveCompleteSelector(ctx context.Context, selector plan.Selector, classify func(inventory.NodeStatus) plan.Applicability) ([]inventory.NodeStatus, error) {
	if len(selector.Names) == 0 && selector.Site+selector.Host != "" {
		if err := o.AdoptChanges(ctx); err != nil {
			return nil, err
		}
	}
	return o.ResolveSelector(ctx, selector, classify)
}

// ResolveSelector returns the nodes that an operation acts on. Their Detail is set only if selector
// filters by health. An empty selector is an error.
func (o *Observer) ResolveSelector(ctx context.Context, selector plan.Selector, classify func(inventory.NodeStatus) plan.Applicability) ([]inventory.NodeStatus, error) {
	if selector.IsEmpty() {
		return nil, plan.NewOptionError("a selector is required: node names, --all, --site, --host, --health, --release, --fraction or --count")
	}
	if err := selector.Validate(); err != nil {
		return nil, err
	}
	// The short host timeout keeps a dead host from delaying a fault on the others.
	limits := ReportLimits
	if selector.Health == "" {
		limits.ProbeTimeout = 0
	}
	statuses, err := o.collectCandidates(ctx, selector, limits)
	if err != nil {
		return nil, err
	}
	if silentHosts := BuildReport(statuses).UnreachableHosts; len(silentHosts) > 0 {
		o.ReportProgress("hosts that do not answer: %s", inventory.FormatNames(slices.Sorted(maps.Keys(silentHosts))))
	}
	return selector.SelectNodes(statuses, classify)
}
