package p2p

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// MaxMessageSize bounds the payload of a message.
	MaxMessageSize  = 4 << 20
	messageTimeSize = 8

	// A peer's queue drops its oldest message when it exceeds either limit, and any message that
	// has waited for messageExpiry: by then the receiver has fetched the block elsewhere.
	maxQueuedMessages = 128
	maxQueuedBytes    = 8 << 20
	messageExpiry     = 2 * time.Second
	// maxRelayQueues caps the peers with messages waiting. Messages to further peers are dropped.
	maxRelayQueues = 1024

	messageWriteTimeout = 5 * time.Second
	// redialInterval also spaces dials to a peer that completes the handshake and then refuses.
	redialInterval = 100 * time.Millisecond
)

type queuedMessage struct {
	parts [][]byte
	size  int
	// queuedAt is on the clock of getExpiryTime, and sentAt on that of getTime.
	queuedAt, sentAt time.Duration
}

// relayQueue holds the messages that wait for one peer, oldest first.
type relayQueue struct {
	messages  []*queuedMessage
	byteCount int
}

func (q *relayQueue) removeOldest() {
	q.byteCount -= q.messages[0].size
	q.messages = slices.Delete(q.messages, 0, 1)
}

// dropExcess enforces the limits and returns the number of messages dropped.
func (q *relayQueue) dropExcess(now time.Duration) (dropCount int) {
	for len(q.messages) > maxQueuedMessages || q.byteCount > maxQueuedBytes ||
		(len(q.messages) > 0 && now-q.messages[0].queuedAt >= messageExpiry) {
		q.removeOldest()
		dropCount++
	}
	return dropCount
}

// relayQueues has a queue for exactly those peers whose drainQueue goroutine is running.
type relayQueues struct {
	mutex  sync.Mutex
	byPeer map[chain.ValidatorID]*relayQueue
}

// SendMessage queues the concatenation of parts for a peer and never blocks. It does not copy the
// bytes, so the caller must not modify them afterwards. Undeliverable messages are dropped and counted.
func (n *Network) SendMessage(to chain.ValidatorID, parts ...[]byte) {
	message := &queuedMessage{parts: slices.Clone(parts), size: sumLengths(parts), queuedAt: n.getExpiryTime(), sentAt: n.getTime()}
	n.relay.mutex.Lock()
	defer n.relay.mutex.Unlock()
	queue := n.relay.byPeer[to]
	if queue == nil && len(n.relay.byPeer) < maxRelayQueues && n.startTask(func() { n.drainQueue(to) }) {
		queue = &relayQueue{}
		n.relay.byPeer[to] = queue
	}
	if queue == nil || message.size > MaxMessageSize {
		n.counters.add(messagesDropped, 1)
		return
	}
	queue.messages, queue.byteCount = append(queue.messages, message), queue.byteCount+message.size
	n.counters.add(messagesDropped, queue.dropExcess(message.queuedAt))
}

// getExpiryTime reads the clock by which messages expire.
func (n *Network) getExpiryTime() time.Duration {
	if n.config.readExpiryClock != nil {
		return n.config.readExpiryClock()
	}
	return n.getTime()
}

// getNextMessage removes sent, which may be nil, from a peer's queue, and returns the oldest
// message. If there is none it deletes the queue and returns nil.
func (n *Network) getNextMessage(peer chain.ValidatorID, sent *queuedMessage) *queuedMessage {
	n.relay.mutex.Lock()
	defer n.relay.mutex.Unlock()
	queue := n.relay.byPeer[peer]
	if len(queue.messages) > 0 && queue.messages[0] == sent {
		queue.removeOldest()
	}
	n.counters.add(messagesDropped, queue.dropExcess(n.getExpiryTime()))
	if len(queue.messages) == 0 || n.ctx.Err() != nil {
		delete(n.relay.byPeer, peer)
		return nil
	}
	return queue.messages[0]
}

// drainQueue writes a peer's messages until none is left. A message whose write fails stays
// queued for the next stream.
func (n *Network) drainQueue(peer chain.ValidatorID) {
	var nextDialAt time.Duration
	for message := n.getNextMessage(peer, nil); message != nil; {
		var sent *queuedMessage
		if delay := n.outboundLink.Load().getDelay(); delay > 0 {
			clock.Sleep(n.ctx, message.sentAt+delay-n.getTime())
		}
		s := n.streams.acquireStream(peer, purposeRelay, n.findRoute(peer).version)
		switch {
		case s == nil && n.getTime() < nextDialAt:
			clock.Sleep(n.ctx, nextDialAt-n.getTime())
		case s == nil:
			nextDialAt = n.getTime() + redialInterval
			n.openRelayStream(peer)
		case n.sendFrame(s, messageWriteTimeout, n.prependTime(message.parts)...) != nil:
			n.streams.closeStream(s)
		default:
			sent = message
			n.counters.add(messagesSent, 1)
		}
		message = n.getNextMessage(peer, sent)
	}
}

// prependTime returns the parts of a message's frame.
func (n *Network) prependTime(parts [][]byte) [][]byte {
	return append([][]byte{binary.BigEndian.AppendUint64(nil, uint64(n.config.readWallClock().UnixMicro()))}, parts...)
}

// openRelayStream adds a stream to the table, unless the dial fails.
func (n *Network) openRelayStream(peer chain.ValidatorID) {
	s, err := n.dialStream(n.ctx, peer, purposeRelay)
	if err != nil {
		n.config.Logger.Debug("cannot open a relay stream", "peer", peer, "error", err)
		return
	}
	n.startTask(func() {
		defer n.streams.closeStream(s)
		select {
		case <-n.started:
			n.receiveMessages(s)
		case <-n.ctx.Done():
		}
	})
}

// receiveMessages delivers the messages of a stream until it fails.
func (n *Network) receiveMessages(s *stream) {
	var delayed chan delayedMessage
	for {
		payload, err := n.receiveFrame(s, messageTimeSize+MaxMessageSize)
		if err != nil || len(payload) < messageTimeSize {
			return
		}
		delay := s.delay + n.inboundLink.Load().getDelay()
		if delay == 0 {
			n.deliverMessage(s.peer, payload)
			continue
		}
		if delayed == nil {
			delayed = make(chan delayedMessage, maxQueuedMessages)
			defer close(delayed)
			if !n.startTask(func() { n.deliverDelayedMessages(s.peer, delayed) }) {
				return
			}
		}
		delayed <- delayedMessage{payload, n.getTime() + delay}
	}
}

type delayedMessage struct {
	payload []byte
	dueAt   time.Duration
}

// deliverDelayedMessages runs apart from the stream's reader, so that delays overlap. While delayed
// is full the reader waits.
func (n *Network) deliverDelayedMessages(from chain.ValidatorID, delayed <-chan delayedMessage) {
	for message := range delayed {
		if emulateDelay(n.ctx, message.dueAt-timerSlack-n.getTime()) == nil {
			n.deliverMessage(from, message.payload)
		}
	}
}

func (n *Network) deliverMessage(from chain.ValidatorID, payload []byte) {
	n.counters.add(messagesReceived, 1)
	if n.handlers.ReceiveMessage != nil {
		n.handlers.ReceiveMessage(from, payload[messageTimeSize:], time.UnixMicro(int64(binary.BigEndian.Uint64(payload))))
	}
}
