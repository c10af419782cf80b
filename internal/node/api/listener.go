package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

// connection is a client's connection. It carries one request at a time.
type connection struct {
	net.Conn
	slot *slot
	// turnSize is how many transfers it may check in one turn of the checkBudget. It grows with the
	// valid ones, so a connection that is new or wastes its turns takes little from the others.
	turnSize int
	// requestSlots belongs to the handler's goroutine.
	requestSlots []*slot
}

// holdForRequest keeps held until releaseRequestSlots.
func (c *connection) holdForRequest(held *slot) { c.requestSlots = append(c.requestSlots, held) }

func (c *connection) setRequestSlotsIdle() {
	for _, held := range c.requestSlots {
		held.setIdle(true)
	}
}

func (c *connection) releaseRequestSlots() {
	for _, held := range c.requestSlots {
		held.release()
	}
	c.requestSlots = nil
}

// CloseWrite lets net/http half-close the connection after an error response, so that the unread rest of
// the request does not cause a reset that discards the response.
func (c *connection) CloseWrite() error {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return errors.ErrUnsupported
}

type connectionKey struct{}

// getConnection returns the connection of the request that ctx belongs to.
func getConnection(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

// unwrapConnection returns the connection that accepted is, or that carries it.
func unwrapConnection(accepted net.Conn) *connection {
	if encrypted, ok := accepted.(*tls.Conn); ok {
		accepted = encrypted.NetConn()
	}
	return accepted.(*connection)
}

// limitedListener accepts a connection once it has a slot for it. Further ones wait in the backlog.
type limitedListener struct {
	net.Listener
	ctx   context.Context
	slots *concurrencyLimit
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	closeConnection := func() { _ = accepted.Close() } // The connection is dropped in any case.
	held := l.slots.waitForSlot(l.ctx, 1, closeConnection)
	if held == nil {
		closeConnection()
		return nil, http.ErrServerClosed
	}
	held.setIdle(true)
	return &connection{Conn: accepted, slot: held, turnSize: minTurnSize}, nil
}

// attachTo makes server report the states of its connections. One counts as idle, except while
// serveRequest marks it as busy.
func (l *limitedListener) attachTo(server *http.Server) {
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, unwrapConnection(accepted))
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		if held := unwrapConnection(accepted).slot; state == http.StateClosed {
			held.release()
		} else if state != http.StateActive {
			held.setIdle(true)
		}
	}
}
