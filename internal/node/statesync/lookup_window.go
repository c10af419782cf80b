package statesync

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// The window of a peer begins at initialLookupWindow calls. An answer adds one if the window was full, up to
	// maxLookupWindow, and a refusal or timeout halves it. The initial windows of 500 nodes fit in an archive's 1,024 streams.
	initialLookupWindow, maxLookupWindow = 2, 32
	// maxLookupWindowCount bounds Client.lookupWindows. A full map is emptied.
	maxLookupWindowCount = 4096
	// bypassInterval is how often look-ups that wait for an archive may ask a peer which is not known to have their heights.
	bypassInterval = 250 * time.Millisecond
)

var errLookupWindowFull = fmt.Errorf("%w: earlier look-ups of this node are waiting for it", p2p.ErrBusy)

// lookupWindow bounds the concurrent look-up calls to one peer. Each needs a stream, and a TLS handshake is outside every
// budget. So a slow peer must never cause more of them: look-ups wait here, and one that ends leaves its call running,
// because a cancellation would close the stream.
type lookupWindow struct {
	// queue admits waiters in order of arrival. The first one waits for callEnded, which has a capacity of 1.
	queue        *semaphore.Weighted
	callEnded    chan struct{}
	waitingCount atomic.Int32

	mutex                 sync.Mutex
	size, openCount       int
	answeredAt, refusedAt time.Time
	// searched has the heights of the peer's last report.
	searched   []interval.Range
	bypassedAt time.Time
}

func (c *Client) getLookupWindow(peer chain.ValidatorID) *lookupWindow {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lookupWindows[peer] == nil {
		if len(c.lookupWindows) >= maxLookupWindowCount {
			clear(c.lookupWindows)
		}
		c.lookupWindows[peer] = &lookupWindow{queue: semaphore.NewWeighted(1), callEnded: make(chan struct{}, 1), size: initialLookupWindow}
	}
	return c.lookupWindows[peer]
}

// callWithinWindow is callJSON for methodNonce. If ctx ends first, the call continues for up to queryTimeout or until the network closes.
func callWithinWindow[Reply any](ctx context.Context, c *Client, peer chain.ValidatorID, request nonceRequest) (reply Reply, err error) {
	window := c.getLookupWindow(peer)
	if err := window.waitToBeginCall(ctx); err != nil {
		return reply, fmt.Errorf("wait for earlier look-ups at validator %s: %w", peer, err)
	}
	var received Reply
	result := make(chan error, 1)
	go func() {
		var err error
		received, err = callJSON[Reply](context.WithoutCancel(ctx), c, peer, methodNonce, request)
		window.endCall(err)
		result <- err
	}()
	select {
	case err := <-result:
		return received, err
	case <-ctx.Done():
		return reply, fmt.Errorf("look-up at validator %s: %w", peer, ctx.Err())
	}
}

// waitToBeginCall waits for up to queryTimeout. Unless it fails, the caller must call endCall. It returns errLookupWindowFull if the
// peer is alive but has a backlog, or refuses another call meanwhile: only the throttle may pace calls to a busy peer.
func (w *lookupWindow) waitToBeginCall(ctx context.Context) error {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	w.waitingCount.Add(1)
	defer w.waitingCount.Add(-1)
	if w.queue.Acquire(ctx, 1) == nil {
		defer w.queue.Release(1)
		for ctx.Err() == nil {
			if hasBegun, err := w.tryBeginCall(startedAt); hasBegun || err != nil {
				return err
			}
			select {
			case <-w.callEnded:
			case <-ctx.Done():
			}
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && w.hasAnsweredSince(startedAt) {
		return errLookupWindowFull
	}
	return ctx.Err()
}

func (w *lookupWindow) tryBeginCall(waitingSince time.Time) (hasBegun bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.refusedAt.After(waitingSince) {
		return false, errLookupWindowFull
	} else if w.openCount >= w.size {
		return false, nil
	}
	w.openCount++
	return true, nil
}

func (w *lookupWindow) endCall(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if errors.Is(err, p2p.ErrBusy) {
		w.refusedAt = time.Now()
	}
	if err != nil {
		w.size = max(w.size/2, 1)
	} else if w.answeredAt = time.Now(); w.openCount+int(w.waitingCount.Load()) >= w.size {
		w.size = min(w.size+1, maxLookupWindow)
	}
	w.openCount--
	select {
	case w.callEnded <- struct{}{}:
	default:
	}
}

func (w *lookupWindow) hasAnsweredSince(start time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.answeredAt.After(start)
}

func (w *lookupWindow) setSearched(heights []interval.Range) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.searched = heights
}

// tryBypassArchives reports whether a look-up in heights may ask the peer while an archive can still answer. Most peers
// have pruned the same heights as this node, so a slow or busy archive would otherwise multiply the calls in vain.
func (w *lookupWindow) tryBypassArchives(heights []interval.Range) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(interval.Intersect(w.searched, heights)) == 0 && time.Since(w.bypassedAt) < bypassInterval {
		return false
	}
	w.bypassedAt = time.Now()
	return true
}
