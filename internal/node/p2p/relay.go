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

	// maxImmediateBytes bounds a message that FlushMessages encrypts and writes itself.
	maxImmediateBytes = 256 << 10

	messageWriteTimeout = 5 * time.Second
	// redialInterval also spaces dials to a peer that completes the handshake and then refuses.
	redialInterval = 100 * time.Millisecond
)

// Message is a received message.
type Message struct {
	From chain.ValidatorID
	// Tail, unless it is nil, is a result of Handlers.ClaimTail, and continues Payload.
	Payload, Tail []byte
	// SentAt is the start of the write, or of the wait for a stream that was full or not open, on the sender's wall clock.
	SentAt time.Time
}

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

// relayQueues has a queue for exactly those peers that are in unflushed, or whose queue a goroutine is writing.
type relayQueues struct {
	mutex     sync.Mutex
	byPeer    map[chain.ValidatorID]*relayQueue
	unflushed []chain.ValidatorID
}

// QueueMessage queues the concatenation of parts for a peer, until the next FlushMessages. It does not copy the
// bytes, so the caller must not modify them afterwards. Undeliverable messages are dropped and counted.
func (n *Network) QueueMessage(to chain.ValidatorID, parts ...[]byte) {
	message := &queuedMessage{parts: slices.Clone(parts), size: sumLengths(parts), queuedAt: n.getExpiryTime(), sentAt: n.getTime()}
	n.relay.mutex.Lock()
	defer n.relay.mutex.Unlock()
	queue := n.relay.byPeer[to]
	if queue == nil && len(n.relay.byPeer) < maxRelayQueues {
		queue = &relayQueue{}
		n.relay.byPeer[to], n.relay.unflushed = queue, append(n.relay.unflushed, to)
	}
	if queue == nil || message.size > MaxMessageSize {
		n.counters.add(messagesDropped, 1)
		return
	}
	queue.messages, queue.byteCount = append(queue.messages, message), queue.byteCount+message.size
	n.counters.add(messagesDropped, queue.dropExcess(message.queuedAt))
}

// FlushMessages writes the queued messages, peer by peer in the order of their first ones, and never waits. It leaves
// to a goroutine what needs a dial or does not fit a socket. On one core, a goroutine for every peer would run only
// after the signatures of the block that it should pass on. See journal/relay-by-machine.md.
func (n *Network) FlushMessages() {
	n.relay.mutex.Lock()
	peers := n.relay.unflushed
	n.relay.unflushed = nil
	n.relay.mutex.Unlock()
	for _, peer := range peers {
		n.flushQueue(peer)
	}
}

func (n *Network) flushQueue(peer chain.ValidatorID) {
	s := n.streams.acquireStream(peer, purposeRelay, n.findRoute(peer).version)
	for message := n.getNextMessage(peer, nil); message != nil; message = n.getNextMessage(peer, message) {
		if s == nil || message.size > maxImmediateBytes || n.outboundLink.Load() != nil {
			n.startTask(func() { n.drainQueue(peer, nil) })
			return
		}
		parts := n.prependTime(message.parts, 0)
		s.tcp.beginBatch(false)
		if err := writeFrame(s.tls, n.side.Load(), parts); err != nil || !s.tcp.tryEndBatch() {
			n.startTask(func() { n.finishMessage(s, message, parts, err) })
			return
		}
		s.usedAt.Store(int64(n.getTime()))
		n.counters.add(streamBytesSent, frameHeaderSize+sumLengths(parts))
		n.counters.add(messagesSent, 1)
	}
}

// finishMessage writes the rest of the batch that holds message, unless encrypting that has failed with err, and then the queue.
func (n *Network) finishMessage(s *stream, message *queuedMessage, parts [][]byte, err error) {
	if err == nil && n.writeWithin(s, messageWriteTimeout, parts, s.tcp.endBatch) == nil {
		n.counters.add(messagesSent, 1)
		n.drainQueue(s.peer, message)
		return
	}
	n.streams.closeStream(s)
	n.drainQueue(s.peer, nil)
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
// queued for the next stream. written, unless it is nil, has just been sent.
func (n *Network) drainQueue(peer chain.ValidatorID, written *queuedMessage) {
	var nextDialAt time.Duration
	for message := n.getNextMessage(peer, written); message != nil; {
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
		case n.sendFrame(s, messageWriteTimeout, n.prependTime(message.parts, n.getTime()-message.sentAt)...) != nil:
			n.streams.closeStream(s)
		default:
			sent = message
			n.counters.add(messagesSent, 1)
		}
		message = n.getNextMessage(peer, sent)
	}
}

// prependTime returns the parts of a message's frame. Its time is queueTime ago.
func (n *Network) prependTime(parts [][]byte, queueTime time.Duration) [][]byte {
	return append([][]byte{binary.BigEndian.AppendUint64(nil, uint64(n.config.readWallClock().Add(-queueTime).UnixMicro()))}, parts...)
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
	var splitter *frameSplitter
	if handlers := &n.handlers; handlers.ClaimTail != nil {
		splitter = &frameSplitter{messageTimeSize + handlers.HeadSize, func(head []byte, tailSize int) []byte { return handlers.ClaimTail(head[messageTimeSize:], tailSize) }}
	}
	for {
		received, err := n.receiveSplitFrame(s, messageTimeSize+MaxMessageSize, splitter)
		if err != nil || len(received.body) < messageTimeSize {
			return
		}
		delay := s.delay + n.inboundLink.Load().getDelay()
		if delay == 0 {
			n.deliverMessage(s.peer, received)
			continue
		}
		if delayed == nil {
			delayed = make(chan delayedMessage, maxQueuedMessages)
			defer close(delayed)
			if !n.startTask(func() { n.deliverDelayedMessages(s.peer, delayed) }) {
				return
			}
		}
		delayed <- delayedMessage{received, n.getTime() + delay}
	}
}

type delayedMessage struct {
	frame
	dueAt time.Duration
}

// deliverDelayedMessages runs apart from the stream's reader, so that delays overlap. While delayed
// is full the reader waits.
func (n *Network) deliverDelayedMessages(from chain.ValidatorID, delayed <-chan delayedMessage) {
	for message := range delayed {
		if emulateDelay(n.ctx, message.dueAt-timerSlack-n.getTime()) == nil {
			n.deliverMessage(from, message.frame)
		}
	}
}

func (n *Network) deliverMessage(from chain.ValidatorID, received frame) {
	n.counters.add(messagesReceived, 1)
	if n.handlers.ReceiveMessage != nil {
		sentAt := time.UnixMicro(int64(binary.BigEndian.Uint64(received.body)))
		n.handlers.ReceiveMessage(Message{from, received.body[messageTimeSize:], received.tail, sentAt})
	}
}
