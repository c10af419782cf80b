package statesync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/collections"
)

// minOtherHolders lets a download go on after one of its peers has failed.
const minOtherHolders = 2

// survey holds the summaries of a sample of peers, all of the newest epoch that any of them reported.
type survey struct {
	asked, unanswered []chain.ValidatorID
	summaries         map[chain.ValidatorID]summary
	epoch             uint32
	// height is the greatest accepted height among the summaries.
	height uint64
	// checkedHead is the block that the Verdict of each summary is about.
	checkedHead Head
	// machinePeers run on this node's machine.
	machinePeers []chain.ValidatorID
}

func waitForAll(survey) bool { return false }

// takeSurvey waits for every peer, so a silent one costs queryTimeout.
func (c *Client) takeSurvey(ctx context.Context, peers []chain.ValidatorID) (survey, error) {
	return c.takeSurveyUntil(ctx, peers, waitForAll)
}

// takeSurveyUntil gives up on silent peers soon after the others' summaries satisfy isSufficient. A peer that
// is not proven to be on this node's chain counts as silent.
func (c *Client) takeSurveyUntil(ctx context.Context, peers []chain.ValidatorID, isSufficient func(survey) bool) (survey, error) {
	return c.collectSummaries(ctx, peers, c.getOwnHead(), isSufficient, func(offer summary) error { return c.requireSameChain(offer.Name, offer.ChainRelation) })
}

// surveyAnyChain is takeSurveyUntil for peers on any chain. It asks them whether theirs has head.
func (c *Client) surveyAnyChain(ctx context.Context, peers []chain.ValidatorID, head Head, isSufficient func(survey) bool) (survey, error) {
	return c.collectSummaries(ctx, peers, head, isSufficient, func(summary) error { return nil })
}

func (c *Client) collectSummaries(ctx context.Context, peers []chain.ValidatorID, head Head, isSufficient func(survey) bool, checkOffer func(summary) error) (survey, error) {
	summaries, err := askUntil(ctx, c, peers, func(ctx context.Context, peer chain.ValidatorID) (summary, error) {
		startedAt := time.Now()
		offer, err := callJSON[summary](ctx, c, peer, methodSummary, head)
		if err != nil {
			return offer, err
		}
		offer.roundTrip = time.Since(startedAt)
		return offer, checkOffer(offer)
	}, func(summaries map[chain.ValidatorID]summary) bool {
		return isSufficient(buildSurvey(peers, maps.Clone(summaries)))
	})
	result := buildSurvey(peers, summaries)
	result.checkedHead = head
	return result, err
}

func (s survey) hasVerdict(verdict ancestry.Verdict) bool {
	return len(s.listPeers(func(offer summary) bool { return offer.Verdict == verdict })) > 0
}

// buildSurvey takes ownership of summaries.
func buildSurvey(peers []chain.ValidatorID, summaries map[chain.ValidatorID]summary) survey {
	result := survey{asked: peers, summaries: summaries}
	for _, peer := range peers {
		if _, found := summaries[peer]; !found {
			result.unanswered = append(result.unanswered, peer)
		}
	}
	for _, offer := range summaries {
		result.epoch = max(result.epoch, offer.Epoch)
	}
	maps.DeleteFunc(summaries, func(_ chain.ValidatorID, offer summary) bool { return offer.Epoch < result.epoch })
	for _, offer := range summaries {
		result.height = max(result.height, offer.Height)
	}
	return result
}

func (s survey) isAheadOf(head Head) bool {
	return s.epoch > head.Epoch || s.epoch == head.Epoch && s.height > head.Height
}

// excludeUnchecked returns s without the heights whose outcomes may be wrong at their holder.
func (s survey) excludeUnchecked() survey {
	s.summaries = maps.Clone(s.summaries)
	for peer, offer := range s.summaries {
		s.summaries[peer] = offer.excludeUnchecked()
	}
	return s
}

