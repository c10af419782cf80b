package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/storage/history"
)

const (
	// verificationTimeout bounds one read of an archive node's whole history.
	verificationTimeout = 2 * time.Hour
	hostProbeInterval   = time.Second
	// An archive node gets maxRepairAttempts times defaultRepairInterval to fetch its damaged blocks again.
	maxRepairAttempts     = 5
	defaultRepairInterval = 2 * time.Second
)

// errDamagedCopy does not match inventory.ErrHistory, after which a rollout would repeat the verification without end.
var errDamagedCopy = errors.New("refused, because the other archive nodes have no verified copy")

// VerifyHistoryTask returns the heights that are damaged or absent in the named node's history. The last range has no upper bound.
var VerifyHistoryTask = host.Task[string, inventory.Heights]{
	Name: "verify-history",
	Run: func(ctx context.Context, local *host.Local, name string) (inventory.Heights, error) {
		dataDirectory, err := local.GetDataDirectory(name)
		if err != nil {
			return nil, err
		}
		ranges, err := history.ListIntactRanges(ctx, dataDirectory)
		if err != nil {
			return nil, err
		}
		intact := inventory.FromIntervals(ranges)
		return inventory.AllHeights().Subtract(intact), nil
	},
}

// excludeUnwrittenHeights returns gaps, a result of VerifyHistoryTask, without the heights above both the highest
// intact block and the HistoryRanges of status, which must precede the read. A node lists a height there only
// after it has written the block, which does not hold for AcceptedHeight.
func excludeUnwrittenHeights(gaps inventory.Heights, status NodeStatus) inventory.Heights {
	written := inventory.AllHeights().Subtract(gaps)
	if status.Detail != nil {
		written = append(written, status.Detail.HistoryRanges...)
	}
	unwritten := inventory.AllHeights()
	for _, heights := range written {
		unwritten[0].First = max(unwritten[0].First, heights.Last+1)
	}
	return gaps.Subtract(unwritten)
}

// historyGaps maps node names to their results of excludeUnwrittenHeights. It is nil if no verification was needed.
type historyGaps map[string]inventory.Heights

// listDamagedHeights returns the heights that the node reports, but is not known to store intact. For an
// archive node that was not verified, that is all of them.
func (g historyGaps) listDamagedHeights(status NodeStatus) inventory.Heights {
	held := status.ListHeldHeights()
	if _, isVerified := g[status.Name]; g != nil && !isVerified && status.Detail != nil && status.Detail.Archive {
		return held
	}
	return held.Intersect(g[status.Name])
}

// excludeDamagedHeights returns a copy of current in which no node reports a height of its gaps.
func (g historyGaps) excludeDamagedHeights(current inventory.Inventory) inventory.Inventory {
	current.Nodes = mapSlice(current.Nodes, func(status NodeStatus) NodeStatus {
		if damaged := g.listDamagedHeights(status); len(damaged) > 0 {
			detail := *status.Detail
			// HistoryFromHeight applies if no range remains.
			detail.HistoryRanges, detail.HistoryFromHeight = status.ListHeldHeights().Subtract(damaged), status.AcceptedHeight+1
			status.Detail = &detail
		}
		return status
	})
	return current
}

// checkCopiesAreIntact fails with errDamagedCopy if a named node may have the only intact copy of a block.
func (g historyGaps) checkCopiesAreIntact(current inventory.Inventory, names []string) error {
	if name, heights := g.excludeDamagedHeights(current).FindSoleHeights(names); len(heights) > 0 {
		return fmt.Errorf("%w of heights %s of %s. Repair their disks, start their agents, or run 'snownet add --archive'", errDamagedCopy, heights, name)
	}
	return nil
}

