package sim

import (
	"bytes"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// roundTripMs is the reference network, by site.
var roundTripMs = [siteCount][siteCount]time.Duration{{1, 30, 70}, {30, 1, 50}, {70, 50, 1}}

const (
	// minLinkDelay is the least time in which one machine can affect another.
	minLinkDelay = time.Millisecond
	// baseJitter is the mean of an exponential delay. The virtual network of a reference machine adds tunnelJitter.
	baseJitter, tunnelJitter = time.Millisecond, 2 * time.Millisecond
	// streamByteTime is a link of 1 Gbit/s.
	streamByteTime = 8 * time.Nanosecond
	// handshakeFlights is the number of one-way trips that TCP and TLS 1.3 take to open a stream.
	handshakeFlights = 4
	// retransmissionTimeout is what a lost packet costs a stream message. It doubles with each further loss.
	retransmissionTimeout, maxRetransmissionTimeout = 200 * time.Millisecond, 5 * time.Second
)

// conditions are the faults of the whole network. Each node also has a side.
type conditions struct {
	loss, duplication float64
	// jitter is the mean of an extra, exponential delay, which also reorders packets.
	jitter time.Duration
	// oneWay lets packets pass from a lower side to a higher one.
	oneWay bool
	// dropsMessages breaks every stream, while datagrams pass.
	dropsMessages bool
}

func (n *node) canReach(to *node) bool {
	return (n.side == to.side || n.cluster.network.oneWay && n.side < to.side) && !n.degradation.cannotSendTo[to] && !to.degradation.cannotHear[n]
}

func (n *node) drawLoss(to *node) bool {
	return n.machine.drawChance(n.cluster.network.loss) || n.machine.drawChance(n.degradation.loss) || n.machine.drawChance(to.degradation.loss)
}

func (n *node) drawDelay(to *node) time.Duration {
	jitter := time.Duration(n.machine.random.ExpFloat64() * (float64(baseJitter+n.cluster.network.jitter) + float64(tunnelJitter)*n.machine.costScale))
	return max(minLinkDelay, roundTripMs[n.site][to.site]*time.Millisecond/2+jitter+n.degradation.delay+to.degradation.delay)
}

func (n *node) dropsPacket(payload []byte) bool {
	return n.degradation.dropsTransfers && bytes.Contains(payload, []byte(signatureMarker))
}

func exceedsLimit(size, limit int) bool { return limit != 0 && size > limit }

func (n *node) sendDatagram(sent engine.Datagram) {
	c, m := n.cluster, n.machine
	m.chargeCost(sendDatagramCost, 1)
	m.usage.sentByteCount += uint64(len(sent.Payload))
	if len(sent.Payload) > engine.MaxDatagramSize {
		n.fail("%s sent a datagram of %d bytes", n.name, len(sent.Payload))
	}
	to := c.nodesByID[sent.To]
	if to == nil || !n.canReach(to) || n.drawLoss(to) || n.dropsPacket(sent.Payload) || exceedsLimit(len(sent.Payload), to.degradation.maxDatagramSize) {
		return
	}
	if n.degradation.rewriteDatagram != nil {
		sent.Payload = n.degradation.rewriteDatagram(sent.Payload)
	}
	for isDuplicated := true; isDuplicated; isDuplicated = m.drawChance(c.network.duplication) {
		m.sendEvent(m.getTime()+n.drawDelay(to), event{node: to, datagram: datagram{n.disk.id, m.copyPayload(sent.Payload)}})
	}
}

// copyPayload returns a copy of payload, for which it reuses the buffer of a delivered datagram.
func (s *shard) copyPayload(payload []byte) []byte {
	var buffer []byte
	if last := len(s.spareBuffers) - 1; last >= 0 {
		buffer, s.spareBuffers = s.spareBuffers[last], s.spareBuffers[:last]
	}
	return append(buffer[:0], payload...)
}

// releasePayload keeps a buffer for copyPayload, unless the shard receives far more than it sends.
func (s *shard) releasePayload(payload []byte) {
	const maxSpareBuffers = 4096
	if len(s.spareBuffers) < maxSpareBuffers {
		s.spareBuffers = append(s.spareBuffers, payload)
	}
}

// sendMessage models TLS over TCP: the first message to a peer waits for two handshakes, a lost
// packet costs a retransmission, and the sender's link carries one message at a time.
func (n *node) sendMessage(message engine.Message) {
	c, m, size := n.cluster, n.machine, len(message.Prefix)+len(message.GetBody())
	if message.Block != nil && !message.Block.Flags.Has(chain.FlagNotice) {
		m.runSerially(func() { c.checker.noteBlock(message.Block) })
	}
	if message.Block != nil && message.Chunk != nil {
		c.splitBlocks.Store(message.Block.ID, message.Block)
	}
	to, sender := c.nodesByID[message.To], n.disk.id
	if to == nil || !n.canReach(to) || c.network.dropsMessages || n.degradation.dropsMessages || n.dropsPacket(message.Prefix) || exceedsLimit(size, to.degradation.maxMessageSize) {
		return
	}
	if message.Chunk != nil && n.degradation.damagesChunks {
		message.Chunk = slices.Clone(message.Chunk)
		message.Chunk[len(message.Chunk)/2]++
	}
	isLoopback := to.machine == m
	m.chargeMessage(size, isLoopback)
	m.usage.sentMessageCount++
	byteTime := n.degradation.byteTime
	if !isLoopback {
		m.usage.sentByteCount += uint64(size)
		byteTime += streamByteTime
	}
	n.linkFreeAt = max(n.linkFreeAt, m.getTime()) + time.Duration(size)*byteTime
	if _, isDialed := n.streamOpenAt[to]; !isDialed {
		n.streamOpenAt[to] = m.getTime() + handshakeFlights*n.drawDelay(to)
	}
	arrivalAt := max(n.linkFreeAt, n.streamOpenAt[to]) + n.drawDelay(to) + time.Duration(size)*to.degradation.byteTime
	for timeout := retransmissionTimeout; timeout < maxRetransmissionTimeout && n.drawLoss(to); timeout *= 2 {
		arrivalAt += timeout
	}
	// Messages may pass each other, as after a reconnection. A delta keeps the order that it relies on.
	if message.Delta != nil {
		arrivalAt = max(arrivalAt, n.streamArrivalAt[to]+time.Nanosecond)
	}
	n.streamArrivalAt[to] = max(n.streamArrivalAt[to], arrivalAt)
	m.sendEvent(arrivalAt, event{node: to, engine: to.engine, action: func() {
		to.machine.chargeMessage(size, isLoopback)
		// In a run with thousands of validators, they share one copy of each block.
		if message.Chunk != nil {
			to.engine.ReceiveChunk(to.readClock(), sender, message.Prefix, message.Chunk)
		} else if message.Block != nil && (message.Delta == nil || len(c.machineShards) > 0) {
			to.engine.ReceiveBlock(to.readClock(), sender, message.Prefix, message.Block)
		} else {
			to.engine.ReceiveMessage(to.readClock(), sender, slices.Concat(message.Prefix, message.Delta))
		}
		to.step()
	}})
}

func (m *machine) chargeMessage(size int, isLoopback bool) {
	if isLoopback {
		m.chargeCost(loopbackMessageCost, 1)
		m.chargeCost(loopbackByteCost, size)
		return
	}
	m.chargeCost(messageCost, 1)
	m.chargeCost(streamByteCost, size)
}

// heal ends every partition and restores the reference conditions.
func (c *Cluster) heal() {
	c.network = conditions{}
	c.joinSides()
}
