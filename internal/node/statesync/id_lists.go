package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
)

// ListCollector stores the ID lists that a history lacks, and with them decides its withheld blocks. Its
// methods must not be called concurrently.
type ListCollector struct {
	client *Client
	// collected holds the heights whose lists are stored.
	collected []interval.Range
	// failedHeight is the first height of the last list that no peer supplied.
	failedHeight uint64
}

// NewListCollector returns a ListCollector for the history of client, until that gets another SetAccumulator.
func NewListCollector(client *Client) *ListCollector { return &ListCollector{client: client} }

// CollectLists derives the missing lists from stored blocks, and fetches the others. After one that no
// peer supplies, it fetches only those of withheld blocks, and the next call resumes below that one.
func (l *ListCollector) CollectLists(ctx context.Context) (fetchErr error) {
	stored := l.client.history
	withheld, resumeBelow := stored.ListWithheldRanges(), l.failedHeight
	l.failedHeight = 0
	for _, span := range l.listMissingSpans() {
		heights := []interval.Range{{First: span.First, Last: span.Last}}
		hasWithheld := len(interval.Intersect(withheld, heights)) > 0
		if !stored.HasIDList(span) {
			ids := stored.FindIDList(span)
			if ids == nil && (hasWithheld || l.failedHeight == 0 && (resumeBelow == 0 || span.First < resumeBelow)) {
				var err error
				if ids, err = l.client.fetchIDList(ctx, l.drawPeers(), span); err != nil {
					l.failedHeight, fetchErr = max(l.failedHeight, span.First), fmt.Errorf("fetch the ID list of heights %d to %d: %w", span.First, span.Last, err)
				}
			}
			if ids == nil {
				continue
			}
			if err := stored.StoreIDList(span, ids); err != nil {
				return err
			}
		}
		if l.collected = interval.Merge(l.collected, heights); ctx.Err() != nil {
			return ctx.Err()
		}
		if hasWithheld {
			if err := stored.ProveWithheld(); err != nil {
				return err
			}
			withheld = stored.ListWithheldRanges()
		}
	}
	return errors.Join(fetchErr, stored.ProveWithheld())
}

// drawPeers puts the archive nodes last, since every new node fetches lists.
func (l *ListCollector) drawPeers() []chain.ValidatorID {
	peers := l.client.drawSample(sampledArchives)
	slices.Reverse(peers)
	return peers
}

// listMissingSpans returns, newest first, the spans with a hash whose list the node keeps and may lack.
func (l *ListCollector) listMissingSpans() (spans []ancestry.Span) {
	stored := l.client.history
	accumulator := stored.GetAccumulator()
	headHeight := accumulator.GetHead().Height
	recent := interval.Range{First: headHeight + 1 - min(headHeight, history.MinListedHeights), Last: headHeight}
	if stored.IsArchive() {
		recent.First = 1
	}
	kept := interval.Merge([]interval.Range{recent}, stored.ListRanges(), stored.ListWithheldRanges())
	for _, missing := range slices.Backward(interval.Subtract(kept, l.collected)) {
		for height := min(missing.Last, headHeight); height >= missing.First; height = accumulator.GetSpan(height).First - 1 {
			if span := accumulator.GetSpan(height); !span.Hash.IsZero() {
				spans = append(spans, span)
			}
		}
	}
	return spans
}
