package statesync

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// hedgeDelay is how long a request for about 1 MiB runs before another holder gets the same request.
	hedgeDelay = time.Second
	// hedgeTimeout ends a hedged request, whose holder may be slow too. A new stream delivers 1 MiB in
	// about 10 round trips.
	hedgeTimeout = 5 * time.Second
	// Hedged requests without a result run for 1/hedgeBudgetDivisor of the time, after a burst of
	// hedgeBurst. If this node's own link is the bottleneck, they only take bandwidth from the others.
	hedgeBudgetDivisor = 10
	hedgeBurst         = 2 * hedgeTimeout
	// While the budget is spent, a request with hedgeProbeTimeout after each hedgeProbeInterval detects that
	// the local link has healed. It is charged too, but less than the budget gains in that interval.
	hedgeProbeInterval = 5 * time.Second
	hedgeProbeTimeout  = 300 * time.Millisecond
	// maxTimedPeers bounds replyTimeTable. A full table is emptied.
	maxTimedPeers = 4096
)

// hedgedRequestKey marks the context of a hedged request.
type hedgedRequestKey struct{}

// hedgeLimiter allows one hedged request at a time, within the budget.
type hedgeLimiter struct {
	// slot has a capacity of 1. It is held during a hedged request, and guards refilledAt.
	slot chan struct{}
	// refilledAt is when the whole of hedgeBurst is available again.
	refilledAt time.Time
}

// replyTimeTable holds the duration of the last large request to each peer, or a lower bound if that did not complete.
type replyTimeTable struct {
	mutex     sync.Mutex
	durations map[chain.ValidatorID]time.Duration
}

func (t *replyTimeTable) recordDuration(peer chain.ValidatorID, elapsed time.Duration, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.durations == nil || len(t.durations) >= maxTimedPeers {
		t.durations = map[chain.ValidatorID]time.Duration{}
	}
	if isComplete || elapsed > t.getDuration(peer) {
		t.durations[peer] = elapsed
	}
}

// getDuration ranks an unknown peer before those with an overdue request. It requires t.mutex.
func (t *replyTimeTable) getDuration(peer chain.ValidatorID) time.Duration {
	if duration, isKnown := t.durations[peer]; isKnown {
		return duration
	}
	return hedgeDelay / 2
}

func (t *replyTimeTable) findFastestPeer(peers []chain.ValidatorID) chain.ValidatorID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.MinFunc(peers, func(a, b chain.ValidatorID) int { return cmp.Compare(t.getDuration(a), t.getDuration(b)) })
}

// fetchFunc requests data from peer. Calls run concurrently and may be discarded, so it must not store the reply.
type fetchFunc[Reply any] func(ctx context.Context, peer chain.ValidatorID) (Reply, error)

// downloadFromAny is askAny for a reply of up to about 1 MiB, with hedged requests so that a slow peer does not
// delay it. It calls consume, on the caller's goroutine, for one reply after another until that returns nil.
func downloadFromAny[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, rotation int, fetch fetchFunc[Reply],
	consume func(source chain.ValidatorID, reply Reply) error,
) error {
	hedgePeers := slices.Clone(peers)
	_, err := askAny(ctx, c, peers, rotation, func(peer chain.ValidatorID) (struct{}, error) {
		for {
			reply, source, err := fetchHedged(ctx, c, peer, excludePeer(hedgePeers, peer), fetch)
			if err != nil {
				return struct{}{}, err
			}
			// A fast peer with invalid replies must not keep cancelling the request to a slow, correct one.
			hedgePeers = excludePeer(hedgePeers, source)
			if err := consume(source, reply); err == nil || source == peer || ctx.Err() != nil {
				return struct{}{}, err
			}
			c.recordFailure(source)
		}
	})
	return err
}

func excludePeer(peers []chain.ValidatorID, excluded chain.ValidatorID) []chain.ValidatorID {
	return slices.DeleteFunc(slices.Clone(peers), func(peer chain.ValidatorID) bool { return peer == excluded })
}

// fetchHedged returns the first reply of primary or one of hedgePeers, or else the error of primary. Only a
// complete reply cancels the request to primary, which then counts as failed.
func fetchHedged[Reply any](ctx context.Context, c *Client, primary chain.ValidatorID, hedgePeers []chain.ValidatorID, fetch fetchFunc[Reply]) (Reply, chain.ValidatorID, error) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var hedgedReply Reply
	source, startedAt := primary, time.Now()
	group.Go(func() {
		for clock.Sleep(ctx, hedgeDelay) {
			c.replyTimes.recordDuration(primary, time.Since(startedAt), false)
			for remaining := hedgePeers; len(remaining) > 0 && ctx.Err() == nil; {
				reply, peer, err := sendHedgedRequest(ctx, c, remaining, fetch)
				if err == nil {
					hedgedReply, source = reply, peer
					cancel()
				}
				remaining = excludePeer(remaining, peer)
			}
		}
	})
	reply, err := fetch(ctx, primary)
	c.replyTimes.recordDuration(primary, time.Since(startedAt), err == nil)
	cancel()
	if group.Wait(); err == nil || source == primary {
		return reply, primary, err
	}
	c.recordFailure(primary)
	return hedgedReply, source, nil
}

// sendHedgedRequest waits for c.hedges, and calls fetch for the fastest of peers.
func sendHedgedRequest[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, fetch fetchFunc[Reply]) (reply Reply, peer chain.ValidatorID, err error) {
	limiter := &c.hedges
	select {
	case limiter.slot <- struct{}{}:
		defer func() { <-limiter.slot }()
	case <-ctx.Done():
		return reply, peer, ctx.Err()
	}
	delay := time.Until(limiter.refilledAt.Add(-hedgeBurst * hedgeBudgetDivisor))
	if delay > 0 {
		clock.Sleep(ctx, min(delay, hedgeProbeInterval))
	}
	if ctx.Err() != nil {
		return reply, peer, ctx.Err()
	}
	peer, timeout := c.replyTimes.findFastestPeer(peers), hedgeTimeout
	if delay > hedgeProbeInterval { // Reply times that were measured on a narrow local link do not rank the peers.
		peer, timeout = peers[rand.N(len(peers))], hedgeProbeTimeout
	}
	startedAt := time.Now()
	requestContext, cancel := context.WithTimeout(context.WithValue(ctx, hedgedRequestKey{}, true), timeout)
	defer cancel()
	reply, err = fetch(requestContext, peer)
	if c.replyTimes.recordDuration(peer, time.Since(startedAt), err == nil); err == nil {
		if time.Since(startedAt) <= hedgeProbeTimeout {
			limiter.refilledAt = startedAt
		}
		return reply, peer, nil
	}
	if limiter.refilledAt.Before(startedAt) {
		limiter.refilledAt = startedAt
	}
	limiter.refilledAt = limiter.refilledAt.Add(time.Since(startedAt) * hedgeBudgetDivisor)
	return reply, peer, err
}
