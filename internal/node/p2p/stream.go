package p2p

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport"
)

const (
	// streamIdleTimeout exceeds maxCallTimeout, so that no stream is closed during a call.
	streamIdleTimeout = 2 * time.Minute
	// writeBufferSize lets one system call carry eight TLS records.
	writeBufferSize = 128 << 10
)

var writeBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// batchingConn lies below TLS, which otherwise sends each record in its own system call and packet.
type batchingConn struct {
	transport.Stream
	// mutex is needed because TLS also writes from Read, to send alerts.
	mutex sync.Mutex
	// buffer holds the unwritten part of a batch, and is nil outside one. Write flushes it only if mayWait.
	buffer  *bytes.Buffer
	mayWait bool
	// hasReceived is set once Read has returned data.
	hasReceived atomic.Bool
	// idleTimeout, if not 0, bounds each Read. It belongs to the reader.
	idleTimeout time.Duration
}

func (c *batchingConn) setIdleTimeout(timeout time.Duration) error {
	c.idleTimeout = timeout
	return c.SetReadDeadline(time.Time{})
}

func (c *batchingConn) Read(data []byte) (int, error) {
	if c.idleTimeout > 0 {
		if err := c.SetReadDeadline(time.Now().Add(c.idleTimeout)); err != nil {
			return 0, err
		}
	}
	length, err := c.Stream.Read(data)
	if length > 0 {
		c.hasReceived.Store(true)
	}
	return length, err
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		return c.Stream.Write(data)
	}
	if c.buffer.Write(data); c.mayWait && c.buffer.Len() >= writeBufferSize {
		if _, err := c.buffer.WriteTo(c.Stream); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// beginBatch makes Write buffer its data until endBatch, or until a successful tryEndBatch.
func (c *batchingConn) beginBatch(mayWait bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer, c.mayWait = writeBufferPool.Get().(*bytes.Buffer), mayWait
	c.buffer.Reset()
}

// tryEndBatch writes what fits without waiting, and reports whether that was the whole batch.
func (c *batchingConn) tryEndBatch() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer.Next(c.WriteAvailable(c.buffer.Bytes())); c.buffer.Len() == 0 {
		writeBufferPool.Put(c.buffer)
		c.buffer = nil
	}
	return c.buffer == nil
}

// endBatch writes the rest of the batch.
func (c *batchingConn) endBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.buffer.WriteTo(c.Stream)
	writeBufferPool.Put(c.buffer)
	c.buffer = nil
	return err
}

// stream is a TLS connection to one peer. One goroutine at a time may write, and one may read.
type stream struct {
	tcp *batchingConn
	tls *tls.Conn
	// ctx ends when the stream is closed.
	ctx context.Context
	// close closes the connection without blocking, as does the end of the Network's context.
	close   context.CancelFunc
	peer    chain.ValidatorID
	purpose streamPurpose
	// peerVersion is the peer's record version when the stream was opened. Until the peer's hello
	// arrives, a dialed stream has the version of its route, which may come from the peer file.
	peerVersion atomic.Uint64
	// hasHello and delay, the emulated delay of incoming frames, belong to the reader.
	hasHello bool
	delay    time.Duration
	// isAvailable is guarded by the streamTable. It says that acquireStream may return the stream.
	isAvailable bool
	usedAt      atomic.Int64
}

