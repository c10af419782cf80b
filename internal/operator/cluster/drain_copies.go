package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/collections"
)

// waitForIntactCopies is waitForCopies, and lets the remaining archive nodes repair their blocks while the
// leavers still serve them. Damage that remains is no error, because a drain deletes nothing.
func waitForIntactCopies(ctx context.Context, network *apply.Executor, names []string) ([]inventory.NodeStatus, error) {
	leavers, err := waitForCopies(ctx, network, names, false)
	if err != nil || !slices.ContainsFunc(leavers, func(status inventory.NodeStatus) bool { return status.Archive && status.Detail != nil }) {
		return leavers, err
	}
	current, err := network.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := network.VerifyRemainingArchives(ctx, current, func(status inventory.NodeStatus) bool { return slices.Contains(names, status.Name) }); err != nil {
		return nil, err
	}
	return waitForCopies(ctx, network, names, true)
}

// waitForCopies returns when the nodes that stay hold every block of leavers, and leavers are
// reserved to leave. They are reserved when it is called. A copy can take hours, in which they keep
// voting, so it releases them meanwhile and decides again afterwards. It returns the last statuses
// of those that are present. With isDecisionStale it decides again even if nothing must be copied.
func waitForCopies(ctx context.Context, network *apply.Executor, leavers []string, isDecisionStale bool) (statuses []inventory.NodeStatus, err error) {
	isReserved := true
	err = network.WaitUntilObserved(ctx, "copy the archived history", nil, network.ProgressTimeout, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		statuses = observed.Filter(func(status inventory.NodeStatus) bool {
			return slices.Contains(leavers, status.Name) && status.IsPresent()
		})
		if _, err := promoteSuccessors(ctx, network, observed.Inventory, statuses); err != nil {
			return nil, err
		} else if err := repeatPromotions(ctx, network, observed.Inventory); err != nil {
			return nil, err
		}
		_, err := network.TryReserve(ctx, observed, reservation.Delete, func(current inventory.Inventory) ([]string, error) {
			if err := plan.CheckHandOver(current, leavers); err != nil || isReserved && !isDecisionStale {
				return leavers, err
			}
			return plan.DecideDrain(leavers)(current)
		})
		if !plan.IsPolicyRefusal(err) && !errors.Is(err, plan.ErrReserved) {
			return nil, err
		}
		if isReserved {
			network.ReportProgress("not yet: %v", err)
			if errors.Is(err, inventory.ErrHistory) && observed.MayHaveArchive() && !slices.ContainsFunc(observed.Nodes, func(status inventory.NodeStatus) bool { return status.Archive && status.Detail != nil }) {
				network.ReportProgress("no archive node answers: if no node copies those heights, start one, or run 'snownet add --archive'")
			}
			if failed := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.Health == inventory.HealthStopped }); len(failed) > 0 && errors.Is(err, inventory.ErrHistory) {
				network.ReportProgress("if the disk of %s has failed, give its blocks up: mount an empty disk there, and name the node with 'snownet up --adopt'", inventory.FormatNames(inventory.ListNames(failed)))
			}
			network.ReleaseNodes(ctx, leavers, reservation.Delete)
			isReserved = false
		}
		if len(leavers) > 1 && errors.Is(err, inventory.ErrHistory) && plan.FindFirstLeaver(observed.Inventory, leavers) != "" {
			return nil, errNeedsStages
		}
		if _, err := network.ApplySteps(ctx, plan.DecideHolderStarts(statuses), host.ActionRequest{}); err != nil {
			return nil, fmt.Errorf("start the nodes whose blocks must be copied: %w", err)
		}
		return observed.Filter(func(status inventory.NodeStatus) bool {
			return slices.Contains(leavers, status.Name) || status.State == inventory.Active && (status.Archive || plan.IsBackfilling(status))
		}), nil
	})
	return statuses, err
}
