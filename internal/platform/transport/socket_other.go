//go:build !linux

package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// packetSocket is the portable implementation of socket_linux.go: one datagram a system call.
type packetSocket struct {
	*net.UDPConn
	deadlineMutex sync.Mutex
	deadline      time.Time
}

func newPacketSocket(connection *net.UDPConn) (*packetSocket, error) {
	return &packetSocket{UDPConn: connection}, nil
}

func (s *packetSocket) WakeBy(deadline time.Time) {
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	if s.deadline.IsZero() || deadline.Before(s.deadline) {
		s.deadline = deadline
		_ = s.SetReadDeadline(deadline) // If the socket is closed, the next read says so.
	}
}

func (s *packetSocket) clearDeadline() {
	s.deadlineMutex.Lock()
	defer s.deadlineMutex.Unlock()
	s.deadline = time.Time{}
	_ = s.SetReadDeadline(s.deadline)
}

func (s *packetSocket) SendBatch(batch []Packet) (sentCount int) {
	for _, outgoing := range batch {
		if _, err := s.WriteToUDPAddrPort(outgoing.Data, outgoing.Address); err == nil {
			sentCount++
		}
	}
	return sentCount
}

func (s *packetSocket) ReceiveBatches(bufferSize int, _ time.Duration, handleBatch BatchHandler) error {
	batch := NewBatch(bufferSize)[:1]
	buffer := batch[0].Data
	for {
		length, source, err := s.ReadFromUDPAddrPort(buffer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			s.clearDeadline()
			handleBatch(nil, 0)
		case err != nil:
			return err
		default:
			batch[0] = Packet{UnmapAddress(source), buffer[:length]}
			handleBatch(batch, 0)
		}
	}
}

// SetAcknowledgementTimeout has no portable form. Write deadlines detect a dead stream instead.
func (tcpStream) SetAcknowledgementTimeout(time.Duration) error { return nil }

func (tcpStream) WriteAvailable([]byte) int { return 0 }
