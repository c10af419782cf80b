package ledgerclient

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

// loadEpochs does nothing unless a stalled node states no epoch. It then loads the epochs of the highest such
// nodes, up to probeCount archive nodes and as many others, and that of the highest serving node.
func loadEpochs(ctx context.Context, nodes []inventory.NodeStatus, connect func(url string) *client.Client) {
	var archives, others, serving []*inventory.NodeStatus
	for index := range nodes {
		switch node := &nodes[index]; {
		case node.Detail == nil || node.Detail.Epoch != nil:
		case node.IsServing():
			serving = append(serving, node)
		case node.Health != client.HealthStalled:
		case node.Archive:
			archives = append(archives, node)
		default:
			others = append(others, node)
		}
	}
	if len(archives)+len(others) == 0 {
		return
	}
	var reads sync.WaitGroup
	for _, node := range slices.Concat(selectHighest(archives, probeCount), selectHighest(others, probeCount), selectHighest(serving, 1)) {
		node.Detail = new(*node.Detail) // Other slices may share the original.
		reads.Go(func() { inventory.LoadEpoch(ctx, connect(node.APIURL), node.Detail) })
	}
	reads.Wait()
}

// markUnstatedEpochs returns a copy of nodes in which InEarlierEpoch also reflects the epochs that loadEpochs finds.
func markUnstatedEpochs(ctx context.Context, nodes []inventory.NodeStatus) []inventory.NodeStatus {
	loaded := slices.Clone(nodes)
	loadEpochs(ctx, loaded, client.New)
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

func selectHighest(nodes []*inventory.NodeStatus, maxCount int) []*inventory.NodeStatus {
	slices.SortStableFunc(nodes, func(a, b *inventory.NodeStatus) int { return cmp.Compare(b.AcceptedHeight, a.AcceptedHeight) })
	return nodes[:min(len(nodes), maxCount)]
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
	loadEpochs(ctx, report.Nodes, c.connectNode)
	for _, node := range report.Nodes {
		if node.Health == client.HealthStalled && node.Detail != nil && node.Detail.Epoch != nil && *node.Detail.Epoch < minEpoch {
			names[node.Name] = true
		}
	}
	return names, nil
}
