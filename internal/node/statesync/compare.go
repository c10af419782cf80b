package statesync

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// Comparison counts peers by how their chain relates to this node's.
type Comparison struct {
	// AheadCount peers have a later epoch or a greater height.
	AheadCount int
	// SameCount peers of this epoch are proven to be on this node's chain, and ForkedCount on another.
	SameCount, ForkedCount int
	// Fork wraps ErrForked for one of the latter.
	Fork error
	// Unanswered has the peers that gave no summary of their chain.
	Unanswered []chain.ValidatorID
}

// CompareChains compares this node's chain, which ends at head, with that of each of peers.
func (c *Client) CompareChains(ctx context.Context, peers []chain.ValidatorID, head Head) (result Comparison) {
	sample, _ := c.surveyAnyChain(ctx, peers, head, waitForAll) // Unanswered reports the failures.
	result.Unanswered = sample.unanswered
	for _, offer := range sample.summaries {
		if (survey{epoch: offer.Epoch, height: offer.Height}).isAheadOf(head) {
			result.AheadCount++
		}
		if offer.Epoch != head.Epoch || min(offer.Height, head.Height) == 0 {
			continue
		}
		if verdict := c.compareChain(offer.ChainRelation); verdict == ancestry.Ancestor {
			result.SameCount++
		} else if verdict == ancestry.Fork {
			result.ForkedCount++
			result.Fork = fmt.Errorf("%w: peers have block %s at height %d, and this node has %s at height %d", ErrForked, offer.Head.BlockID, offer.Head.Height, head.BlockID, head.Height)
		}
	}
	return result
}
