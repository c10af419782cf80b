package statesync

import (
	"context"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
)

func sumBlockSizes(blocks []chain.ExecutedBlock) (size int64) {
	for _, block := range blocks {
		size += int64(len(block.Bytes()))
	}
	return size
}

// limitRate sleeps until a download of size bytes, begun at startedAt, is within the backfill rate.
func (r *backfillRun) limitRate(ctx context.Context, startedAt time.Time, size int64) error {
	bytesPerSecond := r.bytesPerSecond
	if !r.isArchive {
		bytesPerSecond /= nonArchiveRateDivisor
	}
	clock.Sleep(ctx, time.Duration(float64(size)/bytesPerSecond*float64(time.Second))-time.Since(startedAt))
	return ctx.Err()
}
