package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// maxComparedHeads bounds the heads that checkChainContinues compares outside the recent blocks. It takes the highest.
const maxComparedHeads = 16

// checkChainContinues fails if one of nodes, in the epoch of longest, has accepted a block that the chain of longest
// evidently lacks. A restore from a backup causes that. Both chains have answered clients, so the operator must choose.
func checkChainContinues(ctx context.Context, disks Disks, nodes []Node, longest Node) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return node.Epoch != longest.Epoch || node.Height == 0 || node.Height > longest.Height || node.BlockID == longest.BlockID || node.VerdictEpoch != nil
	})
	if len(nodes) == 0 {
		return nil
	}
	recent, err := decodeListedBlocks(disks.ListRecentBlocks(ctx, longest.Name, findRecentHeight(nodes, longest)))
	if err != nil {
		return fmt.Errorf("read the chain of %s: %w", longest.Name, err)
	}
	isChecked, comparedCount := map[chain.Hash]bool{}, 0
	for _, block := range recent {
		isChecked[block.Parent] = true
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return compareChains(b, a) })
	for _, node := range nodes {
		if isChecked[node.BlockID] || comparedCount == maxComparedHeads {
			continue
		}
		isChecked[node.BlockID], comparedCount = true, comparedCount+1
		if conflict, err := findChainConflict(ctx, disks, node, longest); err != nil {
			return fmt.Errorf("compare the chains of %s and %s: %w", node.Name, longest.Name, err)
		} else if conflict != "" {
			return fmt.Errorf("%s and %s seem to hold two chains, as after a restore from a backup: %s. To keep that of %[1]s, which ends at height %[4]d, "+
				"move away the data directories of %[2]s and of each node on its chain. To keep that of %[2]s, which ends at height %[5]d, do the reverse",
				node.Name, longest.Name, conflict, node.Height, longest.Height)
		}
	}
	return nil
}

// checkLaterEpochsAreNewer fails if one of nodes may have continued an earlier epoch after a later one began.
// A restore from a backup that precedes a recovery causes that. The head of an old backup predates that recovery, and passes.
func checkLaterEpochsAreNewer(ctx context.Context, disks Disks, nodes []Node) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Height == 0 || node.isForkedInEpoch() })
	slices.SortStableFunc(nodes, func(a, b Node) int { return compareChains(b, a) })
	isChecked, firstBlocks := map[chain.Hash]bool{}, map[uint32]*chain.Block{}
	for _, node := range nodes {
		latest := nodes[0]
		if node.Epoch == latest.Epoch || node.isDestroyed || isChecked[node.BlockID] {
			continue
		}
		isChecked[node.BlockID] = true
		if conflict, err := findEpochConflict(ctx, disks, node, latest, firstBlocks); err != nil {
			return fmt.Errorf("compare the chains of %s and %s: %w", node.Name, latest.Name, err)
		} else if conflict != "" {
			return fmt.Errorf("%s and %s seem to hold two chains, as after a restore from a backup: %s. "+
				"To keep the chain of %[1]s, move away the data directories of %[2]s and of each node on its chain. "+
				"To keep that of %[2]s, do the reverse, or name those nodes with --destroyed", node.Name, latest.Name, conflict)
		}
	}
	return nil
}

