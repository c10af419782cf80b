package statesync

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// rankSpan is the number of consecutive heights with one ranking. It exceeds a segment at the reference
	// load, since a node keeps every segment that overlaps a span of its own.
	rankSpan = 1024
	// holderBatchSize is the number of peers that a search for a holder asks at once.
	holderBatchSize = 16
)

// rankHolders returns nodes in the order in which they keep the block at height while no archive node has
// it. The order of two names is the same on every node, and must be so in every release.
func rankHolders(nodes []chain.Validator, height uint64) []chain.Validator {
	scores := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		scores[node.Name] = rand.NewPCG(height/rankSpan, uint64(crc32.ChecksumIEEE([]byte(node.Name)))).Uint64()
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b chain.Validator) int {
		return cmp.Or(cmp.Compare(scores[a.Name], scores[b.Name]), cmp.Compare(a.Name, b.Name))
	})
}

// splitSpans divides ranges into parts that have one ranking each.
func splitSpans(ranges []interval.Range) (spans []interval.Range) {
	for _, rest := range ranges {
		for rest.First <= rest.Last {
			next := (rest.First/rankSpan + 1) * rankSpan
			spans, rest.First = append(spans, interval.Range{First: rest.First, Last: min(rest.Last, next-1)}), next
		}
	}
	return spans
}

// searchHolder extends peers until it has a holder of height. It asks at most maxPeerCount further members
// and peers of the address book, in their ranking for rankHeight.
func (c *Client) searchHolder(ctx context.Context, peers survey, height, rankHeight uint64, maxPeerCount int) survey {
	nodes := map[chain.ValidatorID]chain.Validator{}
	for _, member := range c.archives.listStayingMembers() {
		nodes[member.ID] = member
	}
	for _, peer := range c.network.ListPeers() {
		nodes[peer.ID] = peer.Validator
	}
	ownName := c.network.GetSelf().Name
	maps.DeleteFunc(nodes, func(id chain.ValidatorID, node chain.Validator) bool {
		return node.Name == ownName || slices.Contains(peers.asked, id)
	})
	ranked := rankHolders(slices.Collect(maps.Values(nodes)), rankHeight)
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
