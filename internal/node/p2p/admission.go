package p2p

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A dialer sends its first bytes right behind the end of the TCP handshake, so silentGrace needs no
	// allowance for a round trip. handshakeGrace covers two round trips on a busy machine.
	silentGrace    = 50 * time.Millisecond
	handshakeGrace = time.Second
	// failuresPerSuccess is the ratio of failed to completed handshakes above which failureExcess grows.
	failuresPerSuccess = 4
)

type pendingHandshake struct {
	*stream
	source     netip.Addr
	acceptedAt time.Time
}

// isSilent reports whether the dialer has sent nothing, even if this process is too busy to read.
func (p pendingHandshake) isSilent() bool {
	return !p.tcp.HasUnreadData() && !p.tcp.hasReceived.Load()
}

// handshakeTable bounds the accepted connections that have not authenticated yet. While it is full,
// a new connection replaces one that has had its grace period, so idle connections cannot keep peers
// out. A burst of real peers waits in the kernel's accept queue instead. While nearly all handshakes
// fail, every grace period is silentGrace, so that the queue moves faster than a dial times out.
type handshakeTable struct {
	capacity int
	// removed signals that pending has become shorter.
	removed chan struct{}

	mutex sync.Mutex
	// pending is in order of arrival.
	pending []pendingHandshake
	// failureExcess is from 0 to twice the capacity. From capacity on, it shortens the grace period.
	failureExcess int
}

func newHandshakeTable(capacity int) *handshakeTable {
	return &handshakeTable{capacity: capacity, removed: make(chan struct{}, 1)}
}

// admitStream adds s once there is room, unless ctx ends first. One goroutine may call it.
func (t *handshakeTable) admitStream(ctx context.Context, s *stream) (evictedCount int) {
	for ctx.Err() == nil {
		t.mutex.Lock()
		if len(t.pending) >= t.capacity {
			if index := t.findEvictable(); index >= 0 {
				t.pending[index].close()
				t.pending, evictedCount = slices.Delete(t.pending, index, index+1), 1
			}
		}
		hasRoom := len(t.pending) < t.capacity
		if hasRoom {
			t.pending = append(t.pending, pendingHandshake{s, s.tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), time.Now()})
		}
		t.mutex.Unlock()
		if hasRoom {
			break
		}
		select {
		case <-t.removed:
		case <-time.After(silentGrace / 2):
		}
	}
	return evictedCount
}

// findEvictable returns the index of the oldest silent connection, or else of the oldest one from the
// source that has the most, or -1.
func (t *handshakeTable) findEvictable() int {
	now, counts := time.Now(), map[netip.Addr]int{}
	var busiest netip.Addr
	for index, candidate := range t.pending {
		if now.Sub(candidate.acceptedAt) >= silentGrace && !candidate.tcp.hasReceived.Load() && candidate.isSilent() {
			return index
		}
		if counts[candidate.source]++; counts[candidate.source] > counts[busiest] {
			busiest = candidate.source
		}
	}
	grace := handshakeGrace
	if t.failureExcess >= t.capacity {
		grace = silentGrace
	}
	return slices.IndexFunc(t.pending, func(candidate pendingHandshake) bool {
		return candidate.source == busiest && now.Sub(candidate.acceptedAt) >= grace
	})
}

func (t *handshakeTable) removeStream(s *stream, isAuthenticated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAuthenticated {
		t.failureExcess = max(0, t.failureExcess-failuresPerSuccess)
	} else {
		t.failureExcess = min(2*t.capacity, t.failureExcess+1)
	}
	t.pending = slices.DeleteFunc(t.pending, func(candidate pendingHandshake) bool { return candidate.stream == s })
	select {
	case t.removed <- struct{}{}:
	default:
	}
}
