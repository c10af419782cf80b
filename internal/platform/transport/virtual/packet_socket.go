package virtual

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"

	"rowena.example/snownet/internal/platform/transport"
)

// maxQueuedPackets bounds the unread datagrams of a socket. Further ones are dropped.
const maxQueuedPackets = 1024

type packetSocket struct {
	network  *Network
	address  netip.AddrPort
	changed  *sync.Cond
	queue    []transport.Packet
	deadline time.Time
	isClosed bool
}

func (s *packetSocket) SendBatch(batch []transport.Packet) (sentCount int) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s.isClosed {
		return 0
	}
	for _, outgoing := range batch {
		link := n.getLink(s.address.Addr(), outgoing.Address.Addr())
		if link.IsCut {
			continue
		}
		incoming := transport.Packet{Address: s.address, Data: bytes.Clone(outgoing.Data)}
		n.runAfter(link.Delay, func() {
			if target := n.sockets[outgoing.Address]; target != nil && len(target.queue) < maxQueuedPackets {
				target.queue = append(target.queue, incoming)
				target.changed.Broadcast()
			}
		})
	}
	return len(batch)
}

func (s *packetSocket) ReceiveBatches(bufferSize int, _ time.Duration, handleBatch transport.BatchHandler) error {
	for {
		batch, err := s.waitForBatch()
		if err != nil {
			return err
		}
		for index, incoming := range batch {
			batch[index].Data = incoming.Data[:min(len(incoming.Data), bufferSize)]
		}
		handleBatch(batch, 0)
	}
}

func (s *packetSocket) waitForBatch() ([]transport.Packet, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for ; !s.isClosed; s.network.waitForChange(s.changed, s.deadline) {
		if len(s.queue) > 0 || hasExpired(s.deadline) {
			batch := s.queue[:min(len(s.queue), transport.BatchSize)]
			s.queue, s.deadline = s.queue[len(batch):], time.Time{}
			return batch, nil
		}
	}
	return nil, net.ErrClosed
}

func (s *packetSocket) WakeBy(deadline time.Time) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.deadline.IsZero() || deadline.Before(s.deadline) {
		s.deadline = deadline
		s.changed.Broadcast()
	}
}

func (s *packetSocket) Close() error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	delete(s.network.sockets, s.address)
	s.changed.Broadcast()
	return nil
}
