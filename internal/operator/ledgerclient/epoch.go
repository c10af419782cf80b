package ledgerclient

import (
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

// markUnstatedEpochs returns a copy of nodes in which InEarlierEpoch also reflects the epochs that inventory.LoadEpochs finds.
func markUnstatedEpochs(ctx context.Context, nodes []inventory.NodeStatus) []inventory.NodeStatus {
	loaded := slices.Clone(nodes)
	inventory.LoadEpochs(ctx, loaded, client.New)
	inventory.MarkEarlierEpochs(loaded, 0)
	hasServingEpoch := slices.ContainsFunc(loaded, func(node inventory.NodeStatus) bool {
		return node.IsServing() && node.Detail != nil && node.Detail.Epoch != nil
	})
	for index, node := range nodes {
		// An earlier mark may rest on the directory's epoch.
		if node.InEarlierEpoch && (!hasServingEpoch || node.Detail.Epoch != nil || loaded[index].Detail.Epoch == nil) {
			loaded[index].InEarlierEpoch = true
		}
	}
	return loaded
}

// FindNodesInDroppedEpochs returns the names of the nodes that are known to be stalled in an epoch before a recovery.
func (c *Client) FindNodesInDroppedEpochs(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	minEpoch, err := c.ReadMinEpoch()
	if err != nil || minEpoch == 0 {
		return names, err
	}
	report, err := c.network.GetStatus(ctx, cluster.Selector{})
	if err != nil {
		return nil, err
	}
	c.probeWithoutAgents(ctx, report.Nodes)
	inventory.LoadEpochs(ctx, report.Nodes, c.connectNode)
	for _, node := range report.Nodes {
		if node.Health == client.HealthStalled && node.Detail != nil && node.Detail.Epoch != nil && *node.Detail.Epoch < minEpoch {
			names[node.Name] = true
		}
	}
	return names, nil
}
