package statesync

import (
	"context"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
)

// replicateRanges asks members to copy those of heights, which this node stores, that too few
// members keep. It returns the requested heights, and those that no member keeps.
func (r *pruneRound) replicateRanges(ctx context.Context, heights []interval.Range) (requested, unheld []interval.Range) {
	spans, requests := retention.SplitSpans(heights), map[chain.ValidatorID][]interval.Range{}
	rand.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	callLimit := len(r.replies) + maxRoundCalls
	for _, span := range spans {
		if len(r.replies) < callLimit || r.own.IsLeaving {
			unheld = append(unheld, r.assignCopies(ctx, span, requests)...)
		}
	}
	for peer, assigned := range requests {
		_, _ = callJSON[struct{}](ctx, r.client, peer, methodCopy, interval.Merge(assigned)) // The next round repeats a lost request.
		requested = append(requested, assigned...)
	}
	return interval.Merge(requested), interval.Merge(unheld)
}

// assignCopies adds to requests the heights of span that the first-ranked members must copy. It returns
// those that no member keeps yet.
func (r *pruneRound) assignCopies(ctx context.Context, span interval.Range, requests map[chain.ValidatorID][]interval.Range) (unheld []interval.Range) {
	requiredCount := retention.TargetCopyCount
	if r.view.Archives.IsDisabled() { // Members prune a further copy that exceeds their retention.
		requiredCount = 1
	}
	counter := retention.NewCopyCounter(span, requiredCount)
	if r.own.IsLeaving {
		unheld = []interval.Range{span}
	} else if !r.isDiskLow {
		counter.AddCopy(r.own.Ranges)
	}
	ranked := retention.RankHolders(r.otherMembers, span.First)
	candidates := listIDs(ranked[:min(len(ranked), maxCandidateCount)])
	for batch := range slices.Chunk(candidates, retention.TargetCopyCount) {
		for _, offer := range r.askPeers(ctx, batch) {
			if unheld = interval.Subtract(unheld, offer.listSyncedRanges()); !offer.IsDiskLow {
				counter.AddCopy(offer.listSyncedRanges())
			}
		}
		if len(counter.ListUnderReplicated()) == 0 {
			return nil
		}
	}
	for _, peer := range candidates {
		offer := r.replies[peer]
		if offer == nil || offer.IsLeaving || !offer.AcceptsCopies || offer.IsDiskLow {
			continue
		}
		gaps := interval.Subtract([]interval.Range{{First: 1, Last: offer.Height}}, interval.Merge(offer.listSyncedRanges(), r.own.Unchecked))
		if requested := interval.Intersect(counter.ListUnderReplicated(), gaps); len(requested) > 0 {
			requests[peer] = append(requests[peer], requested...)
			counter.AddCopy(requested)
		}
	}
	return unheld
}