func (n *Network) newStream(connection transport.Stream, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *stream {
	ctx, cancel := context.WithCancel(n.ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	s := &stream{tcp: &batchingConn{Stream: connection}, ctx: ctx, close: cancel}
	s.tls = wrap(s.tcp, config)
	s.usedAt.Store(int64(n.getTime()))
	return s
}

// sendFrame writes one frame within timeout. After an error the stream is unusable.
func (n *Network) sendFrame(s *stream, timeout time.Duration, parts ...[]byte) error {
	link := n.outboundLink.Load()
	if link != nil && s.purpose == purposeCall && sumLengths(parts) > windowSize && !n.isCut(link, s.peer) {
		// A caller with an idle timeout must see a long response arrive gradually, as on a real link.
		return n.writeWithin(s, timeout, parts, func() error { return writeFrame(pacedWriter{n, link, s}, n.side.Load(), parts) })
	}
	if passes, err := n.passFrame(s.ctx, link, s.peer, sumLengths(parts)); !passes {
		return err
	}
	return n.writeToStream(s, timeout, parts...)
}

// writeToStream is sendFrame without the emulated link. A stream would be corrupt without its hello.
func (n *Network) writeToStream(s *stream, timeout time.Duration, parts ...[]byte) error {
	return n.writeWithin(s, timeout, parts, func() error {
		s.tcp.beginBatch(true)
		return cmp.Or(writeFrame(s.tls, n.side.Load(), parts), s.tcp.endBatch())
	})
}

// writeWithin calls write, which sends parts as one frame, under a deadline.
func (n *Network) writeWithin(s *stream, timeout time.Duration, parts [][]byte, write func() error) error {
	s.usedAt.Store(int64(n.getTime()))
	if err := s.tcp.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	err := write()
	if err == nil {
		n.counters.add(streamBytesSent, frameHeaderSize+sumLengths(parts))
	}
	return err
}

// receiveFrame returns the body of the next frame from this node's partition side. On a dialed
// stream it first checks the peer's hello.
func (n *Network) receiveFrame(s *stream, maxLength int) ([]byte, error) {
	received, err := n.receiveSplitFrame(s, maxLength, nil)
	return received.body, err
}

func (n *Network) receiveSplitFrame(s *stream, maxLength int, splitter *frameSplitter) (frame, error) {
	if !s.hasHello {
		if _, err := n.receiveHello(s); err != nil {
			return frame{}, err
		}
	}
	for {
		received, err := readSplitFrame(s.tls, maxLength, splitter)
		if err != nil {
			return frame{}, err
		}
		s.usedAt.Store(int64(n.getTime()))
		n.counters.add(streamBytesReceived, frameHeaderSize+received.getLength())
		if received.side != n.side.Load() {
			n.counters.add(partitionDrops, 1)
		} else if passes, err := n.passFrame(s.ctx, n.inboundLink.Load(), s.peer, received.getLength()); passes || err != nil {
			return received, err
		}
	}
}

// streamTable holds the streams whose handshake is complete, oldest first for each peer.
type streamTable struct {
	mutex  sync.Mutex
	byPeer map[chain.ValidatorID][]*stream
	// capacity caps count, the open streams of both purposes. The least recently used one is closed.
	count, capacity int
}

// addStream reports whether it closed another stream to stay within the capacity.
func (t *streamTable) addStream(s *stream) (hasEvicted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasEvicted = t.count >= t.capacity; hasEvicted {
		t.closeLocked(slices.MinFunc(t.listLocked(), func(a, b *stream) int { return cmp.Compare(a.usedAt.Load(), b.usedAt.Load()) }))
	}
	t.byPeer[s.peer] = append(t.byPeer[s.peer], s)
	t.count++
	return hasEvicted
}

// acquireStream returns the newest available stream to a peer, or nil. It skips streams older than
// the peer's record version minVersion, which may lead to a dead process. A call stream is
// exclusive until releaseStream.
func (t *streamTable) acquireStream(peer chain.ValidatorID, purpose streamPurpose, minVersion uint64) *stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range slices.Backward(t.byPeer[peer]) {
		if s.purpose == purpose && s.isAvailable && s.peerVersion.Load() >= minVersion {
			s.isAvailable = purpose == purposeRelay
			return s
		}
	}
	return nil
}

func (t *streamTable) releaseStream(s *stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.isAvailable = true
}

// closeStream is idempotent, and also accepts a stream that was never added.
func (t *streamTable) closeStream(s *stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeLocked(s)
}

func (t *streamTable) closeUnusedSince(cutoff time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.listLocked() {
		if time.Duration(s.usedAt.Load()) < cutoff {
			t.closeLocked(s)
		}
	}
}

func (t *streamTable) listLocked() []*stream {
	return slices.Concat(slices.Collect(maps.Values(t.byPeer))...)
}

func (t *streamTable) closeLocked(s *stream) {
	s.close()
	streams := t.byPeer[s.peer]
	index := slices.Index(streams, s)
	if index < 0 {
		return
	}
	t.count--
	if t.byPeer[s.peer] = slices.Delete(streams, index, index+1); len(streams) == 1 {
		delete(t.byPeer, s.peer)
	}
}

func (n *Network) closeIdleStreams() {
	for clock.Sleep(n.ctx, streamIdleTimeout/4) {
		n.streams.closeUnusedSince(n.getTime() - streamIdleTimeout)
		n.startTask(n.closeRefusedStreams) // A handshake may have ended after SetCredential.
	}
}
