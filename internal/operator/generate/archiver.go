package generate

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/storage/history"
)

const (
	pollInterval = 20 * time.Millisecond
	// maxExcessBytes bounds the blocks that wait on the disk for their upload.
	maxExcessBytes = 512 << 20
)

// repeatUpdate calls update until it has no more work after isWritten was closed.
func repeatUpdate(ctx context.Context, isWritten <-chan struct{}, update func(context.Context) (hasMore bool, err error)) error {
	for isLast := false; ; {
		hasMore, err := update(ctx)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil || isLast && !hasMore {
			return err
		} else if hasMore {
			continue
		}
		select {
		case <-isWritten:
			isLast = true
		default:
			clock.Sleep(ctx, pollInterval)
		}
	}
}

// updateStores is History.UpdateStores, and fails with any store, since the blocks would otherwise fill the disk.
func updateStores(ctx context.Context, stored *history.History) (hasMore bool, err error) {
	hasMore, err = stored.UpdateStores(ctx)
	for _, status := range stored.ListStoreStatuses() {
		if storeErr := cmp.Or(status.Err, status.LastFault); storeErr != nil {
			return false, fmt.Errorf("the history store %s: %w", status.URL, storeErr)
		}
	}
	return hasMore, err
}

// waitForUploads returns once the disk holds at most maxExcessBytes that it could drop.
func waitForUploads(ctx context.Context, stored *history.History) error {
	for stored.GetExcessBytes() > maxExcessBytes && clock.Sleep(ctx, pollInterval) {
	}
	return context.Cause(ctx)
}
