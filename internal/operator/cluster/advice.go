package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

// addDiagnosis adds what only a view of the whole network shows.
func (r *Report) addDiagnosis(current inventory.Inventory) {
	if r.MissingHeights = current.ListMissingHeights(); len(r.MissingHeights) > 0 {
		r.Findings = append(r.Findings, describeMissingHeights(current, r.MissingHeights))
	}
	if r.HealthCounts[client.HealthServing] == 0 {
		r.Advice = adviseRecovery(current)
	}
}

func describeMissingHeights(current inventory.Inventory, missing inventory.Heights) string {
	silent := current.Filter(func(status NodeStatus) bool { return status.IsPresent() && status.Detail == nil && !status.DataLost })
	if len(silent) > 0 {
		return fmt.Sprintf("no node that answers holds heights %s; %s may", missing, inventory.FormatNames(inventory.ListNames(silent)))
	}
	if !slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return status.IsPresent() && status.Archive }) {
		return fmt.Sprintf("no node holds heights %s, because the network has no archive node", missing)
	}
	return fmt.Sprintf("no node holds heights %s: their blocks and answers are lost", missing)
}

// adviseRecovery returns the advice to run recover if too few nodes can still have the key of a
// roster member, and "" otherwise.
func adviseRecovery(current inventory.Inventory) string {
	nodes := current.Filter(NodeStatus.IsPresent)
	_, rosterSize := current.GetHead()
	rosterSize = cmp.Or(rosterSize, len(nodes))
	intact := filterSlice(nodes, func(status NodeStatus) bool {
		// A node reports a roster only once it has read its disk.
		isOutsideRoster := status.Detail != nil && status.Detail.RosterSize > 0 && !status.Detail.Member
		return !status.DataLost && !isOutsideRoster
	})
	reachableCount := len(filterSlice(intact, func(status NodeStatus) bool { return !status.HostUnreachable }))
	switch {
	case len(nodes) == 0 || current.IsQuorum(reachableCount, rosterSize):
		return ""
	case current.IsQuorum(len(intact), rosterSize):
		return fmt.Sprintf("%d of %d validators have their disks on a host that answers, which is not a quorum: "+
			"restore the other hosts or, if their disks are lost, run 'snownet recover'", reachableCount, rosterSize)
	}
	return fmt.Sprintf("only %d of %d validators have their disks, which is not a quorum: run 'snownet recover'", len(intact), rosterSize)
}
