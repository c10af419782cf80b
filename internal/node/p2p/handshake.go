package p2p

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/transport"
)

const (
	// A dial starts a new TCP connection attempt every connectInterval, since the kernel would wait
	// a second before it repeats a lost SYN. Earlier attempts stay open for slow paths.
	connectInterval  = 200 * time.Millisecond
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// acceptRetryInterval is the pause after a failed accept, for example for lack of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// acknowledgementTimeouts says how long sent data may stay unacknowledged. A relay stream allows
// two retransmissions (Linux sends them after about 0.25 and 0.75 s) and is then dialed again.
var acknowledgementTimeouts = map[streamPurpose]time.Duration{purposeRelay: time.Second, purposeCall: 5 * time.Second}

// ErrUnknownPeer is returned by Call while no address is known for the peer.
var ErrUnknownPeer = errors.New("no address is known for the peer")

// dialStream opens a stream. It does not wait for the peer's hello, which saves a round trip: the
// peer checks this node's hello before it reads any other frame.
func (n *Network) dialStream(ctx context.Context, peer chain.ValidatorID, purpose streamPurpose) (*stream, error) {
	target := n.findRoute(peer)
	if !target.address.IsValid() {
		return nil, ErrUnknownPeer
	}
	connection, err := n.connectToPeer(ctx, peer, target)
	if err != nil {
		n.counters.add(dialFailures, 1)
		return nil, err
	}
	s := n.newStream(connection, tls.Client, n.authenticator.Load().clientTLS)
	s.peer, s.purpose = peer, purpose
	s.peerVersion.Store(target.version)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err = connection.SetAcknowledgementTimeout(acknowledgementTimeouts[purpose]); err == nil {
		err = s.tls.HandshakeContext(ctx)
	}
	if err == nil {
		err = n.sendHello(s)
	}
	if err != nil {
		s.close()
		n.counters.add(dialFailures, 1)
		return nil, fmt.Errorf("handshake with %s: %w", target.address, err)
	}
	n.registerStream(s)
	return s, nil
}

// connectToPeer returns the result of the first connection attempt that ends. It gives up early if
// the peer moves away from target.
func (n *Network) connectToPeer(ctx context.Context, peer chain.ValidatorID, target route) (transport.Stream, error) {
	type result struct {
		connection transport.Stream
		err        error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(n.config.connectTimeout, connectTimeout))
	defer cancel()
	results := make(chan result)
	// Keep-alive probes would cost packets on idle streams, which are closed instead.
	for n.findRoute(peer).address == target.address {
		attempts.Go(func() {
			connection, err := n.attempts.runAttempt(ctx, target.address, func(ctx context.Context) (transport.Stream, error) {
				return n.config.Transport.DialStream(ctx, target.address)
			})
			if errors.Is(err, errAttemptEvicted) {
				return
			}
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close()
				}
			}
		})
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, fmt.Errorf("connect to %s: %w", target.address, ctx.Err())
		case <-time.After(connectInterval):
		}
	}
	return nil, fmt.Errorf("peer moved away from address %s during the dial", target.address)
}

func (n *Network) acceptStreams() {
	pending := newHandshakeTable(descriptors.GetBudget().PeerHandshakes)
	for n.ctx.Err() == nil {
		connection, err := n.listener.AcceptStream()
		if err != nil {
			if clock.Sleep(n.ctx, acceptRetryInterval) {
				n.config.Logger.Warn("cannot accept a peer connection", "error", err)
			}
			continue
		}
		s := n.newStream(connection, tls.Server, n.authenticator.Load().serverTLS)
		n.counters.add(handshakesEvicted, pending.admitStream(n.ctx, s))
		n.startTask(func() {
			defer n.streams.closeStream(s)
			err := n.acceptHandshake(s)
			pending.removeStream(s, err == nil)
			switch {
			case err != nil:
				n.counters.add(streamsRefused, 1)
				n.config.Logger.Debug("refused a peer connection", "address", connection.RemoteAddr(), "error", err)
			case s.purpose == purposeRelay:
				n.receiveMessages(s)
			default:
				n.serveCalls(s)
			}
		})
	}
}

func (n *Network) acceptHandshake(s *stream) error {
	if err := s.tcp.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	received, helloErr := n.receiveHello(s)
	if received == nil {
		return helloErr
	}
	s.peer, s.purpose = received.sender.ID, cmp.Or(received.purpose, purposeCall) // Another version's hello has neither.
	// A refused dialer gets a hello too, from which it can tell the cause.
	err := errors.Join(helloErr, n.sendHello(s), s.tcp.SetDeadline(time.Time{}),
		s.tcp.SetAcknowledgementTimeout(acknowledgementTimeouts[s.purpose]))
	if err == nil {
		n.registerStream(s)
	}
	return err
}

func (n *Network) registerStream(s *stream) {
	s.isAvailable = s.purpose == purposeRelay
	n.counters.add(streamsOpened, 1)
	if n.streams.addStream(s) {
		n.counters.add(streamsEvicted, 1)
	}
}

func (n *Network) sendHello(s *stream) error {
	own := hello{version: ProtocolVersion, genesisHash: n.config.GenesisHash, purpose: s.purpose, receiver: s.peer, sender: *n.getOwnRecord()}
	return n.writeToStream(s, handshakeTimeout, own.encode())
}

// receiveHello reads and checks the peer's hello. It also returns a well-formed hello that it refuses.
func (n *Network) receiveHello(s *stream) (*hello, error) {
	first, err := readFrame(s.tls, maxHelloSize)
	if err != nil {
		return nil, err
	}
	received, err := parseHello(first.body)
	switch {
	case err != nil:
		return nil, err
	case received.genesisHash != n.config.GenesisHash:
		return received, fmt.Errorf("peer belongs to another network: genesis %s, expected %s", received.genesisHash, n.config.GenesisHash)
	case received.version != ProtocolVersion:
		return received, fmt.Errorf("peer has protocol version %d, expected %d", received.version, ProtocolVersion)
	case received.receiver != n.id:
		return received, fmt.Errorf("stream is for validator %s, but this is %s", received.receiver, n.id)
	case s.peer != 0 && received.sender.ID != s.peer:
		return received, fmt.Errorf("address belongs to validator %s, expected %s", received.sender.ID, s.peer)
	}
	s.hasHello, s.delay = true, n.delays[computeSiteTag(received.sender.Site)]
	s.peerVersion.Store(max(s.peerVersion.Load(), received.sender.Version))
	if first.side == n.side.Load() {
		n.updateGossip(func(now time.Duration) { n.gossip.mergeRecord(now, agedRecord{record: received.sender}) })
	}
	return received, nil
}