// findEpochConflict says why the chain of earlier may have replaced that of later, which is in a later epoch, or returns "".
// If the head of earlier has no time, as under release 1, any conflict of the two chains counts.
// firstBlocks caches the results of findFirstBlockAfterEpoch for later, by epoch.
func findEpochConflict(ctx context.Context, disks Disks, earlier, later Node, firstBlocks map[uint32]*chain.Block) (conflict string, err error) {
	earlierHead, earlierErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, earlier.Name, earlier.Height))
	laterHead, laterErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, later.Name, later.Height))
	if err := errors.Join(earlierErr, laterErr); err != nil || len(earlierHead) == 0 {
		return "", err
	}
	if earlierHead[0].TimeMs == 0 {
		if earlier.Height < later.Height {
			if conflict, err := findChainConflict(ctx, disks, earlier, later); conflict == "" || err != nil {
				return "", err
			}
		}
		return fmt.Sprintf("epoch %d of %s lacks block %d of %s, which is in epoch %d and has no time", later.Epoch, later.Name, earlier.Height, earlier.Name, earlier.Epoch), nil
	}
	if len(laterHead) == 0 {
		return "", nil
	}
	laterBlock := laterHead[0]
	if laterBlock.TimeMs >= earlierHead[0].TimeMs {
		if firstBlocks[earlier.Epoch] == nil {
			if firstBlocks[earlier.Epoch], err = findFirstBlockAfterEpoch(ctx, disks, later, laterBlock, earlier.Epoch); err != nil {
				return "", err
			}
		}
		if laterBlock = firstBlocks[earlier.Epoch]; laterBlock.TimeMs >= earlierHead[0].TimeMs {
			return "", nil
		}
	}
	next, err := decodeListedBlocks(disks.ListBlocks(ctx, later.Name, earlier.Height+1))
	if err != nil || len(next) > 0 && next[0].Parent == earlier.BlockID {
		return "", err
	}
	return fmt.Sprintf("block %d of %s, in epoch %d, is older than block %d of %s, in epoch %d", laterBlock.Height, later.Name, laterBlock.Epoch, earlier.Height, earlier.Name, earlier.Epoch), nil
}

// findFirstBlockAfterEpoch returns the lowest block on the disk of node that has a time and an epoch above epoch. head is the disk's
// highest block, and must have both. The search is binary, so a gap in the history may raise the result.
func findFirstBlockAfterEpoch(ctx context.Context, disks Disks, node Node, head *chain.Block, epoch uint32) (*chain.Block, error) {
	first, minHeight := head, uint64(1)
	if commonHeight := node.Starts.FindCommonHeight(epoch, node.Epoch, head.Height); commonHeight < head.Height {
		minHeight = commonHeight + 1
	}
	for height := minHeight; minHeight < first.Height; height = minHeight + (first.Height-minHeight)/2 {
		blocks, err := decodeListedBlocks(disks.ListBlocks(ctx, node.Name, height))
		switch {
		case err != nil:
			return nil, err
		case len(blocks) > 0 && blocks[0].Epoch > epoch && blocks[0].TimeMs != 0:
			first = blocks[0]
		default:
			minHeight = height + 1
		}
	}
	return first, nil
}

// findChainConflict says why the chain of longer does not contain the head of shorter, or returns "".
// Block IDs decide if longer has the next block. Otherwise the states and the proposers' clocks can only show a conflict.
func findChainConflict(ctx context.Context, disks Disks, shorter, longer Node) (conflict string, err error) {
	next, err := decodeListedBlocks(disks.ListBlocks(ctx, longer.Name, shorter.Height+1))
	switch {
	case err != nil:
		return "", err
	case len(next) > 0 && next[0].Parent == shorter.BlockID:
		return "", nil
	case len(next) > 0 || longer.Height == shorter.Height:
		return fmt.Sprintf("their blocks at height %d differ", shorter.Height), nil
	}
	conflict, err = disks.CompareDisks(ctx, shorter.Name, shorter.Height, longer.Name)
	if conflict != "" || err != nil {
		return conflict, err
	}
	shorterHead, shorterErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, shorter.Name, shorter.Height))
	longerHead, longerErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, longer.Name, longer.Height))
	if len(shorterHead) > 0 && len(longerHead) > 0 && longerHead[0].TimeMs < shorterHead[0].TimeMs {
		conflict = fmt.Sprintf("block %d of %s is older than block %d of %s", longer.Height, longer.Name, shorter.Height, shorter.Name)
	}
	return conflict, errors.Join(shorterErr, longerErr)
}

// decodeListedBlocks decodes the result of Disks.ListBlocks or Disks.ListRecentBlocks.
func decodeListedBlocks(encodings [][]byte, err error) ([]*chain.Block, error) {
	if err != nil {
		return nil, err
	}
	return chain.DecodeBlocks(encodings)
}
