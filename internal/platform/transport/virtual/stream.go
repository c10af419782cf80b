package virtual

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// windowBytes bounds the data that one end has written and the other has not read. A further Write waits.
const windowBytes = 1 << 20

// segment is the data of one write. Without data it ends the stream.
type segment struct {
	data   []byte
	sentAt time.Time
}

// stream is one end of a connection.
type stream struct {
	network *Network
	address netip.AddrPort
	peer    *stream
	// changed is shared by both ends.
	changed *sync.Cond

	received   bytes.Buffer
	isPeerDone bool
	inFlight   []segment
	// unreadBytes counts inFlight and peer.received.
	unreadBytes int
	// failure is nil while this end is open.
	failure                     error
	readDeadline, writeDeadline time.Time
	acknowledgementTimeout      time.Duration
}

func (n *Network) newStreamPair(local, remote netip.AddrPort) (dialed, accepted *stream) {
	dialed = &stream{network: n, address: local, changed: sync.NewCond(&n.mutex)}
	dialed.peer = &stream{network: n, address: remote, changed: dialed.changed, peer: dialed}
	return dialed, dialed.peer
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; ; s.network.waitForChange(s.changed, s.readDeadline) {
		switch {
		case s.failure != nil:
			return 0, newSocketError("read", s.peer.address, s.failure)
		case hasExpired(s.readDeadline):
			return 0, newSocketError("read", s.peer.address, os.ErrDeadlineExceeded)
		case s.received.Len() > 0:
			length, err := s.received.Read(buffer)
			s.peer.unreadBytes -= length
			s.changed.Broadcast()
			return length, err
		case s.isPeerDone:
			return 0, io.EOF
		}
	}
}

func (s *stream) Write(data []byte) (writtenLength int, err error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for writtenLength < len(data) {
		switch {
		case s.failure != nil:
			return writtenLength, newSocketError("write", s.peer.address, s.failure)
		case hasExpired(s.writeDeadline):
			return writtenLength, newSocketError("write", s.peer.address, os.ErrDeadlineExceeded)
		case s.isPeerDone:
			return writtenLength, newSocketError("write", s.peer.address, syscall.EPIPE)
		case s.unreadBytes == windowBytes:
			s.network.waitForChange(s.changed, s.writeDeadline)
		default:
			length := min(len(data)-writtenLength, windowBytes-s.unreadBytes)
			s.sendSegment(bytes.Clone(data[writtenLength:][:length]))
			writtenLength += length
		}
	}
	return writtenLength, nil
}

// TryWrite sends all of data without waiting, or reports that it has sent nothing.
func (s *stream) TryWrite(data []byte) bool {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.failure != nil || s.unreadBytes+len(data) > windowBytes {
		return false
	} else if len(data) > 0 {
		s.sendSegment(bytes.Clone(data))
	}
	return true
}

func (s *stream) WriteAvailable(data []byte) int {
	if s.TryWrite(data) {
		return len(data)
	}
	return 0
}

func (s *stream) sendSegment(data []byte) {
	s.inFlight, s.unreadBytes = append(s.inFlight, segment{data, time.Now()}), s.unreadBytes+len(data)
	if len(s.inFlight) == 1 {
		s.deliverSegments()
	}
}

// deliverSegments passes on the segments that are due. While any remain, one timer calls it again.
func (s *stream) deliverSegments() {
	defer s.changed.Broadcast()
	link := s.network.getLink(s.address.Addr(), s.peer.address.Addr())
	for ; len(s.inFlight) > 0; s.inFlight = s.inFlight[1:] {
		next := s.inFlight[0]
		age := time.Since(next.sentAt)
		if link.IsCut {
			if s.failure == nil && s.acknowledgementTimeout > 0 && age >= s.acknowledgementTimeout {
				s.inFlight, s.failure = []segment{{sentAt: time.Now()}}, syscall.ETIMEDOUT
			}
			s.network.runAfter(retransmissionInterval, s.deliverSegments)
			return
		} else if age < link.Delay {
			s.network.runAfter(link.Delay-age, s.deliverSegments)
			return
		}
		s.peer.received.Write(next.data)
		s.peer.isPeerDone = next.data == nil
	}
}

// closeWithError ends the stream after the data that is in flight. The caller holds the mutex.
func (s *stream) closeWithError(failure error) {
	if s.failure == nil {
		s.sendSegment(nil)
	}
	s.failure = failure
}

// applyChange calls change with the mutex held, and wakes the calls that wait.
func (s *stream) applyChange(change func()) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	change()
	s.changed.Broadcast()
	return nil
}

func (s *stream) Close() error { return s.applyChange(func() { s.closeWithError(net.ErrClosed) }) }

func (s *stream) SetDeadline(deadline time.Time) error {
	return s.applyChange(func() { s.readDeadline, s.writeDeadline = deadline, deadline })
}

func (s *stream) SetReadDeadline(deadline time.Time) error {
	return s.applyChange(func() { s.readDeadline = deadline })
}

func (s *stream) SetWriteDeadline(deadline time.Time) error {
	return s.applyChange(func() { s.writeDeadline = deadline })
}

func (s *stream) SetAcknowledgementTimeout(timeout time.Duration) error {
	return s.applyChange(func() { s.acknowledgementTimeout = timeout })
}

func (s *stream) HasUnreadData() bool {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	return s.received.Len() > 0
}

func (s *stream) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(s.address) }

func (s *stream) RemoteAddr() net.Addr { return s.peer.LocalAddr() }
