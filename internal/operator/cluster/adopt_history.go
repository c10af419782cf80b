package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
)

// AdoptHistory makes the chain record the IDs of the blocks at heights that the named node stores. It returns once the
// chain has them and the node serves them, and fails if it makes no progress for archiveChangeTimeout. An archive node
// stands in for a drained one.
func AdoptHistory(ctx context.Context, network *apply.Executor, name string, heights client.HeightRange) error {
	requested := inventory.Heights{heights}
	name, err := copyDrainedHistory(ctx, network, name, requested)
	if err != nil {
		return err
	}
	var previous inventory.Heights
	for progressAt := time.Now(); ; {
		current, err := network.GetInventory(ctx)
		if err != nil {
			return err
		}
		if current.Nodes = current.Filter(func(status inventory.NodeStatus) bool { return status.Name == name && status.IsServing() }); len(current.Nodes) == 0 {
			return fmt.Errorf("no serving or drained node is called %s", name)
		}
		// A node serves the blocks that it proved before it lost a later one, but its peers and a backup need the record.
		withheld := requested.Intersect(inventory.NewHeights(slices.Concat(current.Nodes[0].Detail.WithheldRanges, current.Nodes[0].Detail.UnrecordedRanges)))
		switch {
		case len(withheld) == 0 && slices.Equal(requested.Subtract(current.Nodes[0].ListHeldHeights()), requested):
			return fmt.Errorf("%s stores no block at heights %s", name, requested)
		case len(withheld) == 0:
			return nil
		case !slices.Equal(withheld, previous):
			previous, progressAt = withheld, time.Now()
		case time.Since(progressAt) > archiveChangeTimeout:
			return fmt.Errorf("%s still has no proof of heights %s: only blocks whose span has no hash on the chain can be adopted; start a node that has their ID lists. If none is left, run 'snownet discard --force %[2]s'", name, withheld)
		}
		err = submitArchiveChanges(ctx, network, current, []client.ArchiveChange{{Kind: client.AdoptHistory, Heights: heights}})
		if client.HasCode(err, client.CodeForbidden) || !clock.Sleep(ctx, archiveChangeInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// copyDrainedHistory returns the node that is to adopt the blocks of the named one. If that has drained, it copies
// those of requested that no node serves to an archive node, which withholds them for lack of a proof.
func copyDrainedHistory(ctx context.Context, network *apply.Executor, name string, requested inventory.Heights) (holderName string, err error) {
	current, err := network.GetInventory(ctx)
	drained := current.Filter(func(status inventory.NodeStatus) bool { return status.Name == name && plan.IsDrainedWithData(status) })
	if err != nil || len(drained) == 0 {
		return name, err
	}
	archives := current.Filter(func(status inventory.NodeStatus) bool {
		return status.Archive && status.IsServing() && !plan.IsUncontrolled(status)
	})
	if len(archives) == 0 {
		return "", fmt.Errorf("%s has drained, and no archive node serves that could take its blocks: run 'snownet up' or 'snownet add --archive'", name)
	}
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return "", err
	}
	defer endCommand()
	archive := archives[0]
	unserved := inventory.NewHeights(slices.Concat(current.ListMissingHeights(), current.GetArchiveSet().Discarded))
	missing := requested.Intersect(unserved).Subtract(archive.ListHeldHeights()).Subtract(archive.Detail.WithheldRanges)
	anchors, err := listUnprovenAnchors(ctx, network, drained[0].Node, missing)
	if err != nil || len(anchors) == 0 {
		return archive.Name, err
	}
	return archive.Name, fillArchive(ctx, network, newNodeCopy(drained[0].Node), archive.Node, nil, anchors)
}

// listUnprovenAnchors returns the highest block of each range that the stopped node source stores within missing.
func listUnprovenAnchors(ctx context.Context, network *apply.Executor, source inventory.Node, missing inventory.Heights) (anchors []anchor, err error) {
	sourceHost, err := network.ConnectHost(source.Host)
	if err != nil {
		return nil, err
	}
	for _, heights := range missing {
		if _, err := findHighestBlock(ctx, sourceHost, source.Name, interval.Range(heights)); err != nil { // The log may close a gap.
			return nil, err
		}
	}
	gaps, err := FillGapTask.Call(ctx, sourceHost, gapRequest[[]byte]{Name: source.Name}) // Without blocks, it only lists the gaps.
	if err != nil {
		return nil, err
	}
	for _, heights := range missing.Subtract(inventory.FromIntervals(gaps)) {
		if head, err := readIntactHead(ctx, sourceHost, source.Name, heights.Last); err != nil {
			return nil, err
		} else if head.Height >= heights.First {
			anchors = append(anchors, anchor{StoredHead: head})
		}
	}
	return anchors, nil
}
