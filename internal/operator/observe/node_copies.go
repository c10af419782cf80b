package observe

import (
	"context"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// NodeCopy is the report on a node from the host at address.
type NodeCopy struct {
	host.NodeStatus
	Address string
}

func (c NodeCopy) IsServing() bool { return c.Detail != nil && client.IsServing(c.Detail.Health) }

// findUnlistedCopies returns the nodes in reports that have run, and that entries do not list on their host.
func findUnlistedCopies(entries []spec.NodeEntry, reports map[string][]host.NodeStatus) (copies []NodeCopy) {
	hostsByNode := spec.BuildHostsByNode(entries)
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		for _, report := range reports[address] {
			if report.WasStarted && hostsByNode[report.Name] != address {
				copies = append(copies, NodeCopy{report, address})
			}
		}
	}
	return copies
}

// ListUnlistedCopies returns the nodes whose data an answering host holds, although network.json does not list them on it.
func (o *Observer) ListUnlistedCopies(ctx context.Context) ([]inventory.Node, error) {
	observed, err := o.ObserveNodes(ctx, nil, ProcessLimits)
	return collections.Map(observed.UnlistedCopies, func(found NodeCopy) inventory.Node { return spec.BuildEntry(found.Address, found.NodeStatus).Node }), err
}

type HostAnswer struct {
	host.Description
	Nodes []host.NodeStatus
}

// CollectHostAnswers returns the description and all the nodes of each host of group that answers.
func CollectHostAnswers(ctx context.Context, group HostGroup) map[string]HostAnswer {
	answers, _ := CallHosts(ctx, group, QueryTimeout, func(ctx context.Context, _ string, target host.Host) (answer HostAnswer, err error) {
		if answer.Description, err = target.Describe(ctx); err == nil {
			answer.Nodes, err = target.GetStatus(ctx, host.StatusRequest{ProbeTimeoutMs: ReportLimits.ProbeTimeout.Milliseconds()})
		}
		return answer, err
	})
	return answers
}

// IsSameHost reports whether two answers come from one agent. A clone of its directory has the same ID, but other nodes.
func (a HostAnswer) IsSameHost(other HostAnswer) bool {
	return a.ID != "" && a.ID == other.ID && slices.EqualFunc(a.Nodes, other.Nodes, func(a, b host.NodeStatus) bool { return a.NodeInfo == b.NodeInfo })
}
