package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// FindMostCommonRelease returns the release of most active nodes, or fallback if none is known.
func FindMostCommonRelease(statuses []inventory.NodeStatus, fallback string) string {
	counts := map[string]int{fallback: 0}
	for _, status := range statuses {
		if status.State == inventory.Active && status.Release != "" {
			counts[status.Release]++
		}
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
}

// IsPolicyRefusal reports whether err is a refusal that a later inventory may lift.
func IsPolicyRefusal(err error) bool {
	return errors.Is(err, inventory.ErrHistory) || errors.Is(err, inventory.ErrQuorum) || errors.Is(err, inventory.ErrArchives)
}

func FollowsQuorum(status inventory.NodeStatus) bool {
	return inventory.GetRecency(status.Health) == inventory.RecencyCurrent
}

// IsUncontrolled reports whether no host can be asked to start or stop the node.
func IsUncontrolled(status inventory.NodeStatus) bool {
	return status.Unmanaged || status.HostUnreachable || status.RecordMissing && status.IsPresent()
}

func IsBackfilling(status inventory.NodeStatus) bool {
	return status.IsServing() && status.Detail.Sync.Phase != ""
}

// IsDrainedWithData does not require WasStarted, which is false for a node that was created on a restored data directory.
func IsDrainedWithData(status inventory.NodeStatus) bool {
	return status.State == inventory.Drained && status.Release != "" && !status.DataLost
}

func HasExited(status inventory.NodeStatus) bool {
	return status.IsPresent() && HasFailed(status) && status.PID == 0
}

func ClassifyStart(status inventory.NodeStatus) Applicability { return ApplyIf(status.PID == 0) }

func ClassifyStop(status inventory.NodeStatus) Applicability { return ApplyIf(status.PID != 0) }

func ApplyIf(changesNode bool) Applicability {
	if changesNode {
		return Applicable
	}
	return satisfied
}

// IsRecordMissing reports whether the host of status has answered, and has no record of the node.
func IsRecordMissing(status inventory.NodeStatus) bool { return status.RecordMissing }

// NeedsRecreation reports whether Up creates the node again even on an empty data directory.
func NeedsRecreation(status inventory.NodeStatus) bool {
	return status.RecordMissing && status.State == inventory.Active
}

func CanBeStarted(node inventory.NodeStatus) bool { return node.IsPresent() && !IsUncontrolled(node) }

func HasDisagreement(status inventory.NodeStatus) bool {
	return status.Detail != nil && status.Detail.Disagreement != nil
}

// FindQuorumRelease returns the release that a quorum of the roster is known to have, or "". A node that
// does not vote may have been evicted, so it counts only if no present node has another release.
func FindQuorumRelease(current inventory.Inventory) string {
	present := current.Filter(inventory.NodeStatus.IsPresent)
	known := collections.Filter(present, func(status inventory.NodeStatus) bool { return status.Release != "" })
	if len(known) > 0 && len(FilterByRelease(known, known[0].Release)) == len(known) && current.IsQuorum(len(known), len(present)) {
		return known[0].Release
	}
	voters := current.Filter(inventory.NodeStatus.IsVoter)
	release := FindMostCommonRelease(voters, "")
	if _, rosterSize := current.GetHead(); current.IsQuorum(len(FilterByRelease(voters, release)), rosterSize) {
		return release
	}
	return ""
}

func FilterByRelease(nodes []inventory.NodeStatus, release string) []inventory.NodeStatus {
	return collections.Filter(nodes, func(status inventory.NodeStatus) bool { return status.Release == release })
}

// ErrReserved is the cause of a refusal that lasts only while another command has reserved a node.
var ErrReserved = errors.New("reserved")

// Decision chooses nodes to reserve from an inventory, or refuses. It must be a pure function.
type Decision func(inventory.Inventory) (names []string, err error)

// IsRecovering reports whether the node will vote, and hold the history that it should, without any further command.
func IsRecovering(status inventory.NodeStatus, includesStalled bool) bool {
	switch {
	case status.Reserved != "" || status.DeletionAnnounced:
		return true
	case !status.IsPresent() || HasFailed(status) || status.Paused || status.HostUnreachable || status.HasNetworkFault():
		return false
	case status.Health == client.HealthStalled:
		return includesStalled
	case status.Detail == nil:
		return !status.Unmanaged
	}
	return !status.IsVotingAndServing() || status.Detail.Sync.Phase != "" || status.AwaitsArchiveRegistration()
}

// CheckUnreserved returns an error that matches ErrReserved if another command has reserved one of statuses.
func CheckUnreserved(statuses []inventory.NodeStatus) error {
	if index := slices.IndexFunc(statuses, func(status inventory.NodeStatus) bool { return status.Reserved != "" }); index >= 0 {
		return fmt.Errorf("refused, because %s is %w", statuses[index].Name, ErrReserved)
	}
	return nil
}

// HasInjectedFault reports whether the node is out of service for a cause other than its release.
func HasInjectedFault(status inventory.NodeStatus) bool {
	return status.Paused || status.HasNetworkFault() || status.HostUnreachable || status.StopCause == inventory.StoppedByOperator
}

// HasFailed is false for a node that another command has stopped and will start again.
func HasFailed(status inventory.NodeStatus) bool {
	return status.Health == inventory.HealthStopped && status.Reserved == "" || status.Health == client.HealthDiverged
}
