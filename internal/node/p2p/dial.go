package p2p

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"rowena.example/snownet/internal/platform/transport"
)

// errAttemptEvicted ends a connection attempt whose socket another attempt needed.
var errAttemptEvicted = errors.New("too many connection attempts are in progress")

type connectionAttempt struct {
	address netip.AddrPort
	cancel  context.CancelCauseFunc
	// ended is closed once the attempt has connected or closed its socket.
	ended chan struct{}
}

// attemptTable bounds the sockets of connection attempts. While it is full, a new attempt replaces the
// oldest one to the address that has the most, so silent peers cannot keep a node from reaching others.
type attemptTable struct {
	capacity int

	mutex sync.Mutex
	// pending is in order of arrival.
	pending []*connectionAttempt
}

// runAttempt calls connect once it has a slot. It returns errAttemptEvicted if it loses that slot.
func (t *attemptTable) runAttempt(ctx context.Context, address netip.AddrPort, connect func(context.Context) (transport.Stream, error)) (transport.Stream, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	attempt := &connectionAttempt{address, cancel, make(chan struct{})}
	defer t.removeAttempt(attempt)
	if evicted := t.addAttempt(attempt); evicted != nil {
		evicted.cancel(errAttemptEvicted)
		<-evicted.ended
	}
	connection, err := connect(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errAttemptEvicted) {
		return nil, errAttemptEvicted
	}
	return connection, err
}

func (t *attemptTable) addAttempt(attempt *connectionAttempt) (evicted *connectionAttempt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) >= t.capacity {
		counts := map[netip.AddrPort]int{}
		var busiest netip.AddrPort
		for _, other := range t.pending {
			if counts[other.address]++; counts[other.address] > counts[busiest] {
				busiest = other.address
			}
		}
		index := slices.IndexFunc(t.pending, func(other *connectionAttempt) bool { return other.address == busiest })
		evicted = t.pending[index]
		t.pending = slices.Delete(t.pending, index, index+1)
	}
	t.pending = append(t.pending, attempt)
	return evicted
}

func (t *attemptTable) removeAttempt(attempt *connectionAttempt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(other *connectionAttempt) bool { return other == attempt })
	close(attempt.ended)
}
