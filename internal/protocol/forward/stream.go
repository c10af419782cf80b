package forward

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// minStreamedCount waiting transfers are worth the handshake of a stream.
	minStreamedCount = 3 * message.TransfersPerDatagram
	// probeInterval is the least time between the probes of one stream.
	probeInterval = time.Second
)

// stream is the state of the pool's stream to the proposer. A packet costs its receiver the same whatever
// its size, so datagrams alone would saturate the proposer's core under a heavy load or a backlog.
type stream struct {
	peer chain.ValidatorID
	// isOpen says that peer has acknowledged the batch probeStamp. The last empty batch was sent at probedAt.
	isOpen     bool
	probeStamp uint64
	probedAt   time.Duration
}

// prepareStream reports whether the stream to peer works, and probes it if the pool needs it.
func (f *Forwarder) prepareStream(peer chain.ValidatorID) bool {
	s := &f.stream
	if s.peer != peer {
		*s = stream{peer: peer, probedAt: -probeInterval}
	}
	if !s.isOpen && f.pool.CountWaiting() >= minStreamedCount && f.step.Now-s.probedAt >= probeInterval {
		probe := message.Transfers{Stamp: f.step.NewStamp()}
		s.probeStamp, s.probedAt = probe.Stamp, f.step.Now
		f.step.SendLargePacket(peer, message.KindTransfers, probe.AppendEncoded)
	}
	return s.isOpen
}

func (s *stream) noteAck(stamp uint64) { s.isOpen = s.isOpen || stamp == s.probeStamp }
