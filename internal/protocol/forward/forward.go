package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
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
func (e *Forwarder) isLoadHeavy() bool {
	return slices.ContainsFunc(e.chain.ListPreferred(), func(node *consensus.Node) bool {
		return node.Block != nil && len(node.Block.Transfers) >= heavyBlockSize
	})
}

// ForwardTransfers sends the batches that are due.
func (e *Forwarder) ForwardTransfers() {
	t := &e.transfers
	if box := &t.toCollectors; len(box.transfers) > 0 && e.step.AwaitDeadline(box.sentAt+entryInterval) {
		e.sendToCollectors(box.transfers)
		*box = outbox{box.transfers[:0], e.step.Now}
	}
	box := &t.toProposers
	if fullCount := len(box.transfers) / message.TransfersPerDatagram * message.TransfersPerDatagram; fullCount > 0 {
		e.forwardCollected(fullCount)
	}
	if len(box.transfers) > 0 && e.step.AwaitDeadline(box.sentAt+collectorInterval) {
		e.forwardCollected(len(box.transfers))
	}
	// A backup that already has the work can put all of it into its first block.
	isWaiting := t.waitingSince > max(e.chain.GetNewestAt(), t.standbySince)
	if isWaiting && e.step.AwaitDeadline(t.waitingSince+e.poller.GetBlockInterval()+lateProposerMargin) {
		t.standbySince = e.step.Now
		e.sendToBackups(e.listUnproposed())
	}
}

// forwardCollected passes on the first count transfers that this collector has batched.
func (e *Forwarder) forwardCollected(count int) {
	t, batch := &e.transfers, e.transfers.toProposers.transfers[:count]
	e.sendToProposers(message.KindPool, true, batch)
	if t.waitingSince <= e.chain.GetNewestAt() {
		t.waitingSince = e.step.Now
	} else if t.standbySince > t.waitingSince {
		e.sendToBackups(batch)
	}
	t.toProposers = outbox{slices.Delete(t.toProposers.transfers, 0, count), e.step.Now}
}

// HandOverPool gives the new proposer what the suspected one was sent and did not propose.
func (e *Forwarder) HandOverPool() {
	if e.peers.HasQuorum() {
		e.sendToProposers(message.KindPool, true, e.listUnproposed())
	}
}

// listUnproposed returns the pooled transfers, other than the backlog, that the preferred chain lacks.
func (e *Forwarder) listUnproposed() []chain.Transfer {
	transfers, _ := e.SelectTransfers(e.chain.GetTip(), 0)
	return transfers
}

func (e *Forwarder) sendToCollectors(transfers []chain.Transfer) {
	collectors, routeCount := e.peers.GetRoles().Collectors, routesPerTransfer
	if len(collectors) == 0 {
		e.ReceiveTransfers(message.KindCollect, transfers)
		return
	}
	if e.isLoadHeavy() {
		routeCount = 1
	}
	first := e.step.Random.IntN(len(collectors))
	for i := range min(routeCount, len(collectors)) {
		e.sendTransfers(collectors[(first+i)%len(collectors)], message.KindCollect, transfers)
	}
}

func (e *Forwarder) sendToBackups(transfers []chain.Transfer) {
	if backups := e.peers.GetRoles().Backups; len(transfers) > 0 && e.peers.HasQuorum() && !e.chain.IsChainFull() {
		for _, slot := range backups[:min(len(backups), peers.StandbyCount)] {
			e.sendTransfers(slot, message.KindPool, transfers)
		}
	}
}

func (e *Forwarder) sendToProposers(kind message.Kind, nearestOnly bool, transfers []chain.Transfer) {
	if len(transfers) == 0 {
		return
	}
	for _, slot := range e.peers.ListProposers(nearestOnly) {
		e.sendTransfers(slot, kind, transfers)
	}
}

func (e *Forwarder) sendTransfers(slot roster.Slot, kind message.Kind, transfers []chain.Transfer) {
	to := e.peers.GetID(slot)
	if to == e.step.Self.ID {
		e.ReceiveTransfers(kind, transfers)
		return
	}
	for part := range slices.Chunk(transfers, message.TransfersPerDatagram) {
		e.step.SendPacket(to, kind, func(buffer []byte) []byte { return chain.AppendTransfers(buffer, part) })
	}
}

func (e *Forwarder) NoteWork() {
	if !e.hasCandidates {
		e.hasCandidates, e.workSince = true, e.step.Now
	}
}

// SelectTransfers returns the pooled transfers whose nonces are unused in parent's chain. The last
// backlogCount of them, at most backlogLimit, are from the backlog.
func (e *Forwarder) SelectTransfers(parent *consensus.Node, backlogLimit int) (selected []chain.Transfer, backlogCount int) {
	t := &e.transfers
	if t.pool.Len()+t.backlog.Len() == 0 {
		return nil, 0
	}
	taken := map[chain.NonceKey]struct{}{}
	markTaken := func(transfers []chain.Transfer) {
		for i := range transfers {
			taken[transfers[i].NonceKey()] = struct{}{}
		}
	}
	isTaken := func(key chain.NonceKey) bool {
		_, found := taken[key]
		return found || e.chain.GetState().GetNonceState(parent.Result, key) != ledger.NonceUnused
	}
	selected = t.pool.Select(chain.MaxBlockTransfers, isTaken)
	if t.backlog.Len() > 0 {
		markTaken(selected)
		backlog := t.backlog.Select(min(backlogLimit, chain.MaxBlockTransfers-len(selected)), isTaken)
		selected, backlogCount = append(selected, backlog...), len(backlog)
	}
	return selected, backlogCount
}
