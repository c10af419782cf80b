// Package transport is a process's access to the network. OS uses the kernel's sockets, and package
// virtual connects many nodes inside one process, so that they can run under testing/synctest.
package transport

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// BatchSize is the most datagrams that one system call sends or receives.
const BatchSize = 32

// Host opens the sockets of one machine. It is safe for concurrent use.
type Host interface {
	// Listen and DialContext are those of package net for TCP. HTTP uses them.
	Listen(address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	// BindPort binds the same port for TCP and UDP. For port 0 it finds one that is free for both.
	BindPort(address netip.AddrPort) (StreamListener, PacketSocket, error)
	DialStream(ctx context.Context, address netip.AddrPort) (Stream, error)
	// LookupIP returns at least one address of hostName, or an error.
	LookupIP(ctx context.Context, hostName string) ([]netip.Addr, error)
	IsLocalIP(ip netip.Addr) bool
	// FindOutboundIP returns the machine's address on the route to peer, or the zero value. It sends nothing.
	FindOutboundIP(peer netip.AddrPort) netip.Addr
}

// Stream is a TCP connection without keep-alive probes. Its addresses are of type *net.TCPAddr.
type Stream interface {
	net.Conn
	// SetAcknowledgementTimeout aborts the connection when sent data stays unacknowledged for timeout,
	// instead of retransmitting at ever longer intervals.
	SetAcknowledgementTimeout(timeout time.Duration) error
	// WriteAvailable writes as much of data as fits without waiting, and ignores the deadline. After an error, which
	// a later Write reports, it returns 0. It must not run during a Write.
	WriteAvailable(data []byte) (length int)
	// HasUnreadData reports whether data has arrived that Read has not returned. It does not block.
	HasUnreadData() bool
}

// StreamListener accepts the connections to one port.
type StreamListener interface {
	net.Listener
	AcceptStream() (Stream, error)
}

// Packet is the bytes of one datagram, and its source or destination.
type Packet struct {
	Address netip.AddrPort
	Data    []byte
}

// BatchHandler takes received datagrams and the mean time that they have waited in the socket.
type BatchHandler func(batch []Packet, queueTime time.Duration)

// PacketSocket sends and receives datagrams. One goroutine at a time may send, and one may receive.
type PacketSocket interface {
	// SendBatch sends up to BatchSize datagrams without blocking, and skips those that the kernel refuses.
	SendBatch(batch []Packet) (sentCount int)
	// ReceiveBatches calls handleBatch with each batch received, and with a possibly empty one after
	// the deadline of WakeBy, until the socket is closed. The batch is valid during the call, and its datagrams
	// are truncated to bufferSize. While datagrams or deadlines keep coming, it may read only once in interval.
	ReceiveBatches(bufferSize int, interval time.Duration, handleBatch BatchHandler) error
	// WakeBy ends the current or next wait at deadline, or at the end of the interval that includes it.
	// Any goroutine may call it. Each read may forget the earlier calls.
	WakeBy(deadline time.Time)
	// Close ends ReceiveBatches and releases the port.
	Close() error
}

// NewBatch allocates BatchSize packets of bufferSize bytes.
func NewBatch(bufferSize int) []Packet {
	batch := make([]Packet, BatchSize)
	for index := range batch {
		batch[index].Data = make([]byte, bufferSize)
	}
	return batch
}

// GetBoundAddress returns the address of a TCP listener.
func GetBoundAddress(listener net.Listener) netip.AddrPort {
	return UnmapAddress(listener.Addr().(*net.TCPAddr).AddrPort())
}

// UnmapAddress converts an IPv4-mapped IPv6 address to IPv4.
func UnmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
