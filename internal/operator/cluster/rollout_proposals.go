package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/protocol/peers"
)

// ErrInvalidProposal is the cause of the error for a rollout whose release accepts what another rejects. Such a
// release reproduces every accepted block, so it neither diverges nor stalls before it has a quorum.
var ErrInvalidProposal = errors.New("the rollout stopped, because other nodes reject what its release proposes")

// checkProposals fails if a node on another release has demoted one on the rollout's release for an invalid block.
func (r *rollout) checkProposals(current inventory.Inventory) error {
	// A demotion outlasts a restart, so it may be for a block of the node's previous release.
	hasProposed := buildSet(inventory.ListNames(current.Filter(func(status NodeStatus) bool {
		return status.Release == r.Release && status.Detail != nil && status.Detail.Counters["proposed_blocks"] > 0
	})))
	startTimes := map[string]int64{}
	for _, status := range filterByRelease(current.Filter(NodeStatus.IsPresent), r.Release) {
		if status.ReleaseStartedAtUnixMs != 0 {
			startTimes[status.Name] = status.ReleaseStartedAtUnixMs
		} else if status.Detail != nil {
			startTimes[status.Name] = status.Detail.StartedAtUnixMs
		}
	}
	witnesses := current.Filter(func(status NodeStatus) bool { return status.Release != r.Release && status.IsCastingVotes() })
	for _, witness := range witnesses {
		for _, demotion := range witness.Detail.Demotions {
			if hasProposed[demotion.Name] && demotion.Fault == string(peers.Invalid) && demotion.Height > r.movedAtHeights[demotion.Name] {
				return newInvalidProposalError(r.Release, fmt.Sprintf("%s reports that %s %s at height %d", witness.Name, demotion.Name, demotion.Fault, demotion.Height))
			}
		}
		for _, proposal := range witness.Detail.InvalidProposals {
			// Both times are from the proposer's clock.
			if startedAt, isOnRelease := startTimes[proposal.Proposer]; isOnRelease && proposal.TimeUnixMs >= startedAt {
				return newInvalidProposalError(r.Release, fmt.Sprintf("%s reports that %s %s at height %d", witness.Name, proposal.Proposer, peers.Invalid, proposal.Height))
			}
		}
	}
	return nil
}

// checkReleaseProposals applies a rollout's checks of proposals to another command that puts nodes on
// release. One that a quorum has is the network's, and passes.
func (n *Network) checkReleaseProposals(ctx context.Context, current inventory.Inventory, release string) error {
	if findQuorumRelease(current) == release || len(filterByRelease(current.Filter(NodeStatus.IsPresent), release)) == 0 {
		return nil
	}
	r := &rollout{RestartOptions: RestartOptions{Release: release}, network: n}
	return cmp.Or(r.recordRejection(ctx, r.checkProposals(current)), r.checkEarlierRejection())
}

// chooseDefaultRelease returns the voters' most common release that passes checkReleaseProposals. It fails if
// requested, which may be empty, does not pass.
func (n *Network) chooseDefaultRelease(ctx context.Context, statuses []NodeStatus, requested, fallback string) (string, error) {
	current, err := n.buildReleaseInventory(ctx, statuses)
	if err != nil {
		return "", err
	}
	// The hosts may lack the release of a node that was started by hand.
	counted := current.Filter(func(status NodeStatus) bool { return status.IsVoter() && !status.Unmanaged })
	if len(counted) == 0 {
		counted = statuses
	}
	mostCommon := findMostCommonRelease(counted, fallback)
	release := cmp.Or(requested, mostCommon)
	if findQuorumRelease(current) == release {
		return mostCommon, nil
	}
	// A faulty release may in turn reject the blocks of the established one.
	if isRollback, err := n.classifyReleaseChange(ctx, statuses, release); isRollback || err != nil {
		return mostCommon, err
	}
	err = n.checkReleaseProposals(ctx, current, release)
	if requested == "" && errors.Is(err, ErrInvalidProposal) {
		return findMostCommonRelease(filterSlice(counted, func(status NodeStatus) bool { return status.Release != mostCommon }), fallback), nil
	}
	return mostCommon, err
}

func newInvalidProposalError(release, evidence string) error {
	return fmt.Errorf("%w: %s. Roll back with 'snownet restart --release %s --to-release PREVIOUS', or run 'snownet restart --all --to-release %[3]s --force' if that release is the correct one", ErrInvalidProposal, evidence, release)
}

// recordRejection stores the rollout's release if err matches ErrInvalidProposal, because the nodes forget a demotion after a minute.
func (r *rollout) recordRejection(ctx context.Context, err error) error {
	if !errors.Is(err, ErrInvalidProposal) {
		return err
	}
	return errors.Join(err, r.network.updateState(ctx, func(current *state) error {
		current.RejectedRelease = r.Release
		return nil
	}))
}

// checkEarlierRejection fails if recordRejection has stored the rollout's release.
func (r *rollout) checkEarlierRejection() error {
	current, err := r.network.readState()
	if err == nil && r.Release != "" && r.Release == current.RejectedRelease && !r.Force && !r.isRollback {
		return newInvalidProposalError(r.Release, "an earlier rollout found that, and its nodes have not been rolled back")
	}
	return err
}
