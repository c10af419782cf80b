package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// A transfer goes from its entry validator to collectors in the same site, and on to the proposer.
// The scarce resource on this path is the proposer's capacity for datagrams.
const (
	// An entry validator sends at most one batch in its interval, and at once if that has already
	// passed. So does a collector, except that it sends a full datagram without waiting.
	entryInterval, collectorInterval = 10 * time.Millisecond, 25 * time.Millisecond
	// routesPerTransfer is the number of collectors that get each transfer, unless the load is heavy.
	routesPerTransfer = 2
	// A block of heavyBlockSize transfers or more means that the load is heavy.
	heavyBlockSize = chain.MaxBlockTransfers / 2
	// lateProposerMargin past the block interval, collectors give their transfers to the backups too.
	lateProposerMargin = 100 * time.Millisecond
)

// outbox batches transfers for their next hop.
type outbox struct {
	transfers []chain.Transfer
	sentAt    time.Duration
}

// isLoadHeavy reports whether the proposer needs its capacity for first copies of transfers.
func (e *Engine) isLoadHeavy() bool {
	return slices.ContainsFunc(e.tree.preferred, func(node *treeNode) bool {
		return node.block != nil && len(node.block.Transfers) >= heavyBlockSize
	})
}

// forwardTransfers sends the batches that are due.
func (e *Engine) forwardTransfers() {
	t := &e.transfers
	if box := &t.toCollectors; len(box.transfers) > 0 && e.isDue(box.sentAt+entryInterval) {
		e.sendToCollectors(box.transfers)
		*box = outbox{box.transfers[:0], e.now}
	}
	box := &t.toProposers
	if fullCount := len(box.transfers) / transfersPerDatagram * transfersPerDatagram; fullCount > 0 {
		e.forwardCollected(fullCount)
	}
	if len(box.transfers) > 0 && e.isDue(box.sentAt+collectorInterval) {
		e.forwardCollected(len(box.transfers))
	}
	// A backup that already has the work can put all of it into its first block.
	isWaiting := t.waitingSince > max(e.pacer.newestAt, t.standbySince)
	if isWaiting && e.isDue(t.waitingSince+e.getBlockInterval()+lateProposerMargin) {
		t.standbySince = e.now
		e.sendToBackups(e.listUnproposed())
	}
}

// forwardCollected passes on the first count transfers that this collector has batched.
func (e *Engine) forwardCollected(count int) {
	t, batch := &e.transfers, e.transfers.toProposers.transfers[:count]
	e.sendToProposers(poolPacket, true, batch)
	if t.waitingSince <= e.pacer.newestAt {
		t.waitingSince = e.now
	} else if t.standbySince > t.waitingSince {
		e.sendToBackups(batch)
	}
	t.toProposers = outbox{slices.Delete(t.toProposers.transfers, 0, count), e.now}
}

// handOverPool gives the new proposer what the suspected one was sent and did not propose.
func (e *Engine) handOverPool() {
	if e.peers.hasQuorum {
		e.sendToProposers(poolPacket, true, e.listUnproposed())
	}
}

// listUnproposed returns the pooled transfers, other than the backlog, that the preferred chain lacks.
func (e *Engine) listUnproposed() []chain.Transfer {
	transfers, _ := e.selectTransfers(e.tree.getTip(), 0)
	return transfers
}

func (e *Engine) sendToCollectors(transfers []chain.Transfer) {
	collectors, routeCount := e.peers.roles.Collectors, routesPerTransfer
	if len(collectors) == 0 {
		e.receiveTransfers(collectPacket, transfers)
		return
	}
	if e.isLoadHeavy() {
		routeCount = 1
	}
	first := e.Random.IntN(len(collectors))
	for i := range min(routeCount, len(collectors)) {
		e.sendTransfers(collectors[(first+i)%len(collectors)], collectPacket, transfers)
	}
}

func (e *Engine) sendToBackups(transfers []chain.Transfer) {
	if backups := e.peers.roles.Backups; len(transfers) > 0 && e.peers.hasQuorum && !e.isChainFull() {
		for _, slot := range backups[:min(len(backups), standbyCount)] {
			e.sendTransfers(slot, poolPacket, transfers)
		}
	}
}

func (e *Engine) sendToProposers(kind packetKind, nearestOnly bool, transfers []chain.Transfer) {
	if len(transfers) == 0 {
		return
	}
	for _, slot := range e.listProposers(nearestOnly) {
		e.sendTransfers(slot, kind, transfers)
	}
}

// listProposers returns whom this node gives its work to: the proposers of this term and, near the
// term's end, those of the next. With nearestOnly it takes, of racing proposers, the one in its own
// site. That one's blocks may all lose, so whatever is repeated goes to every racer.
func (e *Engine) listProposers(nearestOnly bool) (slots []roster.Slot) {
	for _, proposers := range [][]roster.Slot{e.peers.roles.Proposers, e.peers.nextRoles.Proposers} {
		if nearestOnly && len(proposers) > 1 {
			index := slices.IndexFunc(proposers, func(slot roster.Slot) bool { return e.isInSite(e.getID(slot)) })
			proposers = proposers[max(index, 0):][:1]
		}
		slots = append(slots, proposers...)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func (e *Engine) sendTransfers(slot roster.Slot, kind packetKind, transfers []chain.Transfer) {
	to := e.getID(slot)
	if to == e.Self.ID {
		e.receiveTransfers(kind, transfers)
		return
	}
	for part := range slices.Chunk(transfers, transfersPerDatagram) {
		e.sendPacket(to, kind, func(buffer []byte) []byte { return chain.AppendTransfers(buffer, part) })
	}
}
