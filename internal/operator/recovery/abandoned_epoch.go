package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/lineage"
)

// maxEmptyEpochs bounds the consecutive first blocks of epochs below which demoteAbandonedEpoch finds the base block.
const maxEmptyEpochs = 16

// demoteAbandonedEpoch marks the disks of the latest epoch as forked if none has accepted or locked a block after that
// epoch's first, and a member of its roster has continued the earlier chain instead. Release 2 does that after an
// interrupted recovery, because it ignores the announcement. Clients have then been answered only from the earlier chain.
//
// The member's chain must contain the base block, which is the latest chain's last block that starts no epoch.
// Otherwise the demotion would drop accepted transfers, and checkMembersAreBackups decides.
func demoteAbandonedEpoch(ctx context.Context, disks Disks, nodes, drained []Node, destroyedNames []string) error {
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
	encodings, err := disks.ListRecentBlocks(ctx, latest.Name, min(latest.Height-min(latest.Height, maxEmptyEpochs), findRecentHeight(all, latest)))
	if err != nil {
		return fmt.Errorf("read the chain of %s: %w", latest.Name, err)
	}
	var recent Plan
	if recent.blocks, err = chain.DecodeBlocks(encodings); err != nil || len(recent.blocks) == 0 {
		return err
	}
	recent.classifyNodes(earlier, latest)
	head, base := recent.blocks[len(recent.blocks)-1], findBaseBlock(recent.blocks)
	earlier = slices.DeleteFunc(earlier, func(node Node) bool {
		return !slices.Contains(recent.Forked, node.Name) || !slices.ContainsFunc(head.Changes, func(change chain.RosterChange) bool {
			return isSurvival(change) && (change.Validator.ID == node.Key || change.Validator.Name == node.Name)
		})
	})
	var starts lineage.Starts
	for _, node := range all {
		starts = starts.Merge(node.Starts)
	}
	index := slices.IndexFunc(earlier, func(node Node) bool {
		if base == nil {
			return false
		}
		// The blocks above RequestHeight were only locked or voted for, so a resumed chain may differ there.
		acceptedHeight := min(base.Height, head.Changes[slices.IndexFunc(head.Changes, isSurvival)].RequestHeight)
		return node.Height > acceptedHeight && starts.ClassifyBlock(node.Epoch, base.Epoch, acceptedHeight) == lineage.Kept
	})
	if index < 0 {
		members := slices.DeleteFunc(earlier, func(node Node) bool { return slices.Contains(destroyedNames, node.Name) })
		return checkMembersAreBackups(ctx, disks, all, members, head, base)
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

func isSurvival(change chain.RosterChange) bool { return change.Kind == chain.Survive }

// findBaseBlock returns the last of blocks that starts no epoch, a zero Block for the genesis, or nil if blocks begins above it.
func findBaseBlock(blocks []*chain.Block) *chain.Block {
	for _, block := range slices.Backward(blocks) {
		if !slices.ContainsFunc(block.Changes, isSurvival) {
			return block
		}
	}
	if blocks[0].Height == 1 {
		return &chain.Block{}
	}
	return nil
}

// checkMembersAreBackups refuses to choose between the chain of head and that of members, unless each of their disks predates
// the recovery that wrote head: its key is not in that roster, and its last block is older than base.
func checkMembersAreBackups(ctx context.Context, disks Disks, all, members []Node, head, base *chain.Block) error {
	var resumed []Node
	for _, node := range members {
		encodings, err := disks.ListRecentBlocks(ctx, node.Name, node.Height)
		blocks, decodeErr := chain.DecodeBlocks(encodings)
		if err := errors.Join(err, decodeErr); err != nil {
			return fmt.Errorf("read the chain of %s: %w", node.Name, err)
		}
		hasRosterKey := slices.ContainsFunc(head.Changes, func(change chain.RosterChange) bool { return change.Validator.ID == node.Key })
		if hasRosterKey || base == nil || len(blocks) == 0 || blocks[0].TimeMs >= base.TimeMs {
			resumed = append(resumed, node)
		}
	}
	if len(resumed) == 0 {
		return nil
	}
	longest := slices.MaxFunc(resumed, compareChains)
	var laterNames, resumedNames []string
	for _, node := range all {
		if node.Epoch > longest.Epoch {
			laterNames = append(laterNames, node.Name)
		}
	}
	for _, node := range resumed {
		resumedNames = append(resumedNames, node.Name)
	}
	return fmt.Errorf("two chains may each hold accepted transfers that the other lacks: epoch %d up to height %d on %s, and epoch %d up to height %d on %s. "+
		"To keep the first, name the nodes of the second with --destroyed. To keep the second, move the data directories of the first away. "+
		"No epoch was started, and the nodes stay stopped",
		head.Epoch, head.Height, inventory.FormatNames(laterNames), longest.Epoch, longest.Height, inventory.FormatNames(resumedNames))
}
