package inventory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
)

const (
	epochReadTimeout  = 2 * time.Second
	maxEpochReadCount = 32
)

// LoadEpoch sets status.Epoch, which releases 1 and 2 omit, from the node's last block if it can read that.
func LoadEpoch(ctx context.Context, node *client.Client, status *client.Status) {
	if status.Epoch != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, epochReadTimeout)
	defer cancel()
	if block, err := node.GetBlock(ctx, status.AcceptedHeight); err == nil {
		status.Epoch = &block.Epoch
	}
}

// LoadEpochs does nothing unless a stalled node states no epoch. It then loads the epochs of the highest such
// nodes, up to maxEpochReadCount archive nodes and as many others, and that of the highest serving node.
func LoadEpochs(ctx context.Context, nodes []NodeStatus, connect func(url string) *client.Client) {
	var archives, others, serving []*NodeStatus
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
	for _, node := range slices.Concat(selectHighest(archives, maxEpochReadCount), selectHighest(others, maxEpochReadCount), selectHighest(serving, 1)) {
		node.Detail = new(*node.Detail) // Other slices may share the original.
		reads.Go(func() { LoadEpoch(ctx, connect(node.APIURL), node.Detail) })
	}
	reads.Wait()
}

func selectHighest(nodes []*NodeStatus, maxCount int) []*NodeStatus {
	slices.SortStableFunc(nodes, func(a, b *NodeStatus) int { return cmp.Compare(b.AcceptedHeight, a.AcceptedHeight) })
	return nodes[:min(len(nodes), maxCount)]
}

// getRecency ranks a node in an earlier epoch like a diverged one.
func (s NodeStatus) getRecency() Recency {
	if s.InEarlierEpoch {
		return RecencyDiverged
	}
	return GetRecency(s.Health)
}

// EpochFilter identifies the nodes whose answers may come from blocks that a recovery has dropped.
type EpochFilter struct {
	// MinEpoch is the greatest known epoch. AddStatus raises it.
	MinEpoch       uint32
	hasServingNode bool
}

// AddStatus records one node's status. Call it for every node before Excludes.
func (f *EpochFilter) AddStatus(status *client.Status) {
	if status.Epoch != nil {
		f.MinEpoch = max(f.MinEpoch, *status.Epoch)
	}
	f.hasServingNode = f.hasServingNode || client.IsServing(status.Health)
}

// Excludes reports whether the node does not serve and is below MinEpoch. Releases 1 and 2 state no
// epoch, so after a recovery their stalled nodes are excluded while another node serves.
func (f *EpochFilter) Excludes(status *client.Status) bool {
	if status.Epoch == nil {
		return f.MinEpoch > 0 && f.hasServingNode && status.Health == client.HealthStalled
	}
	return *status.Epoch < f.MinEpoch && !client.IsServing(status.Health)
}

// MarkEarlierEpochs sets InEarlierEpoch on the nodes that an EpochFilter with minEpoch excludes.
func MarkEarlierEpochs(nodes []NodeStatus, minEpoch uint32) {
	filter := EpochFilter{MinEpoch: minEpoch}
	for _, node := range nodes {
		if node.Detail != nil {
			filter.AddStatus(node.Detail)
		}
	}
	for index, node := range nodes {
		nodes[index].InEarlierEpoch = node.Detail != nil && filter.Excludes(node.Detail)
	}
}
