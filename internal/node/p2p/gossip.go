package p2p

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const (
	// A round is one request and its reply, so a node sends two packets a second on average. For
	// updateDuration after a change it runs faster and pushes the change: 2,000 nodes need about
	// log2(2000) = 11 rounds.
	steadyInterval = time.Second
	fastInterval   = 200 * time.Millisecond
	updateDuration = 2 * time.Second
	// A node that is being polled and has learned nothing for settleDuration needs rounds only to repair
	// a missed push, and runs them every settledInterval.
	settleDuration  = 10 * time.Second
	settledInterval = 4 * time.Second
	// maxUpdates caps the changes being pushed. The oldest is dropped and spreads by digest.
	maxUpdates = 8

	// A node that has heard nothing for isolationTimeout contacts isolatedFanout bootstrap
	// addresses and as many peers in each round.
	isolationTimeout = 3 * time.Second
	isolatedFanout   = 3
	// recentSampleSize is the number of entries drawn to find a recently heard one.
	recentSampleSize = 4
	// A peer with a clock sample counts as heard sampledPeerPenalty earlier. Otherwise its replies keep
	// it the most recent, and a node of a small network compares its clock with that one peer only.
	sampledPeerPenalty = 5 * time.Second

	// A reply has at most maxReplyRecords records, in about 32 packets. All replies together have
	// continuationRate packets a second beyond their first, which bounds a bootstrap node's load.
	maxReplyRecords  = 512
	continuationRate = 200

	expiryInterval = 10 * time.Second
)

// packet is a datagram before authentication. A gossip request to a bootstrap address or an absent peer has receiver 0.
type packet struct {
	kind     packetKind
	receiver chain.ValidatorID
	address  netip.AddrPort
	body     []byte
}

// gossipMessage is the decoded body of a gossip datagram. The kind says which fields are present.
type gossipMessage struct {
	// sentAt is the requester's monotonic time, which the reply echoes.
	sentAt    time.Duration
	wallClock time.Time
	digest    digest
	records   []agedRecord
}

func parseGossip(kind packetKind, body []byte) (*gossipMessage, error) {
	message, reader := &gossipMessage{}, wire.NewReader(body)
	switch kind {
	case kindGossipRequest:
		message.sentAt = time.Duration(reader.ReadUint64())
		for bucket := range message.digest {
			message.digest[bucket] = reader.ReadUint32()
		}
	case kindGossipReply:
		message.sentAt, message.wallClock = time.Duration(reader.ReadUint64()), time.Unix(0, int64(reader.ReadUint64()))
	case kindGossipRecords:
	default:
		reader.Fail("unknown datagram kind %d", kind)
	}
	for rest := reader.ReadRest(); len(rest) > 0; rest = reader.ReadRest() {
		reader = wire.NewReader(rest)
		message.records = append(message.records, readRecord(&reader))
	}
	return message, reader.Finish()
}

type update struct {
	id        chain.ValidatorID
	learnedAt time.Duration
}

// gossiper keeps an addressBook in agreement with those of other nodes. It takes the time and
// received datagrams and returns packets to send. It is not safe for concurrent use.
type gossiper struct {
	book               *addressBook
	bootstrapAddresses []netip.AddrPort
	skew               skewEstimator
	updates            []update
	continuations      *rate.Limiter
	roundCount         uint64

	heardAt, roundAt, expiredAt, changedAt time.Duration
	// isPolled says that a payload has arrived since the last round. isSettled is decided at each round.
	isPolled, isSettled bool
	// hasMoved says that the node has claimed its name at a new address since the last round.
	hasMoved bool
}

func newGossiper(book *addressBook) *gossiper {
	g := &gossiper{book: book, continuations: rate.NewLimiter(continuationRate, continuationRate/2), heardAt: -isolationTimeout, roundAt: -steadyInterval}
	g.addUpdate(0, book.self)
	return g
}

func (g *gossiper) isIsolated(now time.Duration) bool { return now-g.heardAt >= isolationTimeout }

// getDeadline returns the time of the next round. An update may move it forward.
func (g *gossiper) getDeadline() time.Duration {
	if len(g.updates) > 0 {
		return g.roundAt + fastInterval
	} else if g.isSettled {
		return g.roundAt + settledInterval
	}
	return g.roundAt + steadyInterval
}

// setBootstrapAddresses makes a round due at once if the addresses have changed.
func (g *gossiper) setBootstrapAddresses(now time.Duration, addresses []netip.AddrPort) {
	if !slices.Equal(addresses, g.bootstrapAddresses) {
		g.bootstrapAddresses, g.roundAt = addresses, now-settledInterval
	}
}

func (g *gossiper) addUpdate(now time.Duration, changed *entry) {
	if len(g.updates) == maxUpdates {
		g.updates = slices.Delete(g.updates, 0, 1)
	}
	g.updates, g.changedAt = append(g.updates, update{changed.id, now}), now
}

// publishSelf makes self, a modified copy of the node's record, its next version.
func (g *gossiper) publishSelf(now time.Duration, self record) {
	self.Version++
	g.book.replaceSelf(self)
	g.addUpdate(now, g.book.self)
}

func (g *gossiper) mergeRecord(now time.Duration, received agedRecord) {
	if changed := g.book.mergeRecord(now, received); changed != nil {
		g.addUpdate(now, changed)
	}
}

// observeSource notes an authenticated datagram of any kind.
func (g *gossiper) observeSource(now time.Duration, sender chain.ValidatorID, source route) {
	g.heardAt = now
	g.book.observeSource(now, sender, source)
}

