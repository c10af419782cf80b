package cluster

import (
	"context"

	"rowena.example/snownet/internal/operator/host"
)

// readDiskHeights returns an entry for each of nodes. If a disk cannot be read, all heights that its node reports count as old.
func (n *Network) readDiskHeights(ctx context.Context, stored *state, nodes []NodeStatus, retentionBytes int64) map[string]host.DiskHeights {
	controlled := filterSlice(nodes, func(status NodeStatus) bool { return !isUncontrolled(status) })
	group, namesByHost := n.groupByHost(stored, mapSlice(controlled, func(status NodeStatus) Node { return status.Node }))
	heightsByHost, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) (map[string]host.DiskHeights, error) {
		return host.ListOldHeightsTask.Call(ctx, target, host.RetentionRequest{Names: namesByHost[address], RetentionBytes: retentionBytes})
	})
	heightsByName := map[string]host.DiskHeights{}
	for _, node := range nodes {
		heights := heightsByHost[node.Host][node.Name]
		if err := failures[node.Host]; err != nil {
			heights.Error = err.Error()
		}
		if reported := node.ListHeldHeights(); len(heights.Stored) == 0 && len(reported) > 0 {
			heights = host.DiskHeights{Stored: reported, Old: reported, KnownArchives: heights.KnownArchives}
		}
		heightsByName[node.Name] = heights
	}
	return heightsByName
}
