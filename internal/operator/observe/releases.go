package observe

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// BindReleases applies ReleaseBindings.update to network.json, and returns the result.
func (o *Observer) BindReleases(ctx context.Context, descriptions map[string]host.Description, nodes []inventory.NodeStatus) (plan.ReleaseBindings, error) {
	current, err := o.ReadState()
	if err != nil {
		return nil, err
	}
	updated := current.Releases.Update(descriptions, nodes)
	if slices.Equal(updated, current.Releases) {
		return updated, nil
	}
	return updated, o.UpdateState(ctx, func(latest *spec.State) error {
		latest.Releases = latest.Releases.Update(descriptions, nodes)
		return nil
	})
}

// ReleaseSummary describes one release across the network.
type ReleaseSummary struct {
	host.Release
	NodeCount int `json:"node_count"`
	// MissingHosts lists the hosts that answered and lack the binary.
	MissingHosts []string `json:"missing_hosts,omitempty"`
	// DifferingHosts lists the hosts that have another binary under this name.
	DifferingHosts []string `json:"differing_hosts,omitempty"`
	// Incompatibility is the result of plan.CheckReadsChain.
	Incompatibility error `json:"-"`
}

// SurveyReleases returns the hosts of the network with their descriptions, and the nodes that have
// not drained. A directory without a network counts as one host without nodes.
func (o *Observer) SurveyReleases(ctx context.Context) (HostGroup, map[string]host.Description, []inventory.NodeStatus, error) {
	var current *spec.State
	statuses, err := o.CollectStatuses(ctx, nil, ProcessLimits)
	if err == nil {
		current, err = o.ReadState()
	}
	if errors.Is(err, spec.ErrNoNetwork) {
		current = &spec.State{}
	} else if err != nil {
		return HostGroup{}, nil, nil, err
	}
	group := o.GroupAllHosts(current)
	descriptions, failures := DescribeHosts(ctx, group)
	o.ReportHostFailures(failures)
	if len(statuses) > 0 {
		if _, err := o.BindReleases(ctx, descriptions, statuses); err != nil {
			o.ReportProgress("record the hashes of the releases: %v", err)
		}
	}
	return group, descriptions, collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.State != inventory.Drained }), nil
}

// ListReleases returns the releases on the network's hosts, or in the directory if it holds no network.
func (o *Observer) ListReleases(ctx context.Context) ([]ReleaseSummary, error) {
	_, descriptions, nodes, err := o.SurveyReleases(ctx)
	if err != nil {
		return nil, err
	}
	releases := map[string]host.Release{}
	for _, description := range descriptions {
		for _, release := range description.Releases {
			releases[release.Name] = release
		}
	}
	return collections.Map(slices.Sorted(maps.Keys(releases)), func(name string) ReleaseSummary {
		common, failures := host.CheckRelease(descriptions, name)
		summary := ReleaseSummary{Release: cmp.Or(common, releases[name]), NodeCount: len(plan.FilterByRelease(nodes, name)), Incompatibility: plan.CheckReadsChain(descriptions, name)}
		for _, address := range slices.Sorted(maps.Keys(failures)) {
			if _, found := descriptions[address].FindRelease(name); found {
				summary.DifferingHosts = append(summary.DifferingHosts, address)
			} else {
				summary.MissingHosts = append(summary.MissingHosts, address)
			}
		}
		return summary
	}), nil
}
