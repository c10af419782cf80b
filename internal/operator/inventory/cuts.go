package inventory

import (
	"slices"
	"strings"
)

// getPartitionSide returns a number that two nodes share only if they are in the same partitions, whose IDs are random.
func (s NodeStatus) getPartitionSide() (side uint64) {
	for _, cut := range s.Cuts {
		side += cut
	}
	return side
}

// hasLinkCut reports whether a link fault drops all of the node's traffic with some peer, in either
// direction. The hosts report only the faults' descriptions.
func (s NodeStatus) hasLinkCut() bool {
	return slices.ContainsFunc(s.LinkFaults, func(description string) bool {
		return !strings.HasPrefix(description, "slow link") || strings.Contains(description, " 100% loss")
	})
}

// listConnectedNodes returns those of nodes that are on side, and have no link cut.
func listConnectedNodes(nodes []NodeStatus, side uint64) []NodeStatus {
	return filterNodes(nodes, func(status NodeStatus) bool { return status.getPartitionSide() == side && !status.hasLinkCut() })
}

// countVoters returns the greatest number of available nodes that no fault separates, and their side. The
// nodes' own reports are not enough, because they say serving for some seconds after a cut.
func countVoters(nodes []NodeStatus) (voterCount int, side uint64) {
	countsBySide := map[uint64]int{}
	for _, status := range nodes {
		if !status.IsAvailable() || status.hasLinkCut() {
			continue
		}
		nodeSide := status.getPartitionSide()
		if countsBySide[nodeSide]++; countsBySide[nodeSide] > voterCount {
			voterCount, side = countsBySide[nodeSide], nodeSide
		}
	}
	return voterCount, side
}
