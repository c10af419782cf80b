package recovery

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// demoteAbandonedEpoch marks the disks of the latest epoch as forked if none has accepted or locked a block after that
// epoch's first, and a member of its roster has continued the earlier chain instead. Release 2 does that after an
// interrupted recovery, because it ignores the announcement. Clients have then been answered only from the earlier chain.
func demoteAbandonedEpoch(ctx context.Context, disks Disks, nodes, drained []Node) error {
	all := slices.Concat(nodes, drained)
	if len(nodes) == 0 {
		return nil
	}
	latest := slices.MaxFunc(all, compareChains)
	earlier := slices.DeleteFunc(slices.Clone(all), func(node Node) bool {
		return node.Epoch == latest.Epoch || node.isEmpty() || node.isForkedInEpoch()
	})
	if len(earlier) == 0 || slices.ContainsFunc(all, func(node Node) bool {
		return node.Epoch == latest.Epoch && (len(node.Locks) > 0 || node.getStoredHeight() > latest.Height)
	}) {
		return nil
	}
	encodings, err := disks.ListRecentBlocks(ctx, latest.Name, min(latest.Height, findRecentHeight(all, latest)))
	if err != nil {
		return fmt.Errorf("read the chain of %s: %w", latest.Name, err)
	}
	var recent Plan
	if recent.blocks, err = chain.DecodeBlocks(encodings); err != nil || len(recent.blocks) == 0 {
		return err
	}
	recent.classifyNodes(earlier, latest)
	index := slices.IndexFunc(earlier, func(node Node) bool {
		return slices.Contains(recent.Forked, node.Name) && slices.ContainsFunc(recent.blocks[len(recent.blocks)-1].Changes, func(change chain.RosterChange) bool {
			return change.Kind == chain.Survive && (change.Validator.ID == node.Key || change.Validator.Name == node.Name)
		})
	})
	if index < 0 {
		return nil
	}
	for _, group := range [][]Node{nodes, drained} {
		for position := range group {
			if node := &group[position]; node.Epoch == latest.Epoch {
				node.ReservedEpoch, node.Epoch, node.VerdictEpoch = max(node.ReservedEpoch, node.Epoch), earlier[index].Epoch, new(earlier[index].Epoch)
			}
		}
	}
	return nil
}
