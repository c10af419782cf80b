package cluster

import (
	"cmp"
	"context"
	"errors"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// checkReleaseProposals applies a rollout's checks of proposals to another command that puts nodes on
// release. One that a quorum has is the network's, and passes.
func checkReleaseProposals(ctx context.Context, network *apply.Executor, current inventory.Inventory, release string) error {
	if plan.FindQuorumRelease(current) == release || len(plan.FilterByRelease(current.Filter(inventory.NodeStatus.IsPresent), release)) == 0 {
		return nil
	}
	r := &rollout{Rollout: plan.Rollout{RestartOptions: plan.RestartOptions{Release: release}}, network: network}
	return cmp.Or(r.recordRejection(ctx, r.CheckProposals(current)), r.checkEarlierRejection())
}

// chooseDefaultRelease returns the voters' most common release that passes checkReleaseProposals. It fails if
// requested, which may be empty, does not pass.
func chooseDefaultRelease(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus, requested, fallback string) (string, error) {
	current, err := buildReleaseInventory(ctx, network, statuses)
	if err != nil {
		return "", err
	}
	// The hosts may lack the release of a node that was started by hand.
	counted := current.Filter(func(status inventory.NodeStatus) bool { return status.IsVoter() && !status.Unmanaged })
	if len(counted) == 0 {
		counted = statuses
	}
	mostCommon := plan.FindMostCommonRelease(counted, fallback)
	release := cmp.Or(requested, mostCommon)
	if plan.FindQuorumRelease(current) == release {
		return mostCommon, nil
	}
	// A faulty release may in turn reject the blocks of the established one.
	if isRollback, err := classifyReleaseChange(ctx, network, statuses, release); isRollback || err != nil {
		return mostCommon, err
	}
	err = checkReleaseProposals(ctx, network, current, release)
	if requested == "" && errors.Is(err, plan.ErrInvalidProposal) {
		return plan.FindMostCommonRelease(collections.Filter(counted, func(status inventory.NodeStatus) bool { return status.Release != mostCommon }), fallback), nil
	}
	return mostCommon, err
}

// recordRejection stores the rollout's release if err matches ErrInvalidProposal, because the nodes forget a demotion after a minute.
func (r *rollout) recordRejection(ctx context.Context, err error) error {
	if !errors.Is(err, plan.ErrInvalidProposal) {
		return err
	}
	return errors.Join(err, r.network.UpdateState(ctx, func(current *spec.State) error {
		current.RejectedRelease = r.Release
		return nil
	}))
}

// checkEarlierRejection fails if recordRejection has stored the rollout's release.
func (r *rollout) checkEarlierRejection() error {
	current, err := r.network.ReadState()
	if err == nil && r.Release != "" && r.Release == current.RejectedRelease && !r.Force && !r.IsRollback {
		return plan.NewInvalidProposalError(r.Release, "an earlier rollout found that, and its nodes have not been rolled back")
	}
	return err
}
