package statesync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
)

const (
	// bulkTimeout is the longest duration that the peer network allows a call.
	bulkTimeout = time.Minute
	// bulkIdleTimeout ends a call for about 1 MiB that receives nothing, and slowIdleTimeout does in slow mode.
	bulkIdleTimeout = 2 * time.Second
	slowIdleTimeout = 10 * time.Second
	// slowModeDuration is how long slow mode outlasts the last call that needed it.
	slowModeDuration = bulkTimeout
)

// errBulkTimeout marks the error of a call that slow mode may let through.
var errBulkTimeout = errors.New("the download timed out")

// bulkLimiter adapts the calls with large replies to a narrow link or to slow peers. In slow mode they
// run one at a time, because parallel replies share the link and would all reach the limit on a call's
// duration together.
type bulkLimiter struct {
	slowUntil atomic.Pointer[time.Time]
	// slot has a capacity of 1, and is held during a call in slow mode.
	slot chan struct{}
}

func (l *bulkLimiter) enterSlowMode() { l.slowUntil.Store(new(time.Now().Add(slowModeDuration))) }

func (l *bulkLimiter) isInSlowMode() bool {
	slowUntil := l.slowUntil.Load()
	return slowUntil != nil && time.Now().Before(*slowUntil)
}

// callBulk is callBytes for a large reply, which may take as long as its bytes keep arriving.
func (c *Client) callBulk(ctx context.Context, peer chain.ValidatorID, method string, request any) ([]byte, error) {
	// A hedged request must not wait for the slot, which the request to the slow peer holds.
	idleTimeout, isSlow := bulkIdleTimeout, c.bulk.isInSlowMode() && ctx.Value(hedgedRequestKey{}) == nil
	if isSlow {
		select {
		case c.bulk.slot <- struct{}{}:
			defer func() { <-c.bulk.slot }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		idleTimeout = slowIdleTimeout
	}
	startedAt := time.Now()
	reply, err := c.callBytes(p2p.WithIdleTimeout(ctx, idleTimeout), bulkTimeout, peer, method, request)
	if elapsed := time.Since(startedAt); elapsed > bulkTimeout/2 || isSlow && err == nil && elapsed > bulkIdleTimeout {
		c.bulk.enterSlowMode()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", errBulkTimeout, err)
	}
	return reply, err
}
