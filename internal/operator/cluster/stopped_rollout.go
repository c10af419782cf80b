package cluster

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// checkStoppedNodesAgree must precede the move of moved to release, unless that is a rollback. A disagreement
// shows only while the nodes run, and stopped ones move all at once. So on a network with several releases and
// no serving quorum, it starts the stopped nodes on their own releases, and waits for a new block. Any of them
// may have been evicted, so no count of nodes shows that the move cannot decide a disputed block.
func checkStoppedNodesAgree(ctx context.Context, network *apply.Executor, moved []inventory.NodeStatus, release string) error {
	isStopped := func(status inventory.NodeStatus) bool {
		return status.PID == 0 && status.WasStarted && !plan.IsUncontrolled(status) && !status.MissedDrain
	}
	stopped := collections.Filter(moved, isStopped)
	if len(stopped) == len(plan.FilterByRelease(stopped, release)) {
		return nil
	}
	_, descriptions, _, surveyErr := network.SurveyReleases(ctx)
	current, err := network.GetInventory(ctx)
	if err := errors.Join(surveyErr, err); err != nil {
		return err
	}
	present := current.Filter(inventory.NodeStatus.IsPresent)
	releases, protocols := map[string]bool{}, map[int]bool{}
	for _, status := range present {
		if own, isKnown := descriptions[status.Host].FindRelease(status.Release); isKnown && status.WasStarted && own.CheckSupported() == nil {
			releases[own.Name], protocols[own.PeerProtocol] = true, true
		}
	}
	// Releases with different peer protocols have never run together.
	if len(releases) <= len(protocols) || current.HasServingQuorum() {
		return nil
	}
	isMoved := collections.BuildSet(inventory.ListNames(moved))
	stopped = append(stopped, collections.Filter(present, func(status inventory.NodeStatus) bool {
		return !isMoved[status.Name] && isStopped(status) && status.Reserved == ""
	})...)
	network.ReportProgress("starting %s without a change of release, to check that the releases agree", inventory.FormatNodeCount(len(stopped)))
	if _, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Start, Names: inventory.ListNames(stopped)}); err != nil {
		network.ReportProgress("%v", err)
	}
	if err := waitForAgreedBlock(ctx, network, release); err != nil {
		return err
	}
	// This records the quorum's release, which the stopped nodes did not show.
	_, err = classifyReleaseChange(ctx, network, nil, release)
	return err
}

// waitForAgreedBlock waits until a quorum serves and accepts a new block, and fails on a disagreement.
func waitForAgreedBlock(ctx context.Context, network *apply.Executor, release string) error {
	var targetHeight uint64
	err := network.WaitUntilObserved(ctx, "accept a new block", nil, min(newBlockTimeout, network.ProgressTimeout), func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		switch height, _ := observed.GetHead(); {
		case observed.IsHaltedByDisagreement():
			return nil, plan.NewDisagreementError(observed.Inventory, release)
		case !observed.HasServingQuorum():
		case targetHeight == 0:
			targetHeight = height + 1
		case height >= targetHeight:
			return nil, nil
		}
		return observed.Filter(inventory.NodeStatus.IsPresent), nil
	})
	if err != nil && !errors.Is(err, plan.ErrDisagreement) {
		return fmt.Errorf("%w\nNo node was moved, because the releases may disagree. Run 'snownet restart --all --to-release %s --force' if that one is correct", err, release)
	}
	return err
}
