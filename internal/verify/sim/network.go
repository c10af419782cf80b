package sim

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// roundTripMs is the reference network, by site.
var roundTripMs = [siteCount][siteCount]time.Duration{{1, 30, 70}, {30, 1, 50}, {70, 50, 1}}

const (
	baseJitter = time.Millisecond
	// streamByteTime is a link of 1 Gbit/s.
	streamByteTime = 8 * time.Nanosecond
	// handshakeFlights is the number of one-way trips that TCP and TLS 1.3 take to open a stream.
	handshakeFlights = 4
)

// conditions are the faults of the whole network. Each node also has a side.
type conditions struct {
	loss, duplication float64
	// jitter is the mean of an extra, exponential delay, which also reorders packets.
	jitter time.Duration
	// oneWay lets packets pass from a lower side to a higher one.
	oneWay bool
}

type network struct {
	conditions
	spareBuffers             [][]byte
	datagramCount, byteCount uint64
}

func (c *Cluster) canSend(from, to *node) bool {
	return from.side == to.side || c.network.oneWay && from.side < to.side
}

func (c *Cluster) drawDelay(from, to *node) time.Duration {
	jitter := time.Duration(c.random.ExpFloat64() * float64(baseJitter+c.network.jitter))
	return roundTripMs[from.site][to.site]*time.Millisecond/2 + jitter
}

func (c *Cluster) sendDatagram(from *node, datagram engine.Datagram) {
	c.network.datagramCount++
	c.network.byteCount += uint64(len(datagram.Payload))
	if len(datagram.Payload) > engine.MaxDatagramSize {
		c.checker.fail("%s sent a datagram of %d bytes", from.name, len(datagram.Payload))
	}
	to := c.nodesByID[datagram.To]
	if to == nil || !c.canSend(from, to) || c.drawChance(c.network.loss) {
		return
	}
	for isDuplicated := true; isDuplicated; isDuplicated = c.drawChance(c.network.duplication) {
		var buffer []byte
		if last := len(c.network.spareBuffers) - 1; last >= 0 {
			buffer, c.network.spareBuffers = c.network.spareBuffers[last], c.network.spareBuffers[:last]
		}
		c.events.push(c.now+c.drawDelay(from, to), event{node: to, from: from.disk.id, payload: append(buffer[:0], datagram.Payload...)})
	}
}

// sendMessage models TLS over TCP: the first message to a peer waits for two handshakes, a lost
// packet costs a retransmission, and the sender's link carries one message at a time.
func (c *Cluster) sendMessage(from *node, message engine.Message) {
	var payload []byte
	if message.Block != nil {
		c.checker.noteBlock(message.Block)
		payload = slices.Concat(message.Prefix, message.Block.Bytes())
	}
	to, sender := c.nodesByID[message.To], from.disk.id
	if to == nil || !c.canSend(from, to) {
		return
	}
	c.network.byteCount += uint64(len(payload))
	from.linkFreeAt = max(from.linkFreeAt, c.now) + time.Duration(len(payload))*streamByteTime
	if _, isDialed := from.streamOpenAt[to]; !isDialed {
		from.streamOpenAt[to] = c.now + handshakeFlights*c.drawDelay(from, to)
	}
	delay := max(from.linkFreeAt, from.streamOpenAt[to]) - c.now + c.drawDelay(from, to)
	if c.drawChance(c.network.loss) {
		delay += 200 * time.Millisecond
	}
	to.scheduleInput(delay, func() { to.engine.ReceiveMessage(to.readClock(), sender, payload) })
}

// heal ends every partition and restores the reference conditions.
func (c *Cluster) heal() {
	c.network.conditions = conditions{}
	for _, n := range c.nodes {
		n.side = 0
	}
}
