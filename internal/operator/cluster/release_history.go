package cluster

import (
	"context"
	"time"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// classifyReleaseChange reports whether moving nodes to the target release is a rollback for each of
// them. It first records the release that a quorum has now, if there is one.
func classifyReleaseChange(ctx context.Context, network *apply.Executor, nodes []inventory.NodeStatus, target string) (isRollback bool, err error) {
	if target == "" {
		return false, nil
	}
	_, descriptions, allNodes, err := network.SurveyReleases(ctx)
	if err != nil {
		return false, err
	}
	observed, err := buildReleaseInventory(ctx, network, allNodes)
	if err != nil {
		return false, err
	}
	findRelease := func(name string) (plan.ReleaseID, time.Time) {
		common, _ := host.CheckRelease(descriptions, name)
		return plan.ReleaseID{Name: name, SHA256: common.SHA256}, common.AddedAt
	}
	var history plan.ReleaseHistory
	err = network.UpdateState(ctx, func(current *spec.State) error {
		first, firstAddedAt := findRelease(current.Settings.FirstRelease)
		common, commonAddedAt := findRelease(plan.FindQuorumRelease(observed))
		hasQuorum := common.Name != ""
		// If the first release's name was added after a quorum's release, it may name another binary by now.
		isOriginal := first.SHA256 == current.Settings.FirstReleaseSHA256 || firstAddedAt.Before(commonAddedAt)
		if history = current.EstablishedReleases; len(history) == 0 && (!hasQuorum || isOriginal) {
			history = plan.ReleaseHistory{first}
		}
		if hasQuorum {
			history = history.EstablishRelease(common)
		}
		if current.EstablishedReleases = history; len(plan.FilterByRelease(allNodes, current.RejectedRelease)) == 0 {
			current.RejectedRelease = ""
		}
		return nil
	})
	targetID, _ := findRelease(target)
	isRollback = err == nil
	for name := range collections.BuildSet(collections.Map(nodes, func(status inventory.NodeStatus) string { return status.Release })) {
		source, _ := findRelease(name)
		isRollback = isRollback && history.IsRollback(source, targetID)
	}
	return isRollback, err
}
