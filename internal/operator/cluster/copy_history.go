package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// gapRequest names a stopped node, and holds the argument of the store.History method that its task calls.
type gapRequest[Argument any] struct {
	Name     string   `json:"name"`
	Argument Argument `json:"argument"`
}

// The tasks of CopyHistory.
var (
	ReadGapTask = newGapTask("read-gap", (*history.History).ReadGapPart)
	FillGapTask = newGapTask("fill-gap", (*history.History).FillGapPart)
)

// FindIntactHeightTask is the fallback of readIntactHead.
var FindIntactHeightTask = newGapTask("find-intact-height", (*history.History).FindIntactHeight)

// findHighestBlock returns the highest block that a stopped node holds within heights, or the zero StoredHead. It first
// adds those of the node's log to its history, from which the copy reads. If that fails for some, the others still count.
func findHighestBlock(ctx context.Context, target host.Host, name string, heights interval.Range) (observe.StoredHead, error) {
	_, replayErr := host.ReplayLogTask.Call(ctx, target, host.ReplayLogRequest{Name: name, Heights: heights})
	head, err := readIntactHead(ctx, target, name, heights.Last)
	if err != nil || head.Height < heights.First {
		return observe.StoredHead{}, cmp.Or(err, replayErr)
	}
	return head, nil
}

// readIntactHead is ReadHistoryHeadTask. If that fails, it opens the stopped node's store, which salvages the blocks beside damaged ones.
func readIntactHead(ctx context.Context, target host.Host, name string, maxHeight uint64) (observe.StoredHead, error) {
	head, err := observe.ReadHistoryHeadTask.Call(ctx, target, observe.HeaderRequest{Name: name, Height: maxHeight})
	if err == nil {
		return head, nil
	}
	height, err := FindIntactHeightTask.Call(ctx, target, gapRequest[uint64]{name, maxHeight})
	if err != nil {
		return observe.StoredHead{}, err
	}
	return observe.ReadHistoryHeadTask.Call(ctx, target, observe.HeaderRequest{Name: name, Height: height})
}

func newGapTask[Argument, Response any](name string, run func(*history.History, Argument) (Response, error)) host.Task[gapRequest[Argument], Response] {
	return host.Task[gapRequest[Argument], Response]{Name: name, Run: func(ctx context.Context, local *host.Local, request gapRequest[Argument]) (response Response, err error) {
		err = local.RunWhileStopped(ctx, request.Name, func(disk host.StoppedDisk) error {
			return disk.UseStore(func(opened *store.Store) (err error) {
				response, err = run(opened.History, request.Argument)
				return err
			})
		})
		return response, err
	}}
}

// CopyHistory is store.CopyIntoGaps for two stopped nodes.
func CopyHistory(ctx context.Context, sourceHost host.Host, sourceName string, targetHost host.Host, targetName string, minHeight uint64) error {
	return history.CopyIntoGaps(minHeight, func(gap interval.Range) ([]byte, error) {
		return ReadGapTask.Call(ctx, sourceHost, gapRequest[interval.Range]{sourceName, gap})
	}, func(encoded []byte) ([]interval.Range, error) {
		return FillGapTask.Call(ctx, targetHost, gapRequest[[]byte]{targetName, encoded})
	})
}

// archiveBlocksOfCopies gives an archive node the blocks that only one of copies holds. Such a copy
// cannot serve them, because the listed node has its name. hasCopied includes failed attempts.
func archiveBlocksOfCopies(ctx context.Context, network *apply.Executor, copies []observe.NodeCopy) (hasCopied bool, err error) {
	var current inventory.Inventory
	var failures []error
	for _, found := range copies {
		if current.Nodes == nil {
			if current, err = network.GetInventory(ctx); err != nil {
				return hasCopied, err
			}
		}
		missing := current.ListMissingHeights()
		var anchors []anchor
		index := slices.IndexFunc(current.Nodes, func(status inventory.NodeStatus) bool {
			if !status.Archive || !status.IsServing() || plan.IsUncontrolled(status) {
				return false
			}
			anchors = listAnchors(ctx, network, found, status.Node, missing)
			return len(anchors) > 0 || canFillGap(ctx, network, found, status, missing)
		})
		if index < 0 {
			continue
		}
		if err := fillArchive(ctx, network, found, current.Nodes[index].Node, missing, anchors); err != nil {
			failures = append(failures, fmt.Errorf("the copy of %s on host %s holds blocks that no node serves, and the next 'snownet up' copies them: %w", found.Name, found.Address, err))
		}
		current.Nodes, hasCopied = nil, true
	}
	return hasCopied, errors.Join(failures...)
}

