package statesync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// maxMemberCalls bounds the concurrent calls of fetchMemberRanges.
const maxMemberCalls = 128

// memberRanges is the part of a member's summary that says which blocks it stores.
type memberRanges struct {
	member     chain.Validator
	fetchedAt  time.Time
	isAnswered bool
	// offer has only Epoch, Height, Ranges and Unchecked.
	offer summary
}

// listPossibleHeights returns those of heights that the member stored, or has reached only since its reply.
func (m memberRanges) listPossibleHeights(heights []interval.Range) []interval.Range {
	return interval.Subtract(heights, interval.Subtract([]interval.Range{{Last: m.offer.Height}}, m.offer.Ranges))
}

// memberRangeCache lets all look-ups share one call to each member.
type memberRangeCache struct {
	// fetchSlot has a capacity of 1, and is held while members are called.
	fetchSlot chan struct{}

	mutex   sync.Mutex
	entries map[chain.ValidatorID]memberRanges
}

// findEntries returns the entries of members that are not older than notBefore, and the members without one.
func (m *memberRangeCache) findEntries(members []chain.Validator, notBefore time.Time) (found []memberRanges, missing []chain.Validator) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, member := range members {
		if entry, isCached := m.entries[member.ID]; isCached && !entry.fetchedAt.Before(notBefore) {
			found = append(found, entry)
		} else {
			missing = append(missing, member)
		}
	}
	return found, missing
}

// getMemberRangeCutoff returns the time before which a memberRanges has expired. The lifetime grows with
// the roster, so that expiries cost a node at most 20 calls a second.
func (c *Client) getMemberRangeCutoff() time.Time {
	return time.Now().Add(-2*queryTimeout - roundDelayPerMember*time.Duration(len(c.archives.listStayingMembers())))
}

// fetchMemberRanges returns an entry that is not older than notBefore for each of members. If ctx ends
// first, it fails, and the next call continues with the remaining members.
func (c *Client) fetchMemberRanges(ctx context.Context, members []chain.Validator, notBefore time.Time) ([]memberRanges, error) {
	cache := &c.memberRanges
	found, missing := cache.findEntries(members, notBefore)
	if len(missing) == 0 {
		return found, nil
	}
	select {
	case cache.fetchSlot <- struct{}{}:
		defer func() { <-cache.fetchSlot }()
	case <-ctx.Done():
	}
	found, missing = cache.findEntries(members, notBefore)
	var calls errgroup.Group
	calls.SetLimit(maxMemberCalls)
	for _, member := range missing {
		if ctx.Err() != nil {
			break
		}
		calls.Go(func() error {
			requestedAt := time.Now()
			peers, err := c.takeSurvey(ctx, []chain.ValidatorID{member.ID})
			if offer := peers.summaries[member.ID]; err == nil || ctx.Err() == nil {
				entry := memberRanges{member, requestedAt, err == nil, summary{Epoch: offer.Epoch, Height: offer.Height, Ranges: offer.Ranges, Unchecked: offer.Unchecked}}
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				cache.entries[member.ID], found = entry, append(found, entry)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	cutoff := c.getMemberRangeCutoff()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maps.DeleteFunc(cache.entries, func(_ chain.ValidatorID, entry memberRanges) bool { return entry.fetchedAt.Before(cutoff) })
	if len(found) < len(members) {
		return nil, fmt.Errorf("%d members have not been asked yet: %w", len(members)-len(found), ctx.Err())
	}
	return found, nil
}

// searchMembers extends a look-up from the peers in asked to the other members, if the network has no archive
// node. It calls ask for members that may store some of heights, until ask returns true or all stored heights
// have been searched. It returns false and nil only if every member has answered in epoch, and no evicted node may hold heights.
func (c *Client) searchMembers(ctx context.Context, epoch uint32, heights interval.Range, asked []chain.ValidatorID, ask func(memberRanges) (bool, error)) (isFound bool, doubt error) {
	if len(c.archives.ListNames()) > 0 { // An archive node asks every member before it reports a loss.
		return false, nil
	}
	members := c.archives.listOtherMembers(c.network.GetSelf().Name)
	doubt = c.checkEvictedHolders(heights.First, members)
	members = slices.DeleteFunc(members, func(member chain.Validator) bool { return slices.Contains(asked, member.ID) })
	unsearched, startedAt := []interval.Range{heights}, time.Now()
	// listCandidates sorts the members that may store some of unsearched by the lowest such height.
	listCandidates := func(entries []memberRanges) []memberRanges {
		firstHeights := map[chain.ValidatorID]uint64{}
		for _, entry := range entries {
			if !entry.isAnswered || entry.offer.Epoch != epoch && entry.offer.Height > 0 {
				doubt = cmp.Or(doubt, fmt.Errorf("the member %s does not answer in epoch %d", entry.member.Name, epoch))
			} else if possible := entry.listPossibleHeights(unsearched); len(possible) > 0 {
				firstHeights[entry.member.ID] = possible[0].First
			}
		}
		entries = slices.DeleteFunc(entries, func(entry memberRanges) bool { return firstHeights[entry.member.ID] == 0 })
		slices.SortFunc(entries, func(a, b memberRanges) int { return cmp.Compare(firstHeights[a.member.ID], firstHeights[b.member.ID]) })
		return entries
	}
	for notBefore := c.getMemberRangeCutoff(); len(members) > 0; {
		entries, err := c.fetchMemberRanges(ctx, members, notBefore)
		if entries = listCandidates(entries); len(entries) == 0 {
			return false, cmp.Or(err, doubt)
		}
		before := entries[0]
		isFound, askErr := ask(before)
		if isFound {
			return true, nil
		}
		after, err := c.fetchMemberRanges(ctx, []chain.Validator{before.member}, time.Now())
		switch {
		case err != nil:
			return false, err
		case askErr == nil: // It may have pruned or backfilled blocks since its cached reply.
			unsearched = interval.Subtract(unsearched, intersectRanges(before.offer.Ranges, after[0].offer.Ranges))
		case len(listCandidates(after)) > 0:
			doubt = cmp.Or(doubt, askErr)
		}
		if len(interval.Subtract(before.offer.Ranges, after[0].offer.Ranges)) > 0 {
			notBefore = startedAt // The other candidates have probably pruned too, which one parallel fetch shows.
		}
		members = nil
		for _, entry := range listCandidates(entries[1:]) {
			members = append(members, entry.member)
		}
	}
	return false, doubt
}
