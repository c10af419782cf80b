package p2p

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/transport"
)

const (
	// maxLinkQueueTime is the buffer of an emulated link. A datagram that would wait longer is dropped.
	maxLinkQueueTime = 200 * time.Millisecond
	// A stream crosses an emulated link in windows of segments, so that datagrams can pass in between.
	segmentSize = 1448
	windowSize  = 10 * segmentSize
)

// retransmissionDelays are TCP's stalls for a segment that is lost again and again: a fast
// retransmission, then timeouts that double. After the last one the stream fails.
var retransmissionDelays = [...]time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond, 1600 * time.Millisecond}

var errEmulatedLoss = errors.New("the emulated link has lost every retransmission")

// faultyLink is one direction of a node's emulated link. A nil one is healthy.
type faultyLink struct {
	delay time.Duration
	loss  float64
	// byteTime is the time that one byte occupies the link, in nanoseconds.
	byteTime float64
	cuts     []linkCut
	// replaced is closed when another link takes this one's place.
	replaced chan struct{}

	mutex sync.Mutex
	// freeAt is when the link has carried all that was given to it.
	freeAt time.Duration
}

// linkCut holds the sets of a nodeconfig.LinkFault.
type linkCut struct{ peers, sites, exceptPeers map[string]bool }

func buildSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// newFaultyLink combines faults as links in series, and returns nil if none affects direction.
func newFaultyLink(faults []nodeconfig.LinkFault, direction nodeconfig.Direction) *faultyLink {
	faults = slices.DeleteFunc(slices.Clone(faults), func(fault nodeconfig.LinkFault) bool { return fault.Direction != "" && fault.Direction != direction })
	if len(faults) == 0 {
		return nil
	}
	link := &faultyLink{replaced: make(chan struct{})}
	for _, fault := range faults {
		link.delay = min(link.delay+time.Duration(fault.DelayMs*float64(time.Millisecond)), nodeconfig.MaxLinkDelayMs*time.Millisecond)
		link.loss += (1 - link.loss) * fault.Loss
		if fault.RateMbit > 0 {
			link.byteTime = max(link.byteTime, 8e3/fault.RateMbit)
		}
		if fault.IsCut {
			link.cuts = append(link.cuts, linkCut{buildSet(fault.Peers), buildSet(fault.Sites), buildSet(fault.ExceptPeers)})
		}
	}
	return link
}

// SetLinkFaults replaces the emulated faults of this node's link. Call it before Run to start with them.
func (n *Network) SetLinkFaults(faults []nodeconfig.LinkFault) {
	for _, previous := range []*faultyLink{
		n.inboundLink.Swap(newFaultyLink(faults, nodeconfig.Inbound)), n.outboundLink.Swap(newFaultyLink(faults, nodeconfig.Outbound)),
	} {
		if previous != nil {
			close(previous.replaced)
		}
	}
}

func (l *faultyLink) getDelay() time.Duration {
	if l == nil {
		return 0
	}
	return l.delay
}

// getLinkRoundTrip returns the delay that the emulated link adds to a call.
func (n *Network) getLinkRoundTrip() time.Duration {
	return n.inboundLink.Load().getDelay() + n.outboundLink.Load().getDelay()
}

// isCut reports whether link drops all traffic with peer. One whose record is unknown has no name or site.
func (n *Network) isCut(link *faultyLink, peer chain.ValidatorID) bool {
	if link == nil || len(link.cuts) == 0 {
		return false
	}
	var validator chain.Validator
	n.gossipMutex.Lock()
	if known := n.gossip.book.byID[peer]; known != nil && known.record != nil {
		validator = known.record.Validator
	}
	n.gossipMutex.Unlock()
	return slices.ContainsFunc(link.cuts, func(cut linkCut) bool {
		if len(cut.peers)+len(cut.sites) == 0 {
			return !cut.exceptPeers[validator.Name]
		}
		return cut.peers[validator.Name] || cut.sites[validator.Site]
	})
}

// reserveTime returns when the link will have carried size more bytes, unless they would first wait
// for over maxWait.
func (l *faultyLink) reserveTime(now time.Duration, size int, maxWait time.Duration) (carriedAt time.Duration, fits bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.freeAt-now > maxWait {
		return 0, false
	}
	l.freeAt = max(l.freeAt, now) + time.Duration(float64(size)*l.byteTime)
	return l.freeAt, true
}

