package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

func newRecoveryFinding(status inventory.NodeStatus) finding.Finding {
	return finding.New("recovery", finding.Fail, finding.Location{Node: status.Name, Height: status.AcceptedHeight},
		"%s (%s, release %s) is %s: %s", status.Name, status.Site, status.Release, status.Health, status.Reason)
}

// listFaultFreeNodes returns the active nodes of the last sample that have no fault, diverged ones excepted.
func (m *monitor) listFaultFreeNodes() []inventory.NodeStatus {
	return slices.DeleteFunc(slices.Clone(m.listLatestStatuses()), func(status inventory.NodeStatus) bool {
		return status.State != inventory.Active || status.Health == client.HealthDiverged || hasFault(status)
	})
}

// findUnrecovered returns the nodes that have no fault and do not serve. isExcused reports whether
// the faults of other nodes may leave them without a quorum. There must be a sample.
func (r *rehearsal) findUnrecovered() (unrecovered []inventory.NodeStatus, isExcused bool) {
	latest, faultFree, memberCount := r.monitor.latest.Load(), r.monitor.listFaultFreeNodes(), 0
	for _, status := range faultFree {
		if status.Detail != nil && status.Detail.Member {
			memberCount++
		}
	}
	hasQuorum := slices.ContainsFunc(faultFree, inventory.NodeStatus.IsServing) || inventory.Inventory{Theta: r.parameters.Theta}.IsQuorum(memberCount, latest.RosterSize)
	isExcused = !hasQuorum && slices.ContainsFunc(latest.Nodes, func(status inventory.NodeStatus) bool { return status.State == inventory.Active && hasFault(status) })
	return slices.DeleteFunc(faultFree, inventory.NodeStatus.IsServing), isExcused
}

// listDegradedStartingNodes returns the nodes on a degraded link whose process has not served yet.
func (m *monitor) listDegradedStartingNodes() []inventory.NodeStatus {
	return slices.DeleteFunc(slices.Clone(m.listLatestStatuses()), func(status inventory.NodeStatus) bool {
		return status.State != inventory.Active || isAbsent(status) || !status.HasNetworkFault() ||
			status.Health != client.HealthCatchingUp || status.Detail.FirstServedAtUnixMs != 0
	})
}

func (r *rehearsal) checkRecovery() report.Check {
	check := report.Check{Group: report.RunGroup, Name: "The other nodes serve at the end", Detail: "the rehearsal ended early"}
	if r.interruptErr != nil || r.monitor.latest.Load() == nil {
		return check
	}
	unrecovered, isExcused := r.findUnrecovered()
	var violations []finding.Finding
	if !isExcused {
		for _, status := range unrecovered {
			violations = append(violations, newRecoveryFinding(status))
		}
	}
	servingCount, states := 0, r.events.GetLastStates()
	for _, status := range r.monitor.listLatestStatuses() {
		if state := states[status.Name]; status.Paused && state != nil && !state.Paused {
			status.Reason = "no command paused it"
			violations = append(violations, newRecoveryFinding(status))
		} else if status.IsServing() {
			servingCount++
		}
	}
	switch unrecovered = append(unrecovered, r.monitor.listDegradedStartingNodes()...); {
	case len(violations) > 0:
		return newFindingsCheck(check.Group, check.Name, "A node did not serve at the end", fmt.Sprintf("%s did not serve within %s", inventory.FormatNodeCount(len(violations)), r.getRecoveryTimeout()), violations)
	case len(unrecovered) == 0:
		return newFindingsCheck(check.Group, check.Name, "", fmt.Sprintf("%d nodes serve", servingCount), nil)
	}
	check.Detail = "some nodes are still paused, partitioned, slow or stopped"
	// A correct node stalls without a quorum. Whether one in another state would serve is unknown.
	if index := slices.IndexFunc(unrecovered, func(status inventory.NodeStatus) bool { return status.Health != client.HealthStalled }); index >= 0 {
		check.Detail += fmt.Sprintf(", so it is unknown whether %s, which is %s, would serve", unrecovered[index].Name, unrecovered[index].Health)
		check.IsEvidenceMissing = true
	}
	return check
}

// findIncompleteArchives returns a finding for each serving archive node that lacks the block below
// one of its ranges, although another archive node serves it. Neither has a fault.
func (m *monitor) findIncompleteArchives() (findings []finding.Finding) {
	archives := slices.DeleteFunc(m.listFaultFreeNodes(), func(status inventory.NodeStatus) bool { return !status.IsServing() || !status.Detail.Archive })
	for _, archive := range archives {
		for _, held := range slices.Backward(inventory.NewHeights(archive.ListHeldHeights())) {
			height := held.First - 1
			if index := slices.IndexFunc(archives, func(other inventory.NodeStatus) bool { return other.ListHeldHeights().Contains(height) }); index >= 0 {
				findings = append(findings, finding.New("archive_backfill", finding.Fail, finding.Location{Node: archive.Name, Height: height},
					"%s (release %s) is an archive node, and does not backfill height %d, which %s stores", archive.Name, archive.Release, height, archives[index].Name))
				break
			}
		}
	}
	return findings
}

// waitForBackfill samples until every archive node has its history. It records a violation for
// those that lack some once none has made progress for recoveryTimeout.
func (r *rehearsal) waitForBackfill(ctx context.Context, takeSample func()) {
	var previous []finding.Finding
	for deadline := time.Now(); ; takeSample() {
		incomplete := r.monitor.findIncompleteArchives()
		if !slices.EqualFunc(incomplete, previous, func(x, y finding.Finding) bool { return x.Node == y.Node && x.Height == y.Height }) {
			previous, deadline = incomplete, time.Now().Add(recoveryTimeout)
		}
		if len(incomplete) == 0 || time.Now().After(deadline) {
			for _, found := range incomplete {
				r.monitor.storageViolations[found.Node] = found
			}
			return
		}
		r.network.ReportProgress("waiting for %s to backfill height %d", incomplete[0].Node, incomplete[0].Height)
		if !clock.Sleep(ctx, minSampleInterval) {
			return
		}
	}
}
