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

const (
	// evictionInterval is how often a waiter for a slot looks again for a holder to evict.
	evictionInterval = 100 * time.Millisecond
	// Only the first maxEvictors waiters of a limit look for one, since each needs a goroutine and a timer for that.
	maxEvictors = 64
)

// concurrencyLimit bounds the number of connections or requests of one kind. They get slots in
// order of arrival. One that finds none evicts the holder that has waited longest for its client, if
// that is at least minIdleTime, so idle or slow clients never keep others out.
type concurrencyLimit struct {
	kind        string
	capacity    int
	minIdleTime time.Duration
	// If sharesTime, a waiter that has found no idle holder for busyEvictionDelay evicts the oldest
	// one that is at least minIdleTime old, so that holders which never end take turns.
	sharesTime bool
	// If isEvictionDisabled, waiters do not poll for an idle holder.
	isEvictionDisabled bool
	slots, evictors    *semaphore.Weighted

	mutex     sync.Mutex
	evictable map[*slot]struct{}
}

// slot is one holder of a concurrencyLimit.
type slot struct {
	limit *concurrencyLimit
	// weight is the part of the limit's capacity that the holder uses.
	weight     int
	acquiredAt time.Time
	// idleSince is nil unless the holder is waiting for its client.
	idleSince atomic.Pointer[time.Time]
	// evict makes the holder end and release the slot.
	evict      func()
	isReleased atomic.Bool
}

func newConcurrencyLimit(kind string, capacity int, minIdleTime time.Duration) *concurrencyLimit {
	return &concurrencyLimit{
		kind: kind, capacity: capacity, minIdleTime: minIdleTime, evictable: map[*slot]struct{}{},
		slots: semaphore.NewWeighted(int64(capacity)), evictors: semaphore.NewWeighted(maxEvictors),
	}
}

// newLookupLimit returns a limit of maxLookups without eviction. A look-up never waits for its client, and
// thousands can queue for a slot, so their polling would take more CPU time than the look-ups.
func newLookupLimit(kind string) *concurrencyLimit {
	limit := newConcurrencyLimit(kind, maxLookups, 0)
	limit.isEvictionDisabled = true
	return limit
}

// acquire waits up to queueTimeout for a slot for the request that ctx belongs to. The caller must
// release it. An eviction closes the request's connection.
func (l *concurrencyLimit) acquire(ctx context.Context) (*slot, error) {
	return l.acquireWeighted(ctx, 1, getConnection(ctx).slot.evict)
}

// acquireForRequest is acquire for a slot that is released once the handler has returned. ctx may end much earlier.
func (l *concurrencyLimit) acquireForRequest(ctx context.Context) error {
	held, err := l.acquire(ctx)
	if err == nil {
		getConnection(ctx).holdForRequest(held)
	}
	return err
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
	switch {
	case l.slots.TryAcquire(int64(weight)):
	case l.isEvictionDisabled:
		if l.slots.Acquire(ctx, int64(weight)) != nil {
			return nil
		}
	case l.evictors.Acquire(ctx, 1) != nil:
		return nil
	default:
		defer l.evictors.Release(1)
		ctx, cancel := context.WithCancel(ctx)
		var evictor sync.WaitGroup
		evictor.Go(func() {
			for startedAt := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, evictionInterval) {
				evicted := l.takeEarliest(func(held *slot) *time.Time { return held.idleSince.Load() })
				if evicted == nil && l.sharesTime && time.Since(startedAt) >= busyEvictionDelay {
					evicted = l.takeEarliest(func(held *slot) *time.Time { return &held.acquiredAt })
				}
				if evicted != nil {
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
	held := &slot{limit: l, weight: weight, acquiredAt: time.Now(), evict: evict}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictable[held] = struct{}{}
	return held
}

// takeEarliest removes the holder for which getTime is earliest, if that is at least minIdleTime ago.
func (l *concurrencyLimit) takeEarliest(getTime func(*slot) *time.Time) (longest *slot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earliest := time.Now().Add(-l.minIdleTime)
	for held := range l.evictable {
		if since := getTime(held); since != nil && since.Before(earliest) {
			earliest, longest = *since, held
		}
	}
	delete(l.evictable, longest)
	return longest
}

// release frees the slot. Further calls do nothing.
func (s *slot) release() {
	if s.isReleased.Swap(true) {
		return
	}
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
