package statesync

import (
	"context"
	"fmt"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
)

// maxComparedPeers bounds peerChains.sharedHeights. A full map is emptied.
const maxComparedPeers = 4096

// peerChains records which peers are on this node's chain. An equal epoch does not show that after a fork.
type peerChains struct {
	history *history.History

	mutex sync.Mutex
	// sharedHeights has the height of a block that the peer and this node have both accepted.
	sharedHeights map[peerInEpoch]uint64
}

type peerInEpoch struct {
	peer  chain.ValidatorID
	epoch uint32
}

// RequireSharedChain restricts look-ups and remote reads to peers that have a block of history at or above
// the requested one. It must precede them.
func (c *Client) RequireSharedChain(history *history.History) {
	c.peerChains = &peerChains{history: history, sharedHeights: map[peerInEpoch]uint64{}}
}

// findLastCommonHeight returns the greatest height that both this node and the sender of offer store, or 0.
func (c *Client) findLastCommonHeight(offer summary) uint64 {
	if c.peerChains == nil {
		return interval.All.Last
	}
	common := interval.Intersect(c.peerChains.history.ListRanges(), offer.Ranges)
	if len(common) == 0 {
		return 0
	}
	return common[len(common)-1].Last
}

// findSharedHeight returns a height, not below height, at which peer and this node have the same block, and so the same ancestors.
func (c *Client) findSharedHeight(ctx context.Context, peer chain.ValidatorID, epoch uint32, height uint64) (uint64, error) {
	chains, key := c.peerChains, peerInEpoch{peer, epoch}
	if chains == nil {
		return interval.All.Last, nil
	}
	chains.mutex.Lock()
	sharedHeight := chains.sharedHeights[key]
	chains.mutex.Unlock()
	if sharedHeight >= height {
		return sharedHeight, nil
	}
	peers, err := c.takeSurvey(ctx, []chain.ValidatorID{peer})
	if err != nil {
		return 0, err
	}
	offer := peers.summaries[peer]
	if sharedHeight = c.findLastCommonHeight(offer); sharedHeight < height {
		return 0, fmt.Errorf("%s shares no stored height from %d on with this node, and must catch up first", offer.Name, height)
	}
	_, ownID, err := chains.history.ReadHeader(sharedHeight)
	if err != nil {
		return 0, err
	}
	headers, err := c.fetchHeaders(ctx, peer, sharedHeight, sharedHeight)
	if err != nil {
		return 0, err
	}
	if headers[0].id != ownID {
		return 0, fmt.Errorf("%s is on another chain: it has block %s at height %d, expected %s", offer.Name, headers[0].id, sharedHeight, ownID)
	}
	chains.mutex.Lock()
	defer chains.mutex.Unlock()
	if len(chains.sharedHeights) >= maxComparedPeers {
		clear(chains.sharedHeights)
	}
	chains.sharedHeights[key] = sharedHeight
	return sharedHeight, nil
}
