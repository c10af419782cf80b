package observe

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// verificationTimeout bounds one read of an archive node's whole history.
	verificationTimeout = 2 * time.Hour
	hostProbeInterval   = time.Second
	// An archive node gets maxRepairAttempts times defaultRepairInterval to fetch its damaged blocks again.
	maxRepairAttempts     = 5
	defaultRepairInterval = 2 * time.Second
)

// VerifyHistoryTask returns the heights that are damaged or absent in the named node's history. The last range has no upper bound.
var VerifyHistoryTask = host.Task[string, inventory.Heights]{
	Name: "verify-history",
	Run: func(ctx context.Context, local *host.Local, name string) (inventory.Heights, error) {
		disk, err := local.InspectDisk(name)
		if err != nil {
			return nil, err
		}
		ranges, err := disk.ListIntactRanges(ctx)
		if err != nil {
			return nil, err
		}
		intact := inventory.FromIntervals(ranges)
		return inventory.AllHeights().Subtract(intact), nil
	},
}

// VerifyRemainingArchives returns the HistoryGaps of the other archive nodes if isDeleted holds for an archive node
// with data, and otherwise nil. A node reports a damaged block until it reads it, which its scrubber may do only
// after the deletion. So this requests such blocks from it, and waits for the repair.
func (o *Observer) VerifyRemainingArchives(ctx context.Context, current inventory.Inventory, isDeleted func(inventory.NodeStatus) bool) (plan.HistoryGaps, error) {
	if !slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool { return isDeleted(status) && status.Archive && !status.DataLost }) {
		return nil, nil
	}
	gaps := plan.HistoryGaps{}
	for _, status := range current.Filter(isDeleted) {
		gaps[status.Name] = nil // Every block that it reports needs a copy.
	}
	unverified := current.Filter(func(status inventory.NodeStatus) bool {
		return status.Archive && status.State == inventory.Active && !isDeleted(status) && !plan.IsUncontrolled(status)
	})
	for attempt := 0; len(unverified) > 0; attempt++ {
		err := o.readHistoryGaps(ctx, unverified, gaps)
		if err != nil || attempt == maxRepairAttempts {
			return gaps, err
		}
		// The statuses precede the read, so the blocks that a node has backfilled since then do not count as damaged.
		unverified = collections.Filter(unverified, func(status inventory.NodeStatus) bool { return len(gaps.ListDamagedHeights(status)) > 0 })
		for _, status := range unverified {
			o.requestRepair(ctx, status, gaps.ListDamagedHeights(status))
		}
		if len(unverified) > 0 && !clock.Sleep(ctx, o.RepairInterval) {
			return nil, context.Cause(ctx)
		}
	}
	return gaps, nil
}

// readHistoryGaps runs VerifyHistoryTask for each of archives, and stores the results in gaps.
// An unreadable history counts as empty.
func (o *Observer) readHistoryGaps(ctx context.Context, archives []inventory.NodeStatus, gaps plan.HistoryGaps) error {
	o.ReportProgress("verifying the history of %s", inventory.FormatNames(inventory.ListNames(archives)))
	readCtx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	results, failures := make([]inventory.Heights, len(archives)), make([]error, len(archives))
	var reads sync.WaitGroup
	for index, status := range archives {
		reads.Go(func() {
			target, err := o.ConnectHost(status.Host)
			if err == nil {
				results[index], err = VerifyHistoryOnHost(readCtx, target, status.Name)
			}
			results[index], failures[index] = plan.ExcludeUnwrittenHeights(results[index], status), err
		})
	}
	if reads.Wait(); ctx.Err() != nil {
		return fmt.Errorf("%w while verifying the archived history", context.Cause(ctx))
	}
	for index, status := range archives {
		if err := failures[index]; err != nil {
			o.ReportProgress("the history of %s cannot be verified: %v", status.Name, err)
			results[index] = inventory.AllHeights()
		}
		gaps[status.Name] = results[index]
	}
	return nil
}

// VerifyHistoryOnHost runs VerifyHistoryTask with CallLongTask.
func VerifyHistoryOnHost(ctx context.Context, target host.Host, name string) (inventory.Heights, error) {
	return CallLongTask(ctx, target, VerifyHistoryTask, name)
}

// CallLongTask runs task, and cancels it if target answers no other call for HostLossTimeout.
// A paused agent keeps its connections open, so the task alone would block until ctx ends.
func CallLongTask[Request, Response any](ctx context.Context, target host.Host, task host.Task[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel(nil)
	probes.Go(func() {
		timer := time.AfterFunc(HostLossTimeout, func() { cancel(fmt.Errorf("its host has not answered for %s", HostLossTimeout)) })
		defer timer.Stop()
		for clock.Sleep(ctx, hostProbeInterval) {
			if _, err := target.Describe(ctx); err == nil {
				timer.Reset(HostLossTimeout)
			}
		}
	})
	return task.Call(ctx, target, request)
}

// requestRepair makes the node read the first block of each range of damaged. It then salvages that segment and backfills.
func (o *Observer) requestRepair(ctx context.Context, status inventory.NodeStatus, damaged inventory.Heights) {
	o.ReportProgress("waiting for an intact copy of heights %s on %s", damaged, status.Name)
	ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
	defer cancel()
	for _, heights := range damaged {
		_, _ = o.NewNodeClient(status.APIURL).GetBlock(ctx, heights.First) // The next verification checks the result.
	}
}
