package p2p

import (
	"context"
	"slices"
	"sync"
	"time"
)

// coarseTimers are timers that the receiving goroutine fires when it is awake anyway. A Go timer costs
// a wake-up of the process and several of the runtime's monitor thread. See journal/commit-cost.md.
type coarseTimers struct {
	mutex sync.Mutex
	// pending has one entry for each call of After that is not due yet.
	pending []coarseTimer
}

type coarseTimer struct {
	// The timer fires at the first wake-up from dueAt on, and causes one at latestAt.
	dueAt, latestAt time.Duration
	fired           chan struct{}
}

// fireDue returns the earliest latestAt of the timers that remain, or 0.
func (t *coarseTimers) fireDue(now time.Duration) (deadline time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(timer coarseTimer) bool {
		if timer.dueAt <= now {
			close(timer.fired)
		} else if deadline == 0 || timer.latestAt < deadline {
			deadline = timer.latestAt
		}
		return timer.dueAt <= now
	})
	return deadline
}

// After returns a channel that is closed after delay, or up to half of delay later, while Run runs.
// It is for periodic work, and costs no wake-up while datagrams keep arriving.
func (n *Network) After(delay time.Duration) <-chan struct{} {
	dueAt := n.getTime() + delay
	timer := coarseTimer{dueAt, dueAt + delay/2, make(chan struct{})}
	n.timers.mutex.Lock()
	n.timers.pending = append(n.timers.pending, timer)
	n.timers.mutex.Unlock()
	n.socket.WakeBy(n.startedAt.Add(timer.latestAt))
	return timer.fired
}

// Sleep waits for After, and returns false if ctx ends first.
func (n *Network) Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-n.After(delay):
		return true
	}
}
