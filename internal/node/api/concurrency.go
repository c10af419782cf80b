package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/clock"
)

// evictionInterval is how often a waiter for a slot looks again for a holder to evict.
const evictionInterval = 100 * time.Millisecond

// concurrencyLimit bounds the number of connections or requests of one kind. They get slots in
// order of arrival. One that finds none evicts the holder that has waited longest for its client, if
// that is at least minIdleTime, so idle or slow clients never keep others out.
type concurrencyLimit struct {
	kind        string
	capacity    int
	minIdleTime time.Duration
	slots       *semaphore.Weighted

	mutex     sync.Mutex
	evictable map[*slot]struct{}
}

// slot is one holder of a concurrencyLimit.
type slot struct {
	limit *concurrencyLimit
	// weight is the part of the limit's capacity that the holder uses.
	weight int
	// idleSince is nil unless the holder is waiting for its client.
	idleSince atomic.Pointer[time.Time]
	// evict makes the holder end and release the slot.
	evict func()
}

func newConcurrencyLimit(kind string, capacity int, minIdleTime time.Duration) *concurrencyLimit {
	return &concurrencyLimit{
		kind: kind, capacity: capacity, minIdleTime: minIdleTime, slots: semaphore.NewWeighted(int64(capacity)), evictable: map[*slot]struct{}{},
	}
}

// acquire waits up to queueTimeout for a slot for the request that ctx belongs to. The caller must
// release it. An eviction closes the request's connection.
func (l *concurrencyLimit) acquire(ctx context.Context) (*slot, error) {
	return l.acquireWeighted(ctx, 1, getConnection(ctx).slot.evict)
}

// acquireWeighted is acquire for weight units of the capacity. An eviction calls evict, at most once.
func (l *concurrencyLimit) acquireWeighted(ctx context.Context, weight int, evict func()) (*slot, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if held := l.waitForSlot(ctx, weight, evict); held != nil {
		return held, nil
	}
	return nil, newError(http.StatusTooManyRequests, client.CodeOverloaded, "the node is at its limit of %d concurrent %s", l.capacity, l.kind)
}

// waitForSlot returns a slot, or nil if ctx ends first.
func (l *concurrencyLimit) waitForSlot(ctx context.Context, weight int, evict func()) *slot {
	if !l.slots.TryAcquire(int64(weight)) {
		ctx, cancel := context.WithCancel(ctx)
		var evictor sync.WaitGroup
		evictor.Go(func() {
			for ; ctx.Err() == nil; clock.Sleep(ctx, evictionInterval) {
				if evicted := l.takeLongestIdle(); evicted != nil {
					evicted.evict()
				}
			}
		})
		err := l.slots.Acquire(ctx, int64(weight))
		cancel()
		if evictor.Wait(); err != nil {
			return nil
		}
	}
	held := &slot{limit: l, weight: weight, evict: evict}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictable[held] = struct{}{}
	return held
}

func (l *concurrencyLimit) takeLongestIdle() (longest *slot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earliest := time.Now().Add(-l.minIdleTime)
	for held := range l.evictable {
		if idleSince := held.idleSince.Load(); idleSince != nil && idleSince.Before(earliest) {
			earliest, longest = *idleSince, held
		}
	}
	delete(l.evictable, longest)
	return longest
}

func (s *slot) release() {
	s.limit.mutex.Lock()
	delete(s.limit.evictable, s)
	s.limit.mutex.Unlock()
	s.limit.slots.Release(int64(s.weight))
}

// setIdle marks the holder as busy, or as idle from now on unless it is idle already.
func (s *slot) setIdle(isIdle bool) {
	if !isIdle {
		s.idleSince.Store(nil)
	} else if s.idleSince.Load() == nil {
		s.idleSince.Store(new(time.Now()))
	}
}
