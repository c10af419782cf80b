package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

const (
	// minStreamedCount waiting transfers are worth the handshake of a stream.
	minStreamedCount = 3 * message.TransfersPerDatagram
	// An entry validator has at most entryStreamWindow unacknowledged messages on a stream: 20,000 transfers a second
	// at a round trip of 200 ms. A stream has its own buffers, so these displace no other sender's datagrams.
	entryStreamWindow = 8
	// probeInterval is the least time between the probes of one stream.
	probeInterval = time.Second
)

// stream is the state of a stream to a proposer or a collector. A packet costs its receiver the same whatever
// its size, so datagrams alone would saturate its core under a heavy load or a backlog, and their window caps the rate.
type stream struct {
	peer chain.ValidatorID
	// isOpen says that peer has acknowledged the batch probeStamp. The last empty batch was sent at probedAt.
	// hasFailed says that a batch has timed out since.
	isOpen, hasFailed bool
	probeStamp        uint64
	probedAt          time.Duration
}

type streamList []*stream

// find returns the stream to peer, or nil.
func (l streamList) find(peer chain.ValidatorID) *stream {
	if index := slices.IndexFunc(l, func(s *stream) bool { return s.peer == peer }); index >= 0 {
		return l[index]
	}
	return nil
}

func (l streamList) isOpen(peer chain.ValidatorID) bool {
	s := l.find(peer)
	return s != nil && s.isOpen
}

func (l streamList) hasFailed(peer chain.ValidatorID) bool {
	s := l.find(peer)
	return s != nil && s.hasFailed
}

func (l streamList) noteAck(stamp uint64) {
	for _, s := range l {
		if stamp == s.probeStamp {
			s.isOpen, s.hasFailed = true, false
		}
	}
}

// noteTimeout makes the sender use datagrams, which may still pass. A late acknowledgement of sent reopens the stream.
func (l *streamList) noteTimeout(sent packet) {
	s := l.findOrAdd(sent.to)
	s.isOpen, s.hasFailed, s.probeStamp = false, true, sent.stamp
}

func (l *streamList) findOrAdd(peer chain.ValidatorID) *stream {
	s := l.find(peer)
	if s == nil {
		s = &stream{peer: peer, probedAt: -probeInterval}
		*l = append(*l, s)
	}
	return s
}

// prepareStreams probes the streams that the pool needs. Under load those include the ones of the next term, so
// that its first batches wait for no handshake.
func (f *Forwarder) prepareStreams() {
	roles, next, tip := f.peers.GetRoles(), f.peers.GetNextRoles(), f.chain.GetTip()
	isCollector := len(roles.Proposers) == 1 && slices.ContainsFunc(roles.Collectors, f.peers.IsSelf)
	isLoaded := f.verifier.HasHighRate() || tip.Block != nil && len(tip.Block.Transfers) >= 2*message.TransfersPerDatagram*roles.SenderCount
	// A large site has few collectors, and each gets its share of a sudden load at once.
	if f.pool.CountWaiting() >= minStreamedCount || isLoaded && f.pool.Len() > 0 || isCollector {
		f.probeStreams(roles.Proposers)
	}
	// Until a stream to its successor is open, the pool of a failed proposer would trickle in datagrams.
	if f.verifier.HasHighRate() && f.pool.Len() > 0 {
		f.probeStreams(listStandby(roles))
	}
	if isLoaded && next != nil && (f.pool.Len() > 0 || slices.ContainsFunc(next.Collectors, f.peers.IsSelf)) {
		f.probeStreams(slices.Concat(next.Proposers, listStandby(next), roles.Proposers)) // The successor is one of these.
	}
}

func listStandby(roles *proposer.Roles) []roster.Slot {
	return roles.Backups[:min(len(roles.Backups), peers.StandbyCount)]
}

func (f *Forwarder) probeStreams(slots []roster.Slot) {
	for _, slot := range slots {
		if !f.peers.IsSelf(slot) {
			f.probeStream(f.peers.GetID(slot))
		}
	}
}

func (f *Forwarder) probeStream(peer chain.ValidatorID) {
	if s := f.streams.findOrAdd(peer); !s.isOpen && f.step.Now-s.probedAt >= probeInterval {
		probe := message.Transfers{Stamp: f.step.NewStamp()}
		s.probeStamp, s.probedAt = probe.Stamp, f.step.Now
		f.step.SendLargePacket(s.peer, message.KindTransfers, probe.AppendEncoded)
	}
}

// prepareCollectorStreams probes the stream to collector, and that to the next term's, while more transfers wait or
// are in flight than datagrams carry.
func (f *Forwarder) prepareCollectorStreams(collector chain.ValidatorID) {
	l := &f.pending
	if l.CountWaiting()+l.countUnacked(recentClass) < minWindow*message.TransfersPerDatagram+minStreamedCount {
		return
	}
	f.probeStream(collector)
	if next := f.peers.GetNextRoles(); next != nil {
		if id, found := f.findCollector(next); found {
			f.probeStream(id)
		}
	}
}

// dropStreams forgets the streams to peers that are no proposer of this term or the next, no standby and no collector,
// since those may be closed.
func (f *Forwarder) dropStreams(next *proposer.Roles) {
	roles := f.peers.GetRoles()
	kept := slices.Concat(roles.Proposers, listStandby(roles), roles.Collectors, roles.RemoteCollectors)
	if next != nil {
		kept = append(kept, next.Proposers...)
	}
	f.streams = slices.DeleteFunc(f.streams, func(s *stream) bool {
		isPeer := func(slot roster.Slot) bool { return f.peers.GetID(slot) == s.peer }
		return !slices.ContainsFunc(kept, isPeer)
	})
}

// usesStream reports whether the pool sends on its stream to peer. A racer that gets only copies acknowledges
// none of them, so a race keeps to datagrams until all its streams are open, or it has a backlog.
// At a high rate, batches do not wait for a probe.
func (f *Forwarder) usesStream(peer chain.ValidatorID) bool {
	if f.verifier.HasHighRate() && !f.streams.hasFailed(peer) {
		return true
	}
	_, hasOverdue := f.pool.HasWaiting(f.step.Now)
	isClosed := func(id chain.ValidatorID) bool { return id != f.step.Self.ID && !f.streams.isOpen(id) }
	return slices.Contains(f.proposers, peer) && f.streams.isOpen(peer) && (hasOverdue || !slices.ContainsFunc(f.proposers, isClosed))
}
