package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// releaseID identifies a binary. A name alone does not, because it can be removed and added again.
type releaseID struct {
	Name   string     `json:"name"`
	SHA256 chain.Hash `json:"sha256"`
}

// releaseHistory tells a rollback from an upgrade. Its elements are never modified.
type releaseHistory []releaseID

// establishRelease returns the history that ends with release.
func (h releaseHistory) establishRelease(release releaseID) releaseHistory {
	if index := slices.Index(h, release); index >= 0 {
		return h[:index+1]
	}
	return append(slices.Clip(h), release)
}

// isRollback reports whether target is established, and source is not or was established after it.
func (h releaseHistory) isRollback(source, target releaseID) bool {
	index := slices.Index(h, target)
	return index >= 0 && !slices.Contains(h[:index], source)
}

// classifyReleaseChange reports whether moving nodes to the target release is a rollback for each of
// them. It first records the release that a quorum has now, if there is one.
func (n *Network) classifyReleaseChange(ctx context.Context, nodes []NodeStatus, target string) (isRollback bool, err error) {
	if target == "" {
		return false, nil
	}
	_, descriptions, allNodes, err := n.surveyReleases(ctx)
	if err != nil {
		return false, err
	}
	observed, err := n.buildReleaseInventory(ctx, allNodes)
	if err != nil {
		return false, err
	}
	findRelease := func(name string) (releaseID, time.Time) {
		common, _ := host.CheckRelease(descriptions, name)
		return releaseID{name, common.SHA256}, common.AddedAt
	}
	var history releaseHistory
	err = n.updateState(ctx, func(current *state) error {
		first, firstAddedAt := findRelease(current.Settings.FirstRelease)
		common, commonAddedAt := findRelease(findQuorumRelease(observed))
		hasQuorum := common.Name != ""
		// If the first release's name was added after a quorum's release, it may name another binary by now.
		if history = current.EstablishedReleases; len(history) == 0 && (!hasQuorum || firstAddedAt.Before(commonAddedAt)) {
			history = releaseHistory{first}
		}
		if hasQuorum {
			history = history.establishRelease(common)
		}
		if current.EstablishedReleases = history; len(filterByRelease(allNodes, current.RejectedRelease)) == 0 {
			current.RejectedRelease = ""
		}
		return nil
	})
	targetID, _ := findRelease(target)
	isRollback = err == nil
	for name := range buildSet(mapSlice(nodes, func(status NodeStatus) string { return status.Release })) {
		source, _ := findRelease(name)
		isRollback = isRollback && history.isRollback(source, targetID)
	}
	return isRollback, err
}

// newDisagreementError returns the refusal to move more nodes to release, which is no rollback.
func newDisagreementError(current inventory.Inventory, release string) error {
	return fmt.Errorf("%w, and moving more nodes would let release %s decide. Roll back with 'snownet restart --release NEW --to-release PREVIOUS', "+
		"or run 'snownet restart --all --to-release %[2]s --force' if it is the correct one%s", ErrDisagreement, release, describeOutliers(current.Filter(hasDisagreement)))
}

func hasDisagreement(status NodeStatus) bool {
	return status.Detail != nil && status.Detail.Disagreement != nil
}