// listPeers returns the peers whose summary satisfies matches, in random order.
func (s survey) listPeers(matches func(summary) bool) (peers []chain.ValidatorID) {
	for peer, offer := range s.summaries {
		if matches(offer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// excludeArchives returns the holders to download from. The few archive nodes are in the sample of
// every new node, so they are left out if there are minOtherHolders others.
func (s survey) excludeArchives(holders []chain.ValidatorID) []chain.ValidatorID {
	others := slices.DeleteFunc(slices.Clone(holders), func(peer chain.ValidatorID) bool { return s.summaries[peer].IsArchive })
	if len(others) < minOtherHolders {
		return holders
	}
	return others
}

// excludePeers returns the survey of the other peers.
func (s survey) excludePeers(peers []chain.ValidatorID) survey {
	summaries := maps.Clone(s.summaries)
	maps.DeleteFunc(summaries, func(peer chain.ValidatorID, _ summary) bool { return slices.Contains(peers, peer) })
	return buildSurvey(s.asked, summaries)
}

// orderSources returns the holders to download a part from, and the rotation for that part's index. Parts go to
// the holders on this node's machine if there are any, and to the others only if those fail or are slow.
func (s survey) orderSources(holders []chain.ValidatorID, index int) (sources []chain.ValidatorID, rotation int) {
	holders = slices.Sorted(slices.Values(holders))
	isLocal := func(peer chain.ValidatorID) bool { return slices.Contains(s.machinePeers, peer) }
	local, others := collections.Filter(holders, isLocal), s.excludeArchives(holders)
	if len(local) == 0 {
		return others, index
	}
	return collections.AppendAllUnique(local, others), index % len(local)
}

// sortArchivesLast returns holders in random order, and those that excludeArchives omits at the end.
func (s survey) sortArchivesLast(holders []chain.ValidatorID) []chain.ValidatorID {
	holders = slices.Clone(holders)
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	preferred := slices.Clone(s.excludeArchives(holders))
	return append(preferred, slices.DeleteFunc(holders, func(peer chain.ValidatorID) bool { return slices.Contains(preferred, peer) })...)
}

// listHolders returns the peers that hold every block from first to last.
func (s survey) listHolders(first, last uint64) []chain.ValidatorID {
	return s.listPeers(func(offer summary) bool { return offer.findRange(first).Last >= last })
}

// requireHolder returns the condition that a peer holds the block at height, with checked outcomes.
func requireHolder(height uint64) func(survey) bool {
	return func(s survey) bool { return len(s.excludeUnchecked().listHolders(height, height)) > 0 }
}

// chooseTarget returns the greatest height up to which two peers hold every block from first on, or
// one peer if no second holds first. It returns 0 if none does.
func (s survey) chooseTarget(first uint64) uint64 {
	var heights []uint64
	for _, peer := range s.listHolders(first, first) {
		heights = append(heights, s.summaries[peer].findRange(first).Last)
	}
	if len(heights) == 0 {
		return 0
	}
	slices.Sort(heights)
	return min(heights[max(0, len(heights)-2)], first+maxHeaders-1)
}

// listCommittedSnapshots returns the heights of the offered snapshots from minHeight on whose hash
// an accepted block carries, newest first.
func (s survey) listCommittedSnapshots(parameters chain.Parameters, minHeight uint64) (heights []uint64) {
	for _, offer := range s.summaries {
		for _, height := range offer.Snapshots {
			if height >= minHeight && parameters.IsSnapshotHeight(height) && height+parameters.SnapshotDelay() <= s.height && !slices.Contains(heights, height) {
				heights = append(heights, height)
			}
		}
	}
	slices.Sort(heights)
	slices.Reverse(heights)
	return heights
}

// blockOverheadBytes is what the import of a block costs besides its transfer, as bytes of a snapshot.
const blockOverheadBytes = 1 << 10

// areBlocksCheaper reports whether a peer holds the blocks from first to snapshotHeight, and those cost less than its snapshot.
// So a download saves more than it costs, and a node whose link can follow the chain needs no second one.
func (s survey) areBlocksCheaper(first, snapshotHeight uint64) bool {
	return slices.ContainsFunc(s.listHolders(first, snapshotHeight), func(peer chain.ValidatorID) bool {
		offer := s.summaries[peer]
		meanBlockBytes := offer.BlockBytes / int64(max(1, offer.Height-min(offer.Height, s.checkedHead.Height)))
		return int64(snapshotHeight-first+1)*(meanBlockBytes+blockOverheadBytes) < offer.SnapshotBytes
	})
}

// fetchHeaders returns the hash-linked headers from first to last, as peer holds them.
func (c *Client) fetchHeaders(ctx context.Context, peer chain.ValidatorID, first, last uint64) ([]linkedHeader, error) {
	var reply []byte
	var err error
	if request := (rangeRequest{From: first, To: last}); first == last {
		reply, err = c.callBytes(ctx, queryTimeout, peer, methodHeaders, request)
	} else {
		reply, err = c.callBulk(ctx, peer, methodHeaders, request)
	}
	if err != nil {
		return nil, err
	}
	headers, err := decodeHeaders(reply)
	if err == nil && (uint64(len(headers)) != last-first+1 || headers[0].Height != first) {
		err = fmt.Errorf("headers reply does not cover heights %d to %d", first, last)
	}
	return headers, err
}

// confirmHeader asks every surveyed peer that holds height for its header there, and returns that
// header if all replies are equal.
func (c *Client) confirmHeader(ctx context.Context, s survey, height uint64) (linkedHeader, error) {
	headers, err := c.compareHeaders(ctx, s, height, nil, true)
	if err != nil {
		return linkedHeader{}, err
	}
	return headers[0], nil
}

// compareHeaders is confirmHeader, but asks the peers in firstHeights for the headers from there on, and returns the
// longest reply. Unless waitsForAll, it ends stragglerTimeout after the first reply.
func (c *Client) compareHeaders(ctx context.Context, s survey, height uint64, firstHeights map[chain.ValidatorID]uint64, waitsForAll bool) (confirmed []linkedHeader, err error) {
	replies, err := askUntil(ctx, c, s.listHolders(height, height), func(ctx context.Context, peer chain.ValidatorID) ([]linkedHeader, error) {
		return c.fetchHeaders(ctx, peer, cmp.Or(firstHeights[peer], height), height)
	}, func(map[chain.ValidatorID][]linkedHeader) bool { return !waitsForAll })
	if err != nil {
		return nil, fmt.Errorf("confirm height %d: %w", height, err)
	}
	for peer, headers := range replies {
		if id := headers[len(headers)-1].id; confirmed != nil && id != confirmed[len(confirmed)-1].id {
			return nil, fmt.Errorf("peers disagree at height %d: %s has block %s, another has %s", height, peer, id, confirmed[len(confirmed)-1].id)
		} else if len(headers) > len(confirmed) {
			confirmed = headers
		}
	}
	return confirmed, nil
}
