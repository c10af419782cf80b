package statesync

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// maxCopyRequests bounds the queued requests. A further one is refused, and its sender repeats it.
	maxCopyRequests = 16
	// copyRequestLifetime ends a copy that its sender no longer asks for.
	copyRequestLifetime = 30 * time.Second
)

// copyRequest is a holder's request that this node copy some of its blocks.
type copyRequest struct {
	holder    chain.ValidatorID
	heights   []interval.Range
	expiresAt time.Time
}

// ServeCopyRequests queues peers' requests for CopyRequestedBlocks. It must precede FillGaps.
func (b *Backfiller) ServeCopyRequests(pruner *Pruner) {
	b.pruner = pruner
	s := server{network: b.client.network, checkServable: func() error { return nil }}
	handleJSON(s, methodCopy, func(holder chain.ValidatorID, heights []interval.Range) (struct{}, error) {
		select {
		case b.copyRequests <- copyRequest{holder, interval.Merge(heights), time.Now().Add(copyRequestLifetime)}:
			return struct{}{}, nil
		default:
			return struct{}{}, fmt.Errorf("%d copy requests are already queued", maxCopyRequests)
		}
	})
}

// HasCopyRequests reports whether CopyRequestedBlocks has work.
func (b *Backfiller) HasCopyRequests() bool { return len(b.copyRequests) > 0 }

// CopyRequestedBlocks stores the blocks of the queued requests, beyond the retention too, while hasRoom
// returns true. It must not run concurrently with FillGaps.
func (b *Backfiller) CopyRequestedBlocks(ctx context.Context, hasRoom func() bool) (failures error) {
	for range len(b.copyRequests) {
		request := <-b.copyRequests
		if err := b.copyBlocks(ctx, request, hasRoom); err != nil {
			failures = errors.Join(failures, fmt.Errorf("copy blocks from %s: %w", request.holder, err))
		}
	}
	return failures
}

func (b *Backfiller) copyBlocks(ctx context.Context, request copyRequest, hasRoom func() bool) (err error) {
	// The rate of an archive node exceeds that of the chain.
	run, holders := backfillRun{Backfiller: b, isArchive: true}, []chain.ValidatorID{request.holder}
	for startedAt := time.Now(); startedAt.Before(request.expiresAt) && hasRoom(); startedAt = time.Now() {
		// The holder may be cut off from an archive node, on whose word this node would prune the copy at once.
		missing := interval.Subtract(request.heights, interval.Merge(b.history.ListRanges(), *b.pruner.archived.Load()))
		if missing = interval.Intersect(missing, []interval.Range{{First: 1, Last: b.history.GetNewestRange().Last}}); len(missing) == 0 {
			return nil
		}
		if run.peers.summaries == nil {
			if run.peers, err = b.client.takeSurvey(ctx, holders); err != nil {
				return err
			}
			request.heights = interval.Intersect(request.heights, run.peers.summaries[request.holder].excludeUnchecked().Ranges)
			continue
		}
		size, err := run.storeBlocks(ctx, holders, missing[len(missing)-1])
		if err == nil {
			err = run.limitRate(ctx, startedAt, size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
