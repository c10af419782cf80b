package statesync

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// A node starts a look-up at peers every minLookupInterval at most. A busy peer raises that interval by half, up to
	// maxLookupInterval, and it halves again in each lookupIntervalHalfLife.
	minLookupInterval, maxLookupInterval = time.Millisecond, time.Second
	lookupIntervalHalfLife               = time.Second
	// The downloads of one node leave half of a peer's rate to the others.
	maxLookupBytesPerSecond = maxServedBytesPerSecond / 2
)

var errLookupsThrottled = errors.New("its look-ups at peers have reached their budget")

// lookupThrottle bounds the calls and the bytes of a node's look-ups at peers. A peer that is over its own
// budget thus gets about two refused calls a second from each node, however many clients wait there.
type lookupThrottle struct {
	// queue admits waiters in order of arrival.
	queue *semaphore.Weighted

	mutex sync.Mutex
	// No look-up starts before nextAt. The interval between them was raised to raisedInterval at raisedAt.
	nextAt, raisedAt time.Time
	raisedInterval   time.Duration
}

// waitForTurn returns once the caller may start a look-up. It waits for only two thirds of the time that ctx has left, so
// that the head of a long queue still has time for its calls.
func (t *lookupThrottle) waitForTurn(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*time.Until(deadline)/3)
		defer cancel()
	}
	if t.queue.Acquire(ctx, 1) != nil {
		return errLookupsThrottled
	}
	defer t.queue.Release(1)
	for delay := t.takeTurn(); delay > 0; delay = t.takeTurn() {
		if !clock.Sleep(ctx, delay) {
			return errLookupsThrottled
		}
	}
	return nil
}

// takeTurn takes the next turn if it is due, and otherwise returns the time until then.
func (t *lookupThrottle) takeTurn() (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delay = time.Until(t.nextAt); delay <= 0 {
		t.nextAt = time.Now().Add(t.getInterval())
	}
	return delay
}

// getInterval requires t.mutex.
func (t *lookupThrottle) getInterval() time.Duration {
	return max(time.Duration(float64(t.raisedInterval)*math.Exp2(-float64(time.Since(t.raisedAt))/float64(lookupIntervalHalfLife))), minLookupInterval)
}

// recordBusyPeer takes a refused look-up that began at startedAt, and that no other peer answered.
// It counts only once the peer's queue has had time to follow the last one.
func (t *lookupThrottle) recordBusyPeer(startedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if startedAt.Sub(t.raisedAt) > busyRetryInterval/2 {
		t.raisedInterval, t.raisedAt = min(3*t.getInterval()/2, maxLookupInterval), time.Now()
	}
}

// recordDownload delays further look-ups until byteCount is within maxLookupBytesPerSecond.
func (t *lookupThrottle) recordDownload(byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextAt = time.Now().Add(max(time.Until(t.nextAt), 0) + time.Duration(byteCount)*time.Second/maxLookupBytesPerSecond)
}