// verifyRemainingArchives returns the historyGaps of the other archive nodes if isDeleted holds for an archive node
// with data, and otherwise nil. A node reports a damaged block until it reads it, which its scrubber may do only
// after the deletion. So this requests such blocks from it, and waits for the repair.
func (n *Network) verifyRemainingArchives(ctx context.Context, current inventory.Inventory, isDeleted func(NodeStatus) bool) (historyGaps, error) {
	if !slices.ContainsFunc(current.Nodes, func(status NodeStatus) bool { return isDeleted(status) && status.Archive && !status.DataLost }) {
		return nil, nil
	}
	gaps := historyGaps{}
	for _, status := range current.Filter(isDeleted) {
		gaps[status.Name] = nil // Every block that it reports needs a copy.
	}
	unverified := current.Filter(func(status NodeStatus) bool {
		return status.Archive && status.State == inventory.Active && !isDeleted(status) && !isUncontrolled(status)
	})
	for attempt := 0; len(unverified) > 0; attempt++ {
		err := n.readHistoryGaps(ctx, unverified, gaps)
		if err != nil || attempt == maxRepairAttempts {
			return gaps, err
		}
		// The statuses precede the read, so the blocks that a node has backfilled since then do not count as damaged.
		unverified = filterSlice(unverified, func(status NodeStatus) bool { return len(gaps.listDamagedHeights(status)) > 0 })
		for _, status := range unverified {
			n.requestRepair(ctx, status, gaps.listDamagedHeights(status))
		}
		if len(unverified) > 0 && !clock.Sleep(ctx, n.repairInterval) {
			return nil, context.Cause(ctx)
		}
	}
	return gaps, nil
}

// readHistoryGaps runs VerifyHistoryTask for each of archives, and stores the results in gaps.
// An unreadable history counts as empty.
func (n *Network) readHistoryGaps(ctx context.Context, archives []NodeStatus, gaps historyGaps) error {
	n.ReportProgress("verifying the history of %s", inventory.FormatNames(inventory.ListNames(archives)))
	readCtx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	results, failures := make([]inventory.Heights, len(archives)), make([]error, len(archives))
	var reads sync.WaitGroup
	for index, status := range archives {
		reads.Go(func() {
			target, err := n.ConnectHost(status.Host)
			if err == nil {
				results[index], err = verifyHistoryOnHost(readCtx, target, status.Name)
			}
			results[index], failures[index] = excludeUnwrittenHeights(results[index], status), err
		})
	}
	if reads.Wait(); ctx.Err() != nil {
		return fmt.Errorf("%w while verifying the archived history", context.Cause(ctx))
	}
	for index, status := range archives {
		if err := failures[index]; err != nil {
			n.ReportProgress("the history of %s cannot be verified: %v", status.Name, err)
			results[index] = inventory.AllHeights()
		}
		gaps[status.Name] = results[index]
	}
	return nil
}

// verifyHistoryOnHost runs VerifyHistoryTask, and cancels it if target answers no other call for hostLossTimeout.
// A paused agent keeps its connections open, so the task alone would block until verificationTimeout.
func verifyHistoryOnHost(ctx context.Context, target host.Host, name string) (inventory.Heights, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel(nil)
	probes.Go(func() {
		timer := time.AfterFunc(hostLossTimeout, func() { cancel(fmt.Errorf("its host has not answered for %s", hostLossTimeout)) })
		defer timer.Stop()
		for clock.Sleep(ctx, hostProbeInterval) {
			if _, err := target.Describe(ctx); err == nil {
				timer.Reset(hostLossTimeout)
			}
		}
	})
	return VerifyHistoryTask.Call(ctx, target, name)
}

// requestRepair makes the node read the first block of each range of damaged. It then salvages that segment and backfills.
func (n *Network) requestRepair(ctx context.Context, status NodeStatus, damaged inventory.Heights) {
	n.ReportProgress("waiting for an intact copy of heights %s on %s", damaged, status.Name)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for _, heights := range damaged {
		_, _ = n.newNodeClient(status.APIURL).GetBlock(ctx, heights.First) // The next verification checks the result.
	}
}

// waitForIntactCopies is waitForCopies, and lets the remaining archive nodes repair their blocks while the
// leavers still serve them. Damage that remains is no error, because a drain deletes nothing.
func (n *Network) waitForIntactCopies(ctx context.Context, names []string) ([]NodeStatus, error) {
	leavers, err := n.waitForCopies(ctx, names, false)
	if err != nil || !slices.ContainsFunc(leavers, func(status NodeStatus) bool { return status.Archive && status.Detail != nil }) {
		return leavers, err
	}
	current, err := n.GetInventory(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := n.verifyRemainingArchives(ctx, current, func(status NodeStatus) bool { return slices.Contains(names, status.Name) }); err != nil {
		return nil, err
	}
	return n.waitForCopies(ctx, names, true)
}
