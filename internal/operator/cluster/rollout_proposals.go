package cluster

import (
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
	witnesses := current.Filter(func(status NodeStatus) bool { return status.Release != r.Release && status.IsCastingVotes() })
	for _, witness := range witnesses {
		for _, demotion := range witness.Detail.Demotions {
			if hasProposed[demotion.Name] && demotion.Fault == string(peers.Invalid) && demotion.Height > r.movedAtHeights[demotion.Name] {
				return newInvalidProposalError(r.Release, fmt.Sprintf("%s reports that %s %s at height %d", witness.Name, demotion.Name, demotion.Fault, demotion.Height))
			}
		}
	}
	return nil
}

func newInvalidProposalError(release, evidence string) error {
	return fmt.Errorf("%w: %s. Roll back with 'snownet restart --release %s --to-release PREVIOUS', or pass --force if that release is the correct one", ErrInvalidProposal, evidence, release)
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
