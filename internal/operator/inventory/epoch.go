package inventory

import (
	"rowena.example/snownet/client"
)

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

// Excludes reports whether the node does not serve and is below MinEpoch.
func (f *EpochFilter) Excludes(status *client.Status) bool {
	return status.Epoch != nil && *status.Epoch < f.MinEpoch && !client.IsServing(status.Health)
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
