package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// bindAndCheckReleases is BindReleases for all nodes of the network, and checkReleaseBindings for the stopped ones.
func bindAndCheckReleases(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus, release string) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	descriptions := describeHostsOfNodes(ctx, network, current, nodes)
	bindings, err := network.BindReleases(ctx, descriptions, nodes)
	if err != nil {
		return err
	}
	return bindings.CheckNodes(descriptions, collections.Filter(nodes, func(node inventory.NodeStatus) bool { return node.PID == 0 }), release)
}

// checkReleaseBindings fails if one of nodes would start another binary than its release is bound to.
// release, if set, replaces each node's own.
func checkReleaseBindings(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus, release string) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	descriptions := describeHostsOfNodes(ctx, network, current, nodes)
	if slices.ContainsFunc(nodes, func(node inventory.NodeStatus) bool {
		return release == "" && node.PID == 0 && slices.Contains(descriptions[node.Host].EarlierReleases, node.Release)
	}) { // Only the other hosts have seen the blocks that a stopped node has missed.
		descriptions, _ = observe.DescribeHosts(ctx, network.GroupAllHosts(current))
	}
	return current.Releases.CheckNodes(descriptions, nodes, release)
}

// describeHostsOfNodes omits the hosts that do not answer, on which no node starts.
func describeHostsOfNodes(ctx context.Context, network *apply.Executor, current *spec.State, nodes []inventory.NodeStatus) map[string]host.Description {
	group, _ := network.GroupByHost(current, collections.Map(collections.Filter(nodes, plan.CanBeStarted), func(node inventory.NodeStatus) inventory.Node { return node.Node }))
	descriptions, _ := observe.DescribeHosts(ctx, group)
	return descriptions
}
