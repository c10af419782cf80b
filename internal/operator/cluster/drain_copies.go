package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
)

// waitForCopies returns when the nodes that stay hold every block of leavers, and leavers are
// reserved to leave. They are reserved when it is called. A copy can take hours, in which they keep
// voting, so it releases them meanwhile and decides again afterwards. It returns the last statuses
// of those that are present. With isDecisionStale it decides again even if nothing must be copied.
func (n *Network) waitForCopies(ctx context.Context, leavers []string, isDecisionStale bool) (statuses []NodeStatus, err error) {
	isReserved := true
	err = n.waitUntilObserved(ctx, "copy the archived history", nil, n.progressTimeout, func(observed observation) ([]NodeStatus, error) {
		statuses = observed.Filter(func(status NodeStatus) bool { return slices.Contains(leavers, status.Name) && status.IsPresent() })
		if _, err := n.promoteSuccessors(ctx, observed.Inventory, statuses); err != nil {
			return nil, err
		}
		_, err := n.tryReserve(ctx, observed, reservation.Delete, func(current inventory.Inventory) ([]string, error) {
			if err := checkHandOver(current, leavers); err != nil || isReserved && !isDecisionStale {
				return leavers, err
			}
			return decideDrain(leavers)(current)
		})
		if !isPolicyRefusal(err) && !errors.Is(err, errReserved) {
			return nil, err
		}
		if isReserved {
			n.ReportProgress("not yet: %v", err)
			if errors.Is(err, inventory.ErrHistory) && observed.MayHaveArchive() && !slices.ContainsFunc(observed.Nodes, func(status NodeStatus) bool { return status.Archive && status.Detail != nil }) {
				n.ReportProgress("no archive node answers: if no node copies those heights, start one, or run 'snownet add --archive'")
			}
			if failed := filterSlice(statuses, func(status NodeStatus) bool { return status.Health == inventory.HealthStopped }); len(failed) > 0 && errors.Is(err, inventory.ErrHistory) {
				n.ReportProgress("if the disk of %s has failed, give its blocks up: mount an empty disk there, and name the node with 'snownet up --adopt'", inventory.FormatNames(inventory.ListNames(failed)))
			}
			n.releaseNodes(ctx, leavers, reservation.Delete)
			isReserved = false
		}
		if len(leavers) > 1 && errors.Is(err, inventory.ErrHistory) && findFirstLeaver(observed.Inventory, leavers) != "" {
			return nil, errNeedsStages
		}
		// A stopped node neither says which blocks it has nor serves them.
		stopped := filterSlice(statuses, func(status NodeStatus) bool {
			return status.Health == inventory.HealthStopped && status.Reserved == "" && !isUncontrolled(status)
		})
		if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Start, Names: inventory.ListNames(stopped)}); err != nil {
			return nil, fmt.Errorf("start the nodes whose blocks must be copied: %w", err)
		}
		return observed.Filter(func(status NodeStatus) bool {
			return slices.Contains(leavers, status.Name) || status.State == inventory.Active && (status.Archive || isBackfilling(status))
		}), nil
	})
	return statuses, err
}

// checkHandOver is Inventory.CheckHistoryIsCopied. But a network without archive nodes keeps only what
// each node's retention allows, so it waits only for the nodes that are still backfilling.
func checkHandOver(current inventory.Inventory, leavers []string) error {
	if !current.MayHaveArchive() && !slices.ContainsFunc(current.Nodes, isBackfilling) {
		return nil
	}
	return current.CheckHistoryIsCopied(leavers)
}

func isBackfilling(status NodeStatus) bool {
	return status.IsServing() && status.Detail.Sync.Phase != ""
}
