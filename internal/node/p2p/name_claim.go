package p2p

import (
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

// A process starts with a provisional version, which is below that of every claimed name, and so displaces no running
// node. It claims its name once a peer has replied without another address for it, or Config.CheckDuplicate has passed that.
const (
	// minClaimedVersion is above every provisional version. Those are random, since a version also identifies a process.
	minClaimedVersion = 1 << 32
	// duplicateCheckInterval is the least time between two calls of Config.CheckDuplicate.
	duplicateCheckInterval = 200 * time.Millisecond
)

// makeVersionProvisional defers the version of the node's own record until claimName.
func (b *addressBook) makeVersionProvisional() {
	self := *b.self.record
	b.deferredVersion, self.Version = max(self.Version, minClaimedVersion), 1+b.random.Uint64N(minClaimedVersion/2)
	b.self.route.version = 0
	b.replaceSelf(self)
}

// claimName ends the provisional version, if the node still has it, and makes a round due.
func (g *gossiper) claimName(now time.Duration) {
	if g.book.deferredVersion == 0 {
		return
	}
	self := *g.book.self.record
	self.Version, g.book.deferredVersion = g.book.deferredVersion, 0
	g.book.replaceSelf(self)
	g.addUpdate(now, g.book.self)
	g.roundAt = min(g.roundAt, now-fastInterval)
}

// supersedeDuplicate claims the node's name from an earlier process at another address. The bootstrap nodes
// have ignored the provisional record, and may have moved too, so the next round sends them the new one.
func (g *gossiper) supersedeDuplicate(now time.Duration) {
	g.book.duplicate = Peer{}
	g.hasMoved = g.hasMoved || g.book.deferredVersion != 0
	g.claimName(now)
}

// checkDuplicates passes each addressBook.duplicate to Config.CheckDuplicate, whose error ends Run.
func (n *Network) checkDuplicates() {
	for {
		select {
		case <-n.duplicateWakeup:
		case <-n.ctx.Done():
			return
		}
		var duplicate Peer
		n.updateGossip(func(time.Duration) { duplicate = n.gossip.book.duplicate })
		if duplicate.Name == "" {
			continue
		}
		if n.config.CheckDuplicate != nil {
			if err := n.config.CheckDuplicate(n.ctx, duplicate); err != nil {
				n.cancel(err)
				return
			}
		}
		n.updateGossip(func(now time.Duration) {
			if n.gossip.book.duplicate.Address == duplicate.Address && n.ctx.Err() == nil {
				n.gossip.supersedeDuplicate(now)
			}
		})
		clock.Sleep(n.ctx, duplicateCheckInterval)
	}
}
