package history

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/storage"
)

const (
	// maxDownloadBytesPerSecond takes about a quarter of a core.
	maxHeldDownloadBytes, maxDownloadBytesPerSecond = 24 << 20, 64 << 20
	downloadQueueTimeout                            = 2 * time.Second
)

var errDownloadBudgetSpent = fmt.Errorf("%w: other look-ups and statements are downloading from the stores", storage.ErrStoresUnavailable)

// downloadBudget bounds the memory and the rate of the blocks that look-ups and statements download from the stores.
// They wait for a store outside every turn of a CPU budget.
type downloadBudget struct {
	heldBytes *semaphore.Weighted
	byteRate  *rate.Limiter
}

func newDownloadBudget() downloadBudget {
	return downloadBudget{semaphore.NewWeighted(maxHeldDownloadBytes), rate.NewLimiter(maxDownloadBytesPerSecond, maxHeldDownloadBytes)}
}

// reserveBytes waits for up to downloadQueueTimeout. Unless it fails, the caller must call release once it has dropped the bytes.
func (b downloadBudget) reserveBytes(byteCount int) (release func(), err error) {
	if byteCount = min(byteCount, maxHeldDownloadBytes); byteCount == 0 {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), downloadQueueTimeout)
	defer cancel()
	if b.heldBytes.Acquire(ctx, int64(byteCount)) != nil {
		return nil, errDownloadBudgetSpent
	}
	_ = b.byteRate.WaitN(context.Background(), byteCount) // It fails only for more than the burst.
	return func() { b.heldBytes.Release(int64(byteCount)) }, nil
}
