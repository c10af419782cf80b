// Package inventory is the tools' one view of a network's nodes, and the policy that decides from
// it whether nodes may be stopped, removed or deleted, and whether a new epoch may start.
//
// An Inventory is a value: package cluster fills it from the launcher's records, the hosts' reports
// and the roster. The policy functions are pure. Their answer holds only while no other command
// changes a node, so apply.Executor.TryReserve evaluates them and records the reservation in one step.
//
// Probe is the only I/O here.
package inventory

import (
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/protocol/snow"
)

// Inventory is the state of every known node of one network, at about one time.
type Inventory struct {
	// Nodes is in order of creation. Unmanaged nodes come last.
	Nodes []NodeStatus
	// Theta is the share of the roster that a quorum must exceed.
	Theta float64
	// MayRunRelease1 means that a validator which cannot be observed may still run that release.
	MayRunRelease1 bool
	// ArchiveCount is the number of archive nodes with which the network was created.
	ArchiveCount int
	// IsMember holds the names in the roster. It is nil if no node listed them.
	IsMember map[string]bool
	// SilentHosts maps each host that may hold validators, and did not answer, to the cause. It may
	// hold nodes that are not in Nodes.
	SilentHosts map[string]string
	// IsDeletionStarted means that this directory has begun to delete the network.
	IsDeletionStarted bool
}

// GetHead returns the highest accepted height that a node reports, and the roster size at that node.
// Only the nodes with the highest GetRecency count, because the others may have a longer chain that
// a recovery has dropped. Both results are 0 if no node answers.
func (i Inventory) GetHead() (acceptedHeight uint64, rosterSize int) {
	highestRecency := RecencyDiverged
	for _, status := range i.Nodes {
		if status.Detail != nil {
			highestRecency = max(highestRecency, status.getRecency())
		}
	}
	var rosterHeight uint64
	for _, status := range i.Nodes {
		if status.Detail == nil || status.getRecency() < highestRecency {
			continue
		}
		// A node reports a roster only once it has read its disk.
		if acceptedHeight = max(acceptedHeight, status.AcceptedHeight); status.Detail.RosterSize > 0 && status.AcceptedHeight >= rosterHeight {
			rosterSize, rosterHeight = status.Detail.RosterSize, status.AcceptedHeight
		}
	}
	return acceptedHeight, rosterSize
}

// Recency orders nodes by how well their height and roster describe the network's chain.
type Recency int

const (
	// RecencyDiverged nodes have stopped following the chain.
	RecencyDiverged Recency = iota
	// RecencyUnconfirmed nodes are stalled or catching up.
	RecencyUnconfirmed
	// RecencyCurrent nodes follow a quorum.
	RecencyCurrent
)

// GetRecency returns the Recency of a node that reports health.
func GetRecency(health string) Recency {
	switch {
	case health == client.HealthDiverged:
		return RecencyDiverged
	case client.IsServing(health) || health == client.HealthLagging:
		return RecencyCurrent
	}
	return RecencyUnconfirmed
}

// ListUnknownHosts returns the silent hosts on which Nodes has no present node.
func (i Inventory) ListUnknownHosts() []string {
	unknown := maps.Clone(i.SilentHosts)
	for _, status := range i.Filter(NodeStatus.IsPresent) {
		delete(unknown, status.Host)
	}
	return slices.Sorted(maps.Keys(unknown))
}

// MayListArchive reports whether an archive node is present, or may be among the nodes whose role is unknown.
func (i Inventory) MayListArchive() bool {
	return i.ArchiveCount > 0 && len(i.ListUnknownHosts()) > 0 || slices.ContainsFunc(i.Nodes, func(status NodeStatus) bool {
		return status.IsPresent() && (status.Archive || i.ArchiveCount > 0 && status.Unmanaged && status.Detail == nil)
	})
}

// IsQuorum reports whether voterCount validators are a quorum of a roster of rosterSize.
func (i Inventory) IsQuorum(voterCount, rosterSize int) bool {
	return voterCount >= snow.GetQuorumSize(i.Theta, rosterSize)
}

// MayBeQuorum is IsQuorum for validators whose release is unknown. A quorum of release 1 only exceeds Theta.
func (i Inventory) MayBeQuorum(voterCount, rosterSize int) bool {
	return i.IsQuorum(voterCount, rosterSize) || i.MayRunRelease1 && float64(voterCount) > i.Theta*float64(rosterSize)
}

// HasServingQuorum reports whether a quorum of the roster votes and serves.
func (i Inventory) HasServingQuorum() bool {
	_, rosterSize := i.GetHead()
	return i.IsQuorum(len(i.Filter(NodeStatus.IsVotingAndServing)), rosterSize)
}

// IsHaltedByDisagreement reports whether releases compute different results and neither side is a
// quorum. A rollback then resumes the chain only once enough have been moved.
func (i Inventory) IsHaltedByDisagreement() bool {
	// A diverged node keeps its report, while the others may only be lagging.
	followers := i.Filter(func(status NodeStatus) bool {
		return status.IsCastingVotes() && GetRecency(status.Health) == RecencyCurrent
	})
	_, rosterSize := i.GetHead()
	return !i.IsQuorum(len(followers), rosterSize) && slices.ContainsFunc(i.Nodes, func(status NodeStatus) bool { return status.Detail != nil && status.Detail.Disagreement != nil })
}

// Filter returns the nodes for which keep holds.
func (i Inventory) Filter(keep func(NodeStatus) bool) []NodeStatus { return filterNodes(i.Nodes, keep) }

// AssumeRecovered returns the inventory as it will be if each present node for which isRecovering holds
// becomes an unreserved, serving voter, and an archive node among them gets every block.
func (i Inventory) AssumeRecovered(isRecovering func(NodeStatus) bool) Inventory {
	acceptedHeight, rosterSize := i.GetHead()
	i.Nodes = slices.Clone(i.Nodes)
	for index, status := range i.Nodes {
		if !status.IsPresent() || !isRecovering(status) {
			continue
		}
		detail := client.Status{
			Health: client.HealthServing, AcceptedHeight: acceptedHeight, RosterSize: rosterSize,
			Member: true, Voting: true, Archive: status.Archive, HistoryFromHeight: acceptedHeight,
		}
		if status.Archive {
			detail.HistoryFromHeight = 1
		}
		i.Nodes[index].Reserved, i.Nodes[index].DeletionAnnounced = "", false
		i.Nodes[index].SetDetail(&detail)
	}
	return i
}

// splitNodes returns the named nodes, and the other nodes that are present.
func (i Inventory) splitNodes(names []string) (named, others []NodeStatus) {
	isNamed := make(map[string]bool, len(names))
	for _, name := range names {
		isNamed[name] = true
	}
	for _, status := range i.Nodes {
		if isNamed[status.Name] {
			named = append(named, status)
		} else if status.IsPresent() {
			others = append(others, status)
		}
	}
	return named, others
}

func filterNodes(statuses []NodeStatus, keep func(NodeStatus) bool) []NodeStatus {
	return slices.DeleteFunc(slices.Clone(statuses), func(status NodeStatus) bool { return !keep(status) })
}
