package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

// evictionRetryInterval is how often a full slotTable is searched again for a free or idle slot.
const evictionRetryInterval = 20 * time.Millisecond

// slotTable bounds the number of long-lived holders, such as connections. When it is full, a new
// holder evicts the one that has been idle longest, so idle holders never keep others out.
type slotTable struct {
	capacity    int
	minIdleTime time.Duration

	mutex sync.Mutex
	slots map[*slot]struct{}
}

type slot struct {
	// idleSince is nil while the holder is busy.
	idleSince atomic.Pointer[time.Time]
	// evict makes the holder end. It must not block.
	evict func()
}

func newSlotTable(capacity int, minIdleTime time.Duration) *slotTable {
	return &slotTable{capacity: capacity, minIdleTime: minIdleTime, slots: map[*slot]struct{}{}}
}

// acquire returns an idle slot, which the caller must release, or nil if ctx ends first.
func (t *slotTable) acquire(ctx context.Context, evict func()) *slot {
	added := &slot{evict: evict}
	for ; ctx.Err() == nil; clock.Sleep(ctx, evictionRetryInterval) {
		if isAdded, evicted := t.addSlot(added); isAdded {
			if evicted != nil {
				evicted.evict()
			}
			return added
		}
	}
	return nil
}

func (t *slotTable) addSlot(added *slot) (isAdded bool, evicted *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.slots) >= t.capacity {
		earliest := time.Now().Add(-t.minIdleTime)
		for held := range t.slots {
			if idleSince := held.idleSince.Load(); idleSince != nil && idleSince.Before(earliest) {
				earliest, evicted = *idleSince, held
			}
		}
		if evicted == nil {
			return false, nil
		}
		delete(t.slots, evicted)
	}
	added.setIdle(true)
	t.slots[added] = struct{}{}
	return true, evicted
}

func (t *slotTable) release(held *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.slots, held)
}

// setIdle marks the holder as busy, or as idle from now on unless it is idle already.
func (s *slot) setIdle(isIdle bool) {
	if !isIdle {
		s.idleSince.Store(nil)
	} else if s.idleSince.Load() == nil {
		s.idleSince.Store(new(time.Now()))
	}
}

// connection is a client's connection. It carries one request at a time.
type connection struct {
	net.Conn
	slot *slot
	// turnSize is how many transfers it may check in one turn of the checkBudget. It grows with the
	// valid ones, so a connection that is new or wastes its turns takes little from the others.
	turnSize int
}

type connectionKey struct{}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// limitedListener accepts a connection once it has a slot for it. Further ones wait in the backlog.
type limitedListener struct {
	net.Listener
	ctx   context.Context
	slots *slotTable
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	closeConnection := func() { _ = accepted.Close() } // The connection is dropped in any case.
	held := l.slots.acquire(l.ctx, closeConnection)
	if held == nil {
		closeConnection()
		return nil, http.ErrServerClosed
	}
	return &connection{Conn: accepted, slot: held, turnSize: minTurnSize}, nil
}

// attachTo makes server report the states of its connections. One that has not sent a whole request
// header counts as idle.
func (l *limitedListener) attachTo(server *http.Server) {
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, accepted)
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		if held := accepted.(*connection).slot; state == http.StateClosed {
			l.slots.release(held)
		} else {
			held.setIdle(state != http.StateActive)
		}
	}
}
