package statesync

import (
	"context"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// copyCounter holds, at each index, the heights that have at least that many copies.
type copyCounter [][]interval.Range

func newCopyCounter(span interval.Range, requiredCount int) copyCounter {
	counter := make(copyCounter, requiredCount+1)
	counter[0] = []interval.Range{span}
	return counter
}

func (c copyCounter) addCopy(held []interval.Range) {
	for count := len(c) - 1; count > 0; count-- {
		c[count] = interval.Merge(c[count], intersectRanges(c[count-1], held))
	}
}

// listHeightsBelow returns the heights with fewer than count copies.
func (c copyCounter) listHeightsBelow(count int) []interval.Range {
	return interval.Subtract(c[0], c[count])
}

func intersectRanges(a, b []interval.Range) []interval.Range {
	return interval.Subtract(a, interval.Subtract(a, b))
}

// HandOver asks members to copy those of this leaving node's blocks up to lastHeight that have too few
// other copies. It returns the heights for which the node must still stay. The blocks of an archive node
// need another archive node, so it promotes a member if none stays. It may run concurrently with RunRound.
//
// Peers must see Coverage.IsLeaving before the call, so that two leaving nodes cannot count on each other.
func (p *Pruner) HandOver(ctx context.Context, lastHeight uint64) ([]interval.Range, error) {
	r, err := p.newRound(false)
	if err != nil {
		return nil, err
	}
	r.own.IsLeaving = true
	stored := intersectRanges(r.own.Ranges, []interval.Range{{First: 1, Last: lastHeight}})
	unarchived := interval.Subtract(stored, r.askArchives(ctx, stored))
	switch {
	case !p.NeedsHandOver():
		return nil, nil
	case r.own.IsArchive:
		r.promoteSuccessor(ctx)
		return unarchived, nil
	}
	return r.replicateRanges(ctx, unarchived), nil
}

// NeedsHandOver reports whether the network keeps all blocks after this node has left.
func (p *Pruner) NeedsHandOver() bool {
	isArchive := p.storage.History.IsArchive()
	return p.hasOtherArchive() || isArchive && len(p.client.archives.listOtherMembers(p.client.network.GetSelf().Name)) > 0
}

func (p *Pruner) hasOtherArchive() bool {
	ownName := p.client.network.GetSelf().Name
	return slices.ContainsFunc(p.client.archives.ListNames(), func(name string) bool { return name != ownName })
}

// replicateRanges asks members to copy those of heights, which this node stores, that fewer than
// targetCopyCount members keep. It returns the requested heights, and those that no member keeps.
func (r *pruneRound) replicateRanges(ctx context.Context, heights []interval.Range) (pending []interval.Range) {
	spans, requests := splitSpans(heights), map[chain.ValidatorID][]interval.Range{}
	rand.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	callLimit := len(r.replies) + maxRoundCalls
	for _, span := range spans {
		if len(r.replies) < callLimit || r.own.IsLeaving {
			pending = append(pending, r.assignCopies(ctx, span, requests)...)
		}
	}
	for peer, requested := range requests {
		_, _ = callJSON[struct{}](ctx, r.client, peer, methodCopy, interval.Merge(requested)) // The next round repeats a lost request.
		pending = append(pending, requested...)
	}
	return interval.Merge(pending)
}

// assignCopies adds to requests the heights of span that the first-ranked members must copy. It returns
// those that no member keeps yet.
func (r *pruneRound) assignCopies(ctx context.Context, span interval.Range, requests map[chain.ValidatorID][]interval.Range) (unheld []interval.Range) {
	counter := newCopyCounter(span, targetCopyCount)
	if r.own.IsLeaving {
		unheld = []interval.Range{span}
	} else if !r.isDiskLow {
		counter.addCopy(r.own.Ranges)
	}
	ranked := rankHolders(r.otherMembers, span.First)
	candidates := listIDs(ranked[:min(len(ranked), maxCandidateCount)])
	for batch := range slices.Chunk(candidates, targetCopyCount) {
		for _, offer := range r.askHolders(ctx, batch) {
			if unheld = interval.Subtract(unheld, offer.listSyncedRanges()); !offer.IsDiskLow {
				counter.addCopy(offer.listSyncedRanges())
			}
		}
		if len(counter.listHeightsBelow(targetCopyCount)) == 0 {
			return nil
		}
	}
	for _, peer := range candidates {
		offer := r.replies[peer]
		if offer == nil || !offer.AcceptsCopies || offer.IsDiskLow {
			continue
		}
		gaps := interval.Subtract([]interval.Range{{First: 1, Last: offer.Height}}, interval.Merge(offer.listSyncedRanges(), r.own.Unchecked))
		if requested := intersectRanges(counter.listHeightsBelow(targetCopyCount), gaps); len(requested) > 0 {
			requests[peer] = append(requests[peer], requested...)
			counter.addCopy(requested)
		}
	}
	return unheld
}
