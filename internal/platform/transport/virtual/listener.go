package virtual

import (
	"net"
	"net/netip"
	"sync"

	"rowena.example/snownet/internal/platform/transport"
)

type listener struct {
	network  *Network
	address  netip.AddrPort
	changed  *sync.Cond
	backlog  []*stream
	isClosed bool
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) { return l.AcceptStream() }

func (l *listener) AcceptStream() (transport.Stream, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for ; !l.isClosed; l.changed.Wait() {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
	}
	return nil, newSocketError("accept", l.address, net.ErrClosed)
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.isClosed {
		return newSocketError("close", l.address, net.ErrClosed)
	}
	l.isClosed = true
	delete(l.network.listeners, l.address)
	for _, unaccepted := range l.backlog {
		unaccepted.closeWithError(net.ErrClosed)
	}
	l.changed.Broadcast()
	return nil
}
