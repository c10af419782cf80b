package statesync

import (
	"context"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// maxServedBytesPerSecond keeps the bulk replies of one node to about 3% of a core. A new node
	// needs at most 60 MB at the reference load, and gets them from several peers.
	maxServedBytesPerSecond = 16 << 20
	// maxPacedRequests leaves a quarter of the network's served calls to look-ups and surveys. A further
	// request is refused, and its sender turns to another peer.
	maxPacedRequests = 12
)

// errTooManyDownloads must keep its text, by which release 4 recognizes it.
var errTooManyDownloads = &p2p.RemoteError{Message: "other peers are downloading from this node", IsBusy: true}

// pacer builds one bulk reply at a time, with a pause after each. Consensus thus waits behind one reply
// at most, however many peers catch up at once.
type pacer struct {
	// nextAt holds the earliest time for the next reply. Whoever has taken the value may build one.
	nextAt         chan time.Time
	bytesPerSecond float64
	maxRequests    int32
	requestCount   atomic.Int32
}

func newPacer(bytesPerSecond float64, maxRequests int32) *pacer {
	p := &pacer{nextAt: make(chan time.Time, 1), bytesPerSecond: bytesPerSecond, maxRequests: maxRequests}
	p.nextAt <- time.Time{}
	return p
}

func (p *pacer) buildReply(ctx context.Context, build func() ([]byte, error)) (reply []byte, err error) {
	defer p.requestCount.Add(-1)
	if p.requestCount.Add(1) > p.maxRequests {
		return nil, errTooManyDownloads
	}
	var nextAt time.Time
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case nextAt = <-p.nextAt:
	}
	defer func() { p.nextAt <- nextAt }()
	if delay := time.Until(nextAt); delay > 0 && !clock.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	startedAt := time.Now()
	reply, err = build()
	nextAt = startedAt.Add(time.Duration(float64(len(reply)) / p.bytesPerSecond * float64(time.Second)))
	return reply, err
}
