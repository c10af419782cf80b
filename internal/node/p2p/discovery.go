package p2p

import (
	"net/netip"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
)

// resolveInterval is the time between look-ups of the bootstrap hosts while the node is isolated.
const resolveInterval = 2 * time.Second

// GetSelf returns what the node publishes about itself, with its resolved address.
func (n *Network) GetSelf() Peer { return n.getOwnRecord().Peer }

// ListPeers returns the other nodes that were heard from in the last ten minutes, most recently
// heard first. It lists one key for each name, and is independent of the roster.
func (n *Network) ListPeers() []Peer {
	now := time.Now()
	records := n.listRecords()
	peers := make([]Peer, 0, len(records))
	for _, listed := range records {
		if listed.age < listExpiry {
			listed.LastHeard = now.Add(-listed.age)
			peers = append(peers, listed.Peer)
		}
	}
	slices.SortFunc(peers, func(a, b Peer) int { return b.LastHeard.Compare(a.LastHeard) })
	return peers
}

// SetArchive publishes whether the node keeps all history.
func (n *Network) SetArchive(isArchive bool) {
	n.updateGossip(func(now time.Duration) {
		if self := *n.gossip.book.self.record; self.Archive != isArchive {
			self.Archive = isArchive
			self.Version++
			n.gossip.book.replaceSelf(self)
			n.gossip.addUpdate(now, n.gossip.book.self)
		}
	})
}

// GetClockSkew returns how far this node's wall clock is ahead of the median of recent gossip
// partners, or 0 if there are none. It is meant for health reports only.
func (n *Network) GetClockSkew() time.Duration {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return n.gossip.skew.getSkew(n.getTime(), n.config.readWallClock())
}

// getOwnRecord returns the node's current record, which is immutable.
func (n *Network) getOwnRecord() *record {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return n.gossip.book.self.record
}

func (n *Network) listRecords() []agedRecord {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return n.gossip.book.listRecords(n.getTime())
}

func (n *Network) findRoute(peer chain.ValidatorID) route {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return n.gossip.book.findRoute(n.getTime(), peer)
}

// updateGossip runs change under the gossip mutex, and wakes runGossip if its deadline moved forward.
func (n *Network) updateGossip(change func(now time.Duration)) {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	previousDeadline := n.gossip.getDeadline()
	change(n.getTime())
	if n.gossip.getDeadline() < previousDeadline {
		select {
		case n.gossipWakeup <- struct{}{}:
		default:
		}
	}
}

func (n *Network) sendGossip(packets []packet) {
	n.counters.add(gossipPacketsSent, len(packets))
	n.sender.mutex.Lock()
	defer n.sender.mutex.Unlock()
	n.sendPacketsLocked(packets)
}

func (n *Network) handleGossip(incoming incomingPacket) {
	var replies []packet
	var err error
	n.updateGossip(func(now time.Duration) {
		replies, err = n.gossip.receiveGossip(now, n.config.readWallClock(), incoming)
	})
	if err != nil {
		n.counters.add(datagramsMalformed, 1)
	}
	n.sendGossip(replies)
}

func (n *Network) runGossip() {
	for n.ctx.Err() == nil {
		var requests []packet
		n.gossipMutex.Lock()
		now := n.getTime()
		if now >= n.gossip.getDeadline() {
			requests = n.gossip.startRound(now)
		}
		deadline := n.gossip.getDeadline()
		n.gossipMutex.Unlock()
		n.sendGossip(requests)
		select {
		case <-time.After(deadline - now):
		case <-n.gossipWakeup:
		case <-n.ctx.Done():
		}
	}
}

// resolveBootstrapAddresses looks up the bootstrap hosts at start, and again while the node is
// isolated, because a host may be registered late or move.
func (n *Network) resolveBootstrapAddresses() {
	for isFirst := true; ; isFirst = false {
		var addresses []netip.AddrPort
		for _, text := range n.config.BootstrapAddresses {
			address, err := resolveAddress(n.ctx, text)
			if err == nil {
				addresses = append(addresses, address)
			} else if isFirst {
				n.config.Logger.Warn("cannot resolve bootstrap address; retrying while no peer answers", "address", text, "error", err)
			}
		}
		n.updateGossip(func(now time.Duration) { n.gossip.setBootstrapAddresses(now, addresses) })
		for isIsolated := false; !isIsolated; {
			if !clock.Sleep(n.ctx, resolveInterval) {
				return
			}
			n.updateGossip(func(now time.Duration) { isIsolated = n.gossip.isIsolated(now) })
		}
	}
}