// startRound returns the requests of one round.
func (g *gossiper) startRound(now time.Duration) []packet {
	g.roundAt, g.isSettled, g.isPolled = now, g.isPolled && now-g.changedAt >= settleDuration, false
	g.roundCount++
	if now-g.expiredAt >= expiryInterval {
		// To an isolated node all peers look departed, and it needs their addresses to come back.
		g.book.expireEntries(now, !g.isIsolated(now))
		g.expiredAt = now
	}
	g.updates = slices.DeleteFunc(g.updates, func(u update) bool { return now-u.learnedAt >= updateDuration })

	body := binary.BigEndian.AppendUint64(make([]byte, 0, MaxDatagramSize), uint64(now))
	for _, sum := range g.book.digest {
		body = binary.BigEndian.AppendUint32(body, sum)
	}
	pushed := []*entry{g.book.self}
	for _, pending := range slices.Backward(g.updates) {
		if changed := g.book.byID[pending.id]; changed != nil && changed.record != nil && changed != g.book.self {
			pushed = append(pushed, changed)
		}
	}
	body, _ = g.appendRecords(now, body, pushed)

	requests := g.chooseTargets(now)
	if absent := g.book.drawAbsentPeer(now); absent != nil {
		requests = append(requests, packet{address: absent.route.address}) // It may return with another key.
	}
	for index := range requests {
		requests[index].kind, requests[index].body = kindGossipRequest, body
	}
	return requests
}

// chooseTargets alternates between a recently heard peer, which keeps gossip fast among many
// departed ones, and a uniform draw from all peers and bootstrap addresses, which merges
// disconnected groups. A bootstrap node thus gets a constant rate of requests at any network size.
func (g *gossiper) chooseTargets(now time.Duration) []packet {
	var targets []packet
	peerCount, bootstrapCount := len(g.book.entries)-1, len(g.bootstrapAddresses)
	addPeer := func(sampleSize int) {
		peer := g.book.sampleEntry(sampleSize, func(e *entry) time.Duration {
			if g.skew.hasSample(now, e.id) {
				return e.heardAt - sampledPeerPenalty
			}
			return e.heardAt
		})
		targets = append(targets, packet{receiver: peer.id, address: peer.route.address})
	}
	addBootstrap := func(count int) {
		for _, index := range g.book.random.Perm(bootstrapCount)[:min(count, bootstrapCount)] {
			targets = append(targets, packet{address: g.bootstrapAddresses[index]})
		}
	}
	switch {
	case g.isIsolated(now) || peerCount == 0 || g.hasMoved:
		g.hasMoved = false
		addBootstrap(isolatedFanout)
		for range min(isolatedFanout, peerCount) {
			addPeer(1)
		}
	case g.roundCount%2 == 0:
		addPeer(recentSampleSize)
	case g.book.random.IntN(peerCount+bootstrapCount) < peerCount:
		addPeer(1)
	default:
		addBootstrap(1)
	}
	return targets
}

// receiveGossip merges a gossip datagram, and returns the reply if it is a request.
func (g *gossiper) receiveGossip(now time.Duration, wallClock time.Time, received incomingPacket) ([]packet, error) {
	kind, sender := received.header.kind, received.header.sender
	message, err := parseGossip(kind, received.body)
	if err != nil {
		return nil, err
	}
	for _, incoming := range message.records {
		g.mergeRecord(now, incoming)
	}
	switch {
	case kind == kindGossipReply:
		g.skew.addSample(now, sender, now-message.sentAt, message.wallClock)
		if g.book.duplicate.Name == "" { // buildReply includes the record that holds the requester's name.
			g.claimName(now)
		}
	case kind == kindGossipRequest && len(message.records) > 0:
		// The first record is the requester's own. Its address is authenticated, and the source is not.
		address := netip.MustParseAddrPort(message.records[0].Address)
		return g.buildReply(now, wallClock, message, packet{kind: kindGossipReply, receiver: sender, address: address}), nil
	}
	return nil, nil
}

// buildReply fills reply, and as many continuations as the rate limit allows.
func (g *gossiper) buildReply(now time.Duration, wallClock time.Time, request *gossipMessage, reply packet) []packet {
	entries := []*entry{g.book.self}
	// If the requester's own record lost against another of its name, it must learn of that one.
	requester := request.records[0].record
	if holder := g.book.byName[requester.Name]; holder != nil && *holder.record != requester {
		entries = append(entries, holder)
	}
	entries = slices.Concat(entries, g.book.listSilentRelease4Members(), g.book.findMissing(now, &request.digest, maxReplyRecords))

	reply.body = binary.BigEndian.AppendUint64(nil, uint64(request.sentAt))
	reply.body = binary.BigEndian.AppendUint64(reply.body, uint64(wallClock.UnixNano()))
	var replies []packet
	for {
		reply.body, entries = g.appendRecords(now, reply.body, entries)
		if len(entries) == 0 {
			reply.body = g.book.appendAbsentRecords(now, reply.body)
		}
		replies = append(replies, reply)
		if len(entries) == 0 || !g.continuations.AllowN(time.Unix(0, int64(now)), 1) {
			return replies
		}
		reply.kind, reply.body = kindGossipRecords, make([]byte, 0, MaxDatagramSize)
	}
}

// appendRecords appends the records of entries until body is full, and returns the rest.
func (g *gossiper) appendRecords(now time.Duration, body []byte, entries []*entry) ([]byte, []*entry) {
	g.book.self.heardAt = now
	for len(entries) > 0 && len(body)+entries[0].record.getEncodedSize() <= MaxDatagramSize {
		body, entries = entries[0].record.appendEncoded(body, now-entries[0].heardAt), entries[1:]
	}
	return body, entries
}
