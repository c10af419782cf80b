package statesync

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
)

// Comparison counts peers by how their chain relates to this node's.
type Comparison struct {
	// AheadCount peers have a later epoch or a greater height.
	AheadCount int
	// At the greatest height that both store, SameCount peers of this epoch have this node's block, and ForkedCount another.
	SameCount, ForkedCount int
	// Fork wraps ErrForked for one of the latter.
	Fork error
	// Unanswered has the peers that gave no summary of their chain.
	Unanswered []chain.ValidatorID
}

// CompareChains compares the chain in history, which ends at head, with that of each of peers.
func (c *Client) CompareChains(ctx context.Context, peers []chain.ValidatorID, history *history.History, head Head) (result Comparison) {
	sample, _ := c.takeSurvey(ctx, peers) // Unanswered reports the failures.
	result.Unanswered = sample.unanswered
	for peer, offer := range sample.summaries {
		if (survey{epoch: offer.Epoch, height: offer.Height}).isAheadOf(head) {
			result.AheadCount++
		}
		height := findCommonHeight(offer.Ranges, history.ListRanges())
		_, ownID, err := history.ReadHeader(height)
		if err != nil || offer.Epoch != head.Epoch {
			continue
		}
		if headers, err := c.fetchHeaders(ctx, peer, height, height); err == nil && headers[0].id == ownID {
			result.SameCount++
		} else if err == nil {
			result.ForkedCount++
			result.Fork = fmt.Errorf("%w: at height %d, peers have block %s and this node has %s", ErrForked, height, headers[0].id, ownID)
		}
	}
	return result
}

// findCommonHeight returns the greatest height that is in both lists, or 0.
func findCommonHeight(first, second []interval.Range) (height uint64) {
	for _, a := range first {
		for _, b := range second {
			if last := min(a.Last, b.Last); last >= max(a.First, b.First) {
				height = max(height, last)
			}
		}
	}
	return height
}
