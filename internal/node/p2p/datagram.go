package p2p

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/transport"
)

// Datagram is a payload of at most MaxDatagramSize bytes. Peer is the receiver of an outgoing
// datagram and the sender of an incoming one.
type Datagram struct {
	Peer    chain.ValidatorID
	Payload []byte
	// SenderVersion is, in an incoming datagram, the sender's GetRecordVersion.
	SenderVersion uint64
}

// GetRecordVersion returns the version of the node's own record. It is random at first, and then
// at least the wall clock's microseconds, so it distinguishes the processes that have used one key.
func (n *Network) GetRecordVersion() uint64 { return n.getOwnRecord().Version }

// datagramSender holds the buffers for outgoing datagrams. Its mutex is taken before gossipMutex.
type datagramSender struct {
	mutex sync.Mutex
	codec *packetCodec
	// addressTag belongs to taggedRecord.
	addressTag   uint32
	taggedRecord *record
	routed       []packet
	batch        []transport.Packet
	// held is created for the first datagram that crosses an emulated link.
	held chan heldDatagram
}

// SendDatagrams passes datagrams to the kernel without blocking, and keeps no reference to them.
// It drops and counts those that are too long, have no known address or find the socket full.
func (n *Network) SendDatagrams(datagrams []Datagram) {
	n.sender.mutex.Lock()
	defer n.sender.mutex.Unlock()
	routed, now := n.sender.routed[:0], n.getTime()
	n.gossipMutex.Lock()
	for _, datagram := range datagrams {
		switch address := n.gossip.book.findRoute(now, datagram.Peer).address; {
		case len(datagram.Payload) > MaxDatagramSize:
			n.counters.add(datagramsUnsent, 1)
		case !address.IsValid():
			n.counters.add(datagramsUnroutable, 1)
		default:
			routed = append(routed, packet{kindPayload, datagram.Peer, address, datagram.Payload})
		}
	}
	n.gossipMutex.Unlock()
	n.sendPacketsLocked(routed)
	clear(routed)
	n.sender.routed = routed
}

func (n *Network) sendPacketsLocked(packets []packet) {
	self := n.getOwnRecord()
	if codec := n.refreshCodec(n.sender.codec); self != n.sender.taggedRecord || codec != n.sender.codec {
		n.sender.codec = codec
		n.sender.taggedRecord, n.sender.addressTag = self, n.sender.codec.computeAddressTag(netip.MustParseAddrPort(self.Address))
	}
	header := packetHeader{sender: n.id, side: n.side.Load(), recordVersion: self.Version, siteTag: n.siteTag, addressTag: n.sender.addressTag}
	for chunk := range slices.Chunk(packets, transport.BatchSize) {
		batch := n.sender.batch[:len(chunk)]
		for index, outgoing := range chunk {
			header.kind, header.receiver = outgoing.kind, outgoing.receiver
			batch[index] = transport.Packet{Address: outgoing.address, Data: n.sender.codec.encodePacket(batch[index].Data, header, outgoing.body)}
			n.counters.add(datagramBytesSent, len(batch[index].Data))
		}
		if link := n.outboundLink.Load(); link != nil {
			for index, raw := range batch {
				n.holdDatagram(link, chunk[index].receiver, raw)
			}
		} else {
			n.sendBatchLocked(batch)
		}
	}
}

func (n *Network) sendBatchLocked(batch []transport.Packet) {
	sentCount := n.socket.SendBatch(batch)
	n.counters.add(datagramsSent, sentCount)
	n.counters.add(datagramsUnsent, len(batch)-sentCount)
}

// incomingPacket is an authenticated datagram.
type incomingPacket struct {
	header packetHeader
	source netip.AddrPort
	body   []byte
}

// datagramReceiver is the state of the one goroutine that receives datagrams. The socket's deadline
// is the timer for emulated delays and for the alarm, so one wake-up serves all three.
type datagramReceiver struct {
	*Network
	codec     *packetCodec
	delayLine *delayLine

	ready     []incomingPacket
	datagrams []Datagram
}

func (n *Network) receiveDatagrams() error {
	receiver := &datagramReceiver{Network: n, delayLine: &delayLine{}}
	return n.socket.ReceiveBatches(maxPacketSize+1, n.config.ReceiveInterval, receiver.handleBatch) // The extra byte reveals truncation.
}

