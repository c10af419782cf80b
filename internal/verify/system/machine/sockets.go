package machine

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/transport"
)

// sockets is the transport.Host of one process, whose death closes them.
type sockets struct {
	transport.Host
	process *Process
}

// addResource closes resource when the process exits, or at once if it has.
func (p *Process) addResource(resource io.Closer) error {
	err := p.runLocked(func() error {
		p.resources[resource] = true
		return nil
	})
	if err != nil {
		_ = resource.Close()
	}
	return err
}

// closeResource closes resource once the process is not paused.
func (p *Process) closeResource(resource io.Closer) error {
	return p.runLocked(func() error {
		closeNow := func() error {
			delete(p.resources, resource)
			return resource.Close()
		}
		if p.resumed == nil {
			return closeNow()
		}
		p.deferredCalls = append(p.deferredCalls, func() { _ = closeNow() })
		return nil
	})
}

func (s sockets) Listen(address string) (net.Listener, error) {
	var opened net.Listener
	err := s.process.runLocked(func() (err error) {
		if opened, err = s.Host.Listen(address); err == nil {
			s.process.resources[opened] = true
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return listener{opened.(transport.StreamListener), s.process}, nil
}

func (s sockets) BindPort(address netip.AddrPort) (streams transport.StreamListener, packets transport.PacketSocket, err error) {
	err = s.process.runLocked(func() (err error) {
		if streams, packets, err = s.Host.BindPort(address); err == nil {
			s.process.resources[streams], s.process.resources[packets] = true, true
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return listener{streams, s.process}, packetSocket{packets, s.process}, nil
}

func (s sockets) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return s.DialStream(ctx, remote)
}

func (s sockets) DialStream(ctx context.Context, address netip.AddrPort) (transport.Stream, error) {
	if err := s.process.waitUntilScheduled(); err != nil {
		return nil, err
	}
	return s.process.wrapStream(s.Host.DialStream(ctx, address))
}

func (p *Process) wrapStream(opened transport.Stream, err error) (transport.Stream, error) {
	if err == nil {
		err = p.addResource(opened)
	}
	if err == nil {
		err = p.waitUntilScheduled()
	}
	if err != nil {
		return nil, err
	}
	return stream{opened, p}, nil
}

type listener struct {
	transport.StreamListener
	process *Process
}

func (l listener) Accept() (net.Conn, error) { return l.AcceptStream() }

func (l listener) AcceptStream() (transport.Stream, error) {
	return l.process.wrapStream(l.StreamListener.AcceptStream())
}

func (l listener) Close() error { return l.process.closeResource(l.StreamListener) }

type stream struct {
	transport.Stream
	process *Process
}

func (s stream) Read(buffer []byte) (int, error) {
	count, err := s.Stream.Read(buffer)
	if err := s.process.waitUntilScheduled(); err != nil {
		return 0, err
	}
	return count, err
}

// Write does not wait for the end of a pause, because its caller may hold a mutex, which would stop the virtual time.
func (s stream) Write(data []byte) (int, error) {
	isDeferred := false
	err := s.process.runLocked(func() error {
		if isDeferred = s.process.resumed != nil; isDeferred {
			deferred := bytes.Clone(data)
			s.process.deferredCalls = append(s.process.deferredCalls, func() { s.writeWithoutWaiting(deferred) })
		}
		return nil
	})
	if err != nil {
		return 0, err
	} else if isDeferred {
		return len(data), nil
	}
	return s.Stream.Write(data)
}

// writeWithoutWaiting closes the stream if data does not fit its window, as an expired deadline would.
func (s stream) writeWithoutWaiting(data []byte) {
	if !s.Stream.(interface{ TryWrite([]byte) bool }).TryWrite(data) {
		_ = s.Stream.Close()
	}
}

func (s stream) Close() error { return s.process.closeResource(s.Stream) }

type packetSocket struct {
	transport.PacketSocket
	process *Process
}

func (s packetSocket) SendBatch(batch []transport.Packet) int {
	if s.process.GetState() != process.Running {
		return len(batch)
	}
	return s.PacketSocket.SendBatch(batch)
}

func (s packetSocket) ReceiveBatches(bufferSize int, interval time.Duration, handleBatch transport.BatchHandler) error {
	return s.PacketSocket.ReceiveBatches(bufferSize, interval, func(batch []transport.Packet, queueTime time.Duration) {
		if s.process.waitUntilScheduled() == nil {
			handleBatch(batch, queueTime)
		}
	})
}

func (s packetSocket) Close() error { return s.process.closeResource(s.PacketSocket) }