// passDatagram returns when a datagram leaves link, and false if link drops it.
func (n *Network) passDatagram(link *faultyLink, now time.Duration, peer chain.ValidatorID, size int) (dueAt time.Duration, passes bool) {
	if !n.isCut(link, peer) && rand.Float64() >= link.loss {
		if carriedAt, fits := link.reserveTime(now, size, maxLinkQueueTime); fits {
			return carriedAt + link.delay, true
		}
	}
	n.counters.add(linkFaultDrops, 1)
	return 0, false
}

// passFrame waits while link carries size bytes of a stream and repeats the lost ones, and returns
// false if link is cut. The caller applies the delay, which overlaps between frames.
func (n *Network) passFrame(ctx context.Context, link *faultyLink, peer chain.ValidatorID, size int) (passes bool, err error) {
	if n.isCut(link, peer) {
		n.counters.add(linkFaultDrops, 1)
		return false, nil
	}
	for ; link != nil && size > 0; size -= windowSize {
		now := n.getTime()
		carriedAt, _ := link.reserveTime(now, min(size, windowSize), maxCallTimeout)
		stall, isDelivered := link.drawRetransmissionStall(min(size, windowSize))
		if delay := max(0, carriedAt-now) + stall - timerSlack; delay > 0 {
			select {
			case <-link.replaced: // A heal ends the wait.
				return true, nil
			case <-ctx.Done():
				return false, ctx.Err()
			case <-time.After(delay):
			}
		}
		if !isDelivered {
			return false, errEmulatedLoss
		}
	}
	return true, nil
}

// pacedWriter writes to a stream one window at a time, as an emulated link carries them.
type pacedWriter struct {
	network *Network
	link    *faultyLink
	stream  *stream
}

func (w pacedWriter) Write(data []byte) (writtenCount int, err error) {
	for window := range slices.Chunk(data, windowSize) {
		if _, err = w.network.passFrame(w.stream.ctx, w.link, w.stream.peer, len(window)); err == nil {
			_, err = w.stream.tls.Write(window)
		}
		if err != nil {
			break
		}
		writtenCount += len(window)
	}
	return writtenCount, err
}

// drawRetransmissionStall returns how long the losses in one window of size bytes hold up its stream.
func (l *faultyLink) drawRetransmissionStall(size int) (stall time.Duration, isDelivered bool) {
	mostLosses := 0
	for ; size > 0; size -= segmentSize {
		lossCount := 0
		for lossCount <= len(retransmissionDelays) && rand.Float64() < l.loss {
			lossCount++
		}
		mostLosses = max(mostLosses, lossCount)
	}
	for _, delay := range retransmissionDelays[:min(mostLosses, len(retransmissionDelays))] {
		stall += delay
	}
	return stall, mostLosses <= len(retransmissionDelays)
}

// heldDatagram is an encoded datagram that waits for the emulated link.
type heldDatagram struct {
	address netip.AddrPort
	data    []byte
	dueAt   time.Duration
}

// holdDatagram gives a copy of an encoded datagram to the outbound link. The caller holds the sender's mutex.
func (n *Network) holdDatagram(link *faultyLink, peer chain.ValidatorID, raw transport.Packet) {
	dueAt, passes := n.passDatagram(link, n.getTime(), peer, len(raw.Data))
	if !passes {
		return
	}
	if n.sender.held == nil {
		held := make(chan heldDatagram, maxDelayedPackets)
		n.sender.held = held
		n.startTask(func() { n.sendHeldDatagrams(held) })
	}
	select {
	case n.sender.held <- heldDatagram{raw.Address, slices.Clone(raw.Data), dueAt}:
	default:
		n.counters.add(datagramsOverflowed, 1)
	}
}

func (n *Network) sendHeldDatagrams(held <-chan heldDatagram) {
	for {
		select {
		case <-n.ctx.Done():
			return
		case next := <-held:
			if emulateDelay(n.ctx, next.dueAt-timerSlack-n.getTime()) == nil {
				n.sender.mutex.Lock()
				n.sendBatchLocked([]transport.Packet{{Address: next.address, Data: next.data}})
				n.sender.mutex.Unlock()
			}
		}
	}
}
