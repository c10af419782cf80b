package cluster

import (
	"cmp"
	"fmt"
)

// adviseRecovery returns the advice to run recover if too few nodes can still have the key of a
// roster member, and "" otherwise. report covers the whole network.
func adviseRecovery(report *Report, theta float64) string {
	nodes := filterSlice(report.Nodes, func(status NodeStatus) bool { return status.State == Active || status.State == Draining })
	rosterSize := cmp.Or(report.RosterSize, len(nodes))
	intact := filterSlice(nodes, func(status NodeStatus) bool {
		// A node reports a roster only once it has read its disk.
		isOutsideRoster := status.Detail != nil && status.Detail.RosterSize > 0 && !status.Detail.Member
		return !status.DataLost && !isOutsideRoster
	})
	reachableCount := len(filterSlice(intact, func(status NodeStatus) bool { return !status.HostUnreachable }))
	switch {
	case len(nodes) == 0 || isQuorum(reachableCount, rosterSize, theta):
		return ""
	case isQuorum(len(intact), rosterSize, theta):
		return fmt.Sprintf("%d of %d validators have their disks on a host that answers, which is not a quorum: "+
			"restore the other hosts or, if their disks are lost, run 'snownet recover'", reachableCount, rosterSize)
	}
	return fmt.Sprintf("only %d of %d validators have their disks, which is not a quorum: run 'snownet recover'", len(intact), rosterSize)
}