// canFillGap reports whether source holds the highest block of a gap of archive that overlaps missing.
func canFillGap(ctx context.Context, network *apply.Executor, source observe.NodeCopy, archive inventory.NodeStatus, missing inventory.Heights) bool {
	ctx, cancel := context.WithTimeout(ctx, observe.ActionTimeout)
	defer cancel()
	sourceHost, sourceErr := network.ConnectHost(source.Address)
	archiveHost, archiveErr := network.ConnectHost(archive.Host)
	firstHeight := uint64(1)
	return sourceErr == nil && archiveErr == nil && slices.ContainsFunc(archive.ListHeldHeights(), func(held client.HeightRange) bool {
		gap := interval.Range{First: firstHeight, Last: held.First - 1}
		isMissing := slices.ContainsFunc(missing, func(heights client.HeightRange) bool {
			return gap.Contains(heights.First) && gap.Contains(heights.Last)
		})
		if firstHeight = held.Last + 1; !isMissing {
			return false
		}
		head, headErr := findHighestBlock(ctx, sourceHost, source.Name, gap)
		child, childErr := observe.ReadHeaderTask.Call(ctx, archiveHost, observe.HeaderRequest{Name: archive.Name, Height: held.First})
		return headErr == nil && childErr == nil && head.ID == child.Parent
	})
}

// fillArchive stops archive if the network can spare it, calls copyMissingBlocks, and starts it again.
func fillArchive(ctx context.Context, network *apply.Executor, source observe.NodeCopy, archive inventory.Node, missing inventory.Heights, anchors []anchor) error {
	sourceHost, sourceErr := network.ConnectHost(source.Address)
	if sourceErr != nil {
		return sourceErr
	}
	// This reads no block, and fails before the stop if source runs or cannot be opened.
	if _, err := ReadGapTask.Call(ctx, sourceHost, gapRequest[interval.Range]{Name: source.Name}); err != nil {
		return err
	}
	names, err := network.ReserveNodes(ctx, reservation.Stop, func(current inventory.Inventory) ([]string, error) {
		names := []string{archive.Name}
		if err := plan.CheckUnreserved(current.Filter(func(status inventory.NodeStatus) bool { return status.Name == archive.Name })); err != nil {
			return nil, err
		}
		return names, current.CanStop(names)
	})
	if err != nil {
		return err
	}
	defer network.ReleaseNodes(ctx, names, reservation.Stop)
	network.ReportProgress("restarting %s, to give it the blocks that only the copy of %s on host %s holds", archive.Name, source.Name, source.Address)
	err = network.RunAnnouncedStop(ctx, names, inventory.Inventory.CanStop, func(ctx context.Context) error {
		defer cleanup.Begin(ctx)()
		_, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Stop, Names: names})
		copyCtx, endWatch := network.WatchForDown(ctx, names)
		defer endWatch()
		if err == nil {
			err = copyMissingBlocks(copyCtx, network, source, archive, missing, anchors)
		}
		if cause := context.Cause(copyCtx); errors.Is(cause, spec.ErrNetworkStopped) {
			return cause
		}
		_, startErr := network.ApplyAction(context.WithoutCancel(ctx), host.ActionRequest{Action: host.Start, Names: names})
		return errors.Join(err, startErr)
	})
	if err != nil {
		return err
	}
	return network.WaitUntilVoting(ctx, names)
}

// copyMissingBlocks calls copyAnchors and CopyHistory for the stopped archive, and again below each block that source lacks.
func copyMissingBlocks(ctx context.Context, network *apply.Executor, source observe.NodeCopy, archive inventory.Node, missing inventory.Heights, anchors []anchor) error {
	sourceHost, sourceErr := network.ConnectHost(source.Address)
	archiveHost, archiveErr := network.ConnectHost(archive.Host)
	if err := errors.Join(sourceErr, archiveErr); err != nil {
		return err
	}
	for {
		if err := copyAnchors(ctx, sourceHost, source.Name, archiveHost, archive.Name, anchors); err != nil {
			return err
		}
		if err := CopyHistory(ctx, sourceHost, source.Name, archiveHost, archive.Name, 1); err != nil {
			return err
		}
		gaps, err := FillGapTask.Call(ctx, archiveHost, gapRequest[[]byte]{Name: archive.Name})
		if err != nil {
			return err
		}
		held := inventory.AllHeights().Subtract(inventory.FromIntervals(gaps))
		nextAnchors := listAnchors(ctx, network, source, archive, missing.Subtract(held))
		if len(nextAnchors) == 0 || slices.EqualFunc(nextAnchors, anchors, func(a, b anchor) bool { return a.ID == b.ID }) {
			return context.Cause(ctx)
		}
		anchors = nextAnchors
	}
}
