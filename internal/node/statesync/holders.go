package statesync

import (
	"context"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
)

const (
	// holderBatchSize is the number of peers that a search for a holder asks at once.
	holderBatchSize = 16
	// maxReadSearchPeers bounds the peers that a read or a look-up asks beyond its sample.
	maxReadSearchPeers = 128
)

// holderSearch lets concurrent reads and look-ups share one search.
type holderSearch struct {
	// slot has a capacity of 1, and guards the other fields.
	slot    chan struct{}
	peers   survey
	height  uint64
	endedAt time.Time
}

// findHolders returns a recent survey that has a holder of height, unless the search found none. A network
// with archives needs no search, because those collect every block, and neither does a discarded height.
func (c *Client) findHolders(ctx context.Context, height uint64, notBefore time.Time) survey {
	if archives := c.GetChainView().Archives; archives.Count() > 0 || interval.Contains(archives.ListDiscarded(), height) {
		return survey{}
	}
	search := &c.holderSearch
	select {
	case search.slot <- struct{}{}:
		defer func() { <-search.slot }()
	case <-ctx.Done():
		return survey{}
	}
	if !search.endedAt.After(notBefore) || search.height != height && !requireHolder(height)(search.peers) {
		peers := c.searchHolder(ctx, survey{}, height, height, maxReadSearchPeers)
		if ctx.Err() != nil {
			return peers
		}
		search.peers, search.height, search.endedAt = peers, height, time.Now()
	}
	return search.peers
}

// searchHolder extends peers until it has a holder of height. It asks at most maxPeerCount further members
// and peers of the address book, in their ranking for rankHeight.
func (c *Client) searchHolder(ctx context.Context, peers survey, height, rankHeight uint64, maxPeerCount int) survey {
	nodes := map[chain.ValidatorID]chain.Validator{}
	for _, member := range c.GetChainView().listOtherMembers("") {
		nodes[member.ID] = member
	}
	for _, peer := range c.network.ListPeers() {
		nodes[peer.ID] = peer.Validator
	}
	ownName := c.network.GetSelf().Name
	maps.DeleteFunc(nodes, func(id chain.ValidatorID, node chain.Validator) bool {
		return node.Name == ownName || slices.Contains(peers.asked, id)
	})
	ranked := retention.RankHolders(slices.Collect(maps.Values(nodes)), rankHeight)
	hasHolder := requireHolder(height)
	for batch := range slices.Chunk(listIDs(ranked[:min(len(ranked), maxPeerCount)]), holderBatchSize) {
		if hasHolder(peers) || ctx.Err() != nil {
			break
		}
		added, _ := c.takeSurveyUntil(ctx, batch, hasHolder) // The caller notices silent peers.
		summaries := map[chain.ValidatorID]summary{}
		maps.Copy(summaries, peers.summaries)
		maps.Copy(summaries, added.summaries)
		peers = buildSurvey(slices.Concat(peers.asked, batch), summaries)
	}
	return peers
}

func listIDs(nodes []chain.Validator) (ids []chain.ValidatorID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}
