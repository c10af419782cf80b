package p2p

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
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

// ListKnownPeers returns the latest record of every other node in the address book, however old, without LastHeard.
func (n *Network) ListKnownPeers() []Peer {
	return collections.Map(n.listRecords(), func(listed agedRecord) Peer { return listed.Peer })
}

// SetArchive publishes whether the node keeps all history.
func (n *Network) SetArchive(isArchive bool) {
	n.updateGossip(func(now time.Duration) {
		if self := *n.gossip.book.self.record; self.Archive != isArchive {
			self.Archive = isArchive
			n.gossip.publishSelf(now, self)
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

// updateGossip runs change under the gossip mutex. It wakes runGossip if its deadline moved forward, and checkDuplicates and maintainPeerFile if those have work.
func (n *Network) updateGossip(change func(now time.Duration)) {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	previousDeadline := n.gossip.getDeadline()
	change(n.getTime())
	if n.gossip.getDeadline() < previousDeadline {
		signalWakeup(n.gossipWakeup)
	}
	if n.gossip.book.duplicate.Name != "" {
		signalWakeup(n.duplicateWakeup)
	}
	if n.gossip.book.hasRelease4Change {
		n.gossip.book.hasRelease4Change = false
		signalWakeup(n.peerFileWakeup)
	}
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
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
		var members *roster.Roster
		if n.config.GetRoster != nil {
			members = n.config.GetRoster()
		}
		n.gossipMutex.Lock()
		now := n.getTime()
		if now >= n.gossip.getDeadline() {
			n.gossip.book.members = members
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

func (n *Network) isIsolated() bool {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return n.gossip.isIsolated(n.getTime())
}

// maintainAddresses looks up the bootstrap hosts and the node's own at the start, and again while
// the node is isolated, because a host may be registered late or move. It also finds out why
// peers are silent.
func (n *Network) maintainAddresses() {
	bootstrap := n.resolveBootstrapAddresses()
	n.refreshOwnAddress(bootstrap)
	for isFirst := true; clock.Sleep(n.ctx, resolveInterval); isFirst = false {
		n.ipVersionConflict.setText(n.getTime(), n.describeIPVersionConflict(bootstrap...))
		switch {
		case n.isIsolated():
			bootstrap = n.resolveBootstrapAddresses()
			contacts := slices.Clone(bootstrap)
			if records := n.listRecords(); len(records) > 0 {
				contacts = append(contacts, netip.MustParseAddrPort(records[rand.IntN(len(records))].Address))
			}
			n.refreshOwnAddress(contacts)
			n.diagnoseSilence(contacts)
		case isFirst || n.GetVersionConflict() != "":
			// Several nodes of one version hear each other, and may be unknown to those of another.
			n.diagnoseSilence(n.ListSilentBootstrapAddresses())
		}
	}
}

// resolveBootstrapAddresses passes the addresses that it can resolve to the gossiper, and returns them.
func (n *Network) resolveBootstrapAddresses() (addresses []netip.AddrPort) {
	for _, text := range n.config.BootstrapAddresses {
		address, err := n.config.resolveAddress(n.ctx, text)
		if err == nil {
			addresses = append(addresses, address)
			continue
		}
		cause := fmt.Sprintf("cannot resolve the bootstrap address %s: %v", text, err)
		if n.isolationCause.getText(n.getTime()) == "" {
			n.config.Logger.Warn(cause)
		}
		n.isolationCause.setText(n.getTime(), cause)
	}
	n.updateGossip(func(now time.Duration) { n.gossip.setBootstrapAddresses(now, addresses) })
	return addresses
}
