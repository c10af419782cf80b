package statesync

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// adoptOutcomeProofs precedes the storing of blocks, which descend. The header of a version-1 block does not
// commit to its outcomes, so those count as checked only where source, their sender, has proven them.
func (b *Backfiller) adoptOutcomeProofs(blocks []chain.ExecutedBlock, source summary) error {
	first := slices.IndexFunc(blocks, func(block chain.ExecutedBlock) bool { return !block.HasResult() })
	if first < 0 {
		return nil
	}
	heights := interval.Range{First: blocks[len(blocks)-1].Height, Last: blocks[first].Height}
	return b.history.ReplaceConfirmations(heights, interval.Intersect([]interval.Range{heights}, source.excludeUnchecked().Ranges))
}
