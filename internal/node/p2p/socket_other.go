//go:build !linux

package p2p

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

func (s *packetSocket) wakeBy(deadline time.Time) {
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

func (s *packetSocket) sendBatch(batch []rawPacket) (sentCount int) {
	for _, outgoing := range batch {
		if _, err := s.WriteToUDPAddrPort(outgoing.data, outgoing.address); err == nil {
			sentCount++
		}
	}
	return sentCount
}

func (s *packetSocket) receiveBatches(_ time.Duration, handleBatch batchHandler) error {
	batch := newPacketBatch()[:1]
	buffer := batch[0].data
	for {
		length, source, err := s.ReadFromUDPAddrPort(buffer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			s.clearDeadline()
			handleBatch(nil, 0)
		case err != nil:
			return err
		default:
			batch[0] = rawPacket{unmapAddress(source), buffer[:length]}
			handleBatch(batch, 0)
		}
	}
}

// setAcknowledgementTimeout has no portable form. Write deadlines detect a dead stream instead.
func setAcknowledgementTimeout(*net.TCPConn, time.Duration) error { return nil }
