package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/interval"
)

// listDrainedHolders returns the disks of the drained nodes that hold a block which no other node has,
// as after the loss of their successor's disk. It returns once an archive node is ready for archiveBlocksOfCopies.
func listDrainedHolders(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus) (holders []observe.NodeCopy, err error) {
	isTarget := func(status inventory.NodeStatus) bool {
		// With a long history, an archive node starts later than the others.
		isStarting := status.State == inventory.Active && status.PID != 0 && !plan.HasFailed(status) && status.Reserved == "" && !status.HasNetworkFault()
		return status.Archive && !plan.IsUncontrolled(status) && (status.IsServing() || isStarting)
	}
	// A node that does not answer yet may hold the missing blocks too, but a copy is never wrong.
	missing := inventory.Inventory{Nodes: statuses}.ListMissingHeights()
	if len(missing) == 0 || !slices.ContainsFunc(statuses, isTarget) {
		return nil, nil
	}
	var lastHeight uint64
	for _, status := range statuses {
		if !plan.IsDrainedWithData(status) {
			continue
		}
		if height, err := findHeldGapEnd(ctx, network, status.Node, missing); err != nil {
			network.ReportProgress("the drained node %s may hold blocks that no node serves, but its history cannot be read: %v", status.Name, err)
		} else if height > 0 {
			index := len(holders)
			if status.Archive { // It usually has the blocks of the others too, and each copy costs a restart.
				index = 0
			}
			holders, lastHeight = slices.Insert(holders, index, newNodeCopy(status.Node)), max(lastHeight, height)
		}
	}
	if len(holders) == 0 {
		return nil, nil
	}
	// The block after the gap proves the copied ones, and the joins after a recovery may be what lets the archive node stop.
	return holders, network.WaitUntilObserved(ctx, "backfill up to the blocks of a drained node", nil, network.ProgressTimeout, func(observed observe.Observation) ([]inventory.NodeStatus, error) {
		targets := observed.Filter(isTarget)
		isJoining := slices.ContainsFunc(observed.Nodes, func(status inventory.NodeStatus) bool { return status.Health == client.HealthJoining })
		nextHeight := lastHeight + 1
		for _, heights := range observed.ListMissingHeights() {
			if heights.First <= nextHeight {
				nextHeight = max(nextHeight, heights.Last+1)
			}
		}
		if slices.ContainsFunc(targets, func(status inventory.NodeStatus) bool {
			return status.IsServing() && inventory.NewHeights(slices.Concat(status.ListHeldHeights(), status.Detail.LostRanges)).Contains(nextHeight) &&
				(!isJoining || observed.CanStop([]string{status.Name}) == nil)
		}) {
			return nil, nil
		}
		return targets, nil
	})
}

func newNodeCopy(node inventory.Node) observe.NodeCopy {
	var status host.NodeStatus
	status.Name = node.Name
	return observe.NodeCopy{NodeStatus: status, Address: node.Host}
}

// findHeldGapEnd returns the greatest last height of a range of missing in which the disk of node has a block, or 0.
func findHeldGapEnd(ctx context.Context, network *apply.Executor, node inventory.Node, missing inventory.Heights) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, observe.ActionTimeout)
	defer cancel()
	target, err := network.ConnectHost(node.Host)
	if err != nil {
		return 0, err
	}
	for _, heights := range slices.Backward(missing) {
		head, findErr := findHighestBlock(ctx, target, node.Name, interval.Range(heights))
		if head.Height > 0 {
			return heights.Last, nil
		}
		err = cmp.Or(err, findErr) // Logged blocks that cannot be replayed must not hide a lower range.
	}
	return 0, err
}

// checkNoDrainedNodeHolds fails with inventory.ErrMayBeHeld unless the disk of each drained node is proven to lack all of missing.
func checkNoDrainedNodeHolds(ctx context.Context, network *apply.Executor, current inventory.Inventory, missing inventory.Heights) error {
	for _, status := range current.Filter(func(status inventory.NodeStatus) bool { return status.State == inventory.Drained && !status.DataLost }) {
		if height, err := findHeldGapEnd(ctx, network, status.Node, missing); err != nil {
			return fmt.Errorf("%w: the drained node %s may hold heights %s, but its history cannot be read: %w", inventory.ErrMayBeHeld, status.Name, missing, err)
		} else if height > 0 {
			return fmt.Errorf("%w: the disk of the drained node %s has some of heights %s", inventory.ErrMayBeHeld, status.Name, missing)
		}
	}
	return nil
}
