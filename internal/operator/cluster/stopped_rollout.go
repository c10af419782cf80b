package cluster

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkStoppedNodesAgree must precede the move of moved to release, unless that is a rollback. A disagreement
// shows only while the nodes run, and stopped ones move all at once. So on a network with several releases and
// no serving quorum, it starts the stopped nodes on their own releases, and waits for a new block. Any of them
// may have been evicted, so no count of nodes shows that the move cannot decide a disputed block.
func (n *Network) checkStoppedNodesAgree(ctx context.Context, moved []NodeStatus, release string) error {
	isStopped := func(status NodeStatus) bool {
		return status.PID == 0 && status.WasStarted && !isUncontrolled(status) && !status.MissedDrain
	}
	stopped := filterSlice(moved, isStopped)
	if len(stopped) == len(filterByRelease(stopped, release)) {
		return nil
	}
	_, descriptions, _, surveyErr := n.surveyReleases(ctx)
	current, err := n.GetInventory(ctx)
	if err := errors.Join(surveyErr, err); err != nil {
		return err
	}
	present := current.Filter(NodeStatus.IsPresent)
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
	isMoved := buildSet(inventory.ListNames(moved))
	stopped = append(stopped, filterSlice(present, func(status NodeStatus) bool {
		return !isMoved[status.Name] && isStopped(status) && status.Reserved == ""
	})...)
	n.ReportProgress("starting %s without a change of release, to check that the releases agree", FormatNodeCount(len(stopped)))
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Start, Names: inventory.ListNames(stopped)}); err != nil {
		n.ReportProgress("%v", err)
	}
	if err := n.waitForAgreedBlock(ctx, release); err != nil {
		return err
	}
	// This records the quorum's release, which the stopped nodes did not show.
	_, err = n.classifyReleaseChange(ctx, nil, release)
	return err
}

// waitForAgreedBlock waits until a quorum serves and accepts a new block, and fails on a disagreement.
func (n *Network) waitForAgreedBlock(ctx context.Context, release string) error {
	var targetHeight uint64
	err := n.waitUntilObserved(ctx, "accept a new block", nil, min(newBlockTimeout, n.progressTimeout), func(observed observation) ([]NodeStatus, error) {
		switch height, _ := observed.GetHead(); {
		case observed.IsHaltedByDisagreement():
			return nil, newDisagreementError(observed.Inventory, release)
		case !observed.HasServingQuorum():
		case targetHeight == 0:
			targetHeight = height + 1
		case height >= targetHeight:
			return nil, nil
		}
		return observed.Filter(NodeStatus.IsPresent), nil
	})
	if err != nil && !errors.Is(err, ErrDisagreement) {
		return fmt.Errorf("%w\nNo node was moved, because the releases may disagree. Run 'snownet restart --all --to-release %s --force' if that one is correct", err, release)
	}
	return err
}
