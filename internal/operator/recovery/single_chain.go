package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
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

// checkLaterEpochsAreNewer fails if one of donors is in a later epoch than target, but has an older head and no link to
// the head of target. A restore from a backup that precedes a recovery causes that. An old backup has the older head, and passes.
func checkLaterEpochsAreNewer(ctx context.Context, disks Disks, target Node, donors []Node) error {
	for _, donor := range donors {
		if donor.Epoch <= target.Epoch || target.Height == 0 || donor.isForkedInEpoch() {
			continue
		}
		targetHead, targetErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, target.Name, target.Height))
		donorHead, donorErr := decodeListedBlocks(disks.ListRecentBlocks(ctx, donor.Name, donor.Height))
		next, err := decodeListedBlocks(disks.ListBlocks(ctx, donor.Name, target.Height+1))
		if err := errors.Join(targetErr, donorErr, err); err != nil {
			return fmt.Errorf("compare the chains of %s and %s: %w", target.Name, donor.Name, err)
		}
		isLinked := len(next) > 0 && next[0].Parent == target.BlockID
		if !isLinked && len(targetHead) > 0 && len(donorHead) > 0 && donorHead[0].TimeMs < targetHead[0].TimeMs {
			return fmt.Errorf("%s and %s seem to hold two chains, as after a restore from a backup: block %d of %[2]s, in epoch %[4]d, is older than block %[5]d of %[1]s, in epoch %[6]d. "+
				"To keep the chain of %[1]s, move away the data directories of %[2]s and of each node on its chain. To keep that of %[2]s, do the reverse",
				target.Name, donor.Name, donor.Height, donor.Epoch, target.Height, target.Epoch)
		}
	}
	return nil
}

// findChainConflict says why the chain of longer does not contain the head of shorter, or returns "".
// Block IDs decide if longer has the next block. Otherwise the states and the proposers' clocks can only show a conflict.
func findChainConflict(ctx context.Context, disks Disks, shorter, longer Node) (conflict string, err error) {
	next, err := decodeListedBlocks(disks.ListBlocks(ctx, longer.Name, shorter.Height+1))
	switch {
	case err != nil && !errors.Is(err, agent.ErrUnsupported):
		return "", err
	case len(next) > 0 && next[0].Parent == shorter.BlockID:
		return "", nil
	case len(next) > 0 || longer.Height == shorter.Height:
		return fmt.Sprintf("their blocks at height %d differ", shorter.Height), nil
	}
	conflict, err = disks.CompareDisks(ctx, shorter.Name, shorter.Height, longer.Name)
	if conflict != "" || err != nil && !errors.Is(err, agent.ErrUnsupported) {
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