func (r *datagramReceiver) handleBatch(batch []transport.Packet, queueTime time.Duration) {
	now := r.getTime()
	r.codec = r.refreshCodec(r.codec)
	// While the socket is read at intervals, a datagram is released at the read nearest its due time.
	r.ready = r.delayLine.appendDue(now+queueTime, r.ready[:0])
	for _, raw := range batch {
		r.counters.add(datagramBytesReceived, len(raw.Data))
		header, body, err := r.codec.decodePacket(raw.Data)
		incoming := incomingPacket{header, raw.Address, body}
		switch {
		case errors.Is(err, errUnauthenticated):
			r.counters.add(datagramsUnauthenticated, 1)
		case err != nil:
			r.counters.add(datagramsMalformed, 1)
			if readOtherVersion(raw.Data, r.id) != 0 {
				r.suspectVersionConflict(raw.Address)
			}
		case header.sender == r.id: // The node's own address is among its bootstrap addresses.
		case header.receiver != r.id && (header.receiver != 0 || header.kind != kindGossipRequest):
			r.counters.add(datagramsMisaddressed, 1)
		case header.side != r.side.Load():
			r.counters.add(partitionDrops, 1)
		default:
			r.admitPacket(now-queueTime, incoming, len(raw.Data))
		}
	}
	r.dispatchReady(now)
	if alarmAt := r.alarmAt.Load(); alarmAt != 0 && alarmAt <= int64(now) && r.alarmAt.CompareAndSwap(alarmAt, 0) && r.handlers.HandleAlarm != nil {
		r.handlers.HandleAlarm()
	}
	for _, deadline := range [...]time.Duration{r.delayLine.getDeadline(), time.Duration(r.alarmAt.Load()), r.timers.fireDue(now)} {
		if deadline != 0 {
			r.socket.WakeBy(r.startedAt.Add(deadline))
		}
	}
}

// admitPacket makes a datagram ready, unless an emulated distance or link holds or drops it.
func (r *datagramReceiver) admitPacket(arrivedAt time.Duration, incoming incomingPacket, size int) {
	dueAt, passes := arrivedAt, true
	if link := r.inboundLink.Load(); link != nil {
		dueAt, passes = r.passDatagram(link, arrivedAt, incoming.header.sender, size)
	}
	switch dueAt += r.delays[incoming.header.siteTag]; {
	case !passes:
	case dueAt == arrivedAt:
		r.ready = append(r.ready, incoming)
	case !r.delayLine.addPacket(dueAt, incoming):
		r.counters.add(datagramsOverflowed, 1)
	}
}

// SetAlarm makes the receiving goroutine call Handlers.HandleAlarm once after delay, up to
// Config.ReceiveInterval late. It replaces the previous alarm. An alarm shares the wake-ups of
// datagrams, so it costs much less than a timer.
func (n *Network) SetAlarm(delay time.Duration) {
	alarmAt := max(n.getTime()+delay, 1)
	n.alarmAt.Store(int64(alarmAt))
	n.socket.WakeBy(n.startedAt.Add(alarmAt))
}

// confirmRoute returns the route to a datagram's sender if the datagram shows a new one, and otherwise
// the zero value. Anybody can send a recorded datagram again, so its source counts only if it is the
// address that the sender publishes. The caller holds gossipMutex.
func (r *datagramReceiver) confirmRoute(incoming incomingPacket) route {
	var known route
	if sender := r.gossip.book.byID[incoming.header.sender]; sender != nil {
		known = sender.route
	}
	if incoming.header.recordVersion > known.version {
		for _, address := range [...]netip.AddrPort{incoming.source, known.address} {
			if address.IsValid() && r.codec.isAddressTag(address, incoming.header.addressTag) {
				return route{address, incoming.header.recordVersion}
			}
		}
	}
	return route{}
}

func (r *datagramReceiver) dispatchReady(now time.Duration) {
	if len(r.ready) == 0 {
		return
	}
	r.counters.add(datagramsReceived, len(r.ready))
	r.datagrams = r.datagrams[:0]
	r.gossipMutex.Lock()
	for _, incoming := range r.ready {
		r.gossip.observeSource(now, incoming.header.sender, r.confirmRoute(incoming))
		if incoming.header.kind == kindPayload {
			r.gossip.isPolled = true
			r.datagrams = append(r.datagrams, Datagram{incoming.header.sender, incoming.body, incoming.header.recordVersion})
		}
	}
	r.gossipMutex.Unlock()
	if len(r.datagrams) > 0 && r.handlers.ReceiveDatagrams != nil {
		r.handlers.ReceiveDatagrams(r.datagrams)
	}
	for _, incoming := range r.ready {
		if incoming.header.kind != kindPayload {
			r.handleGossip(incoming)
		}
	}
}
