package forward

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
)

const (
	// An entry validator has at most minWindow unacknowledged datagrams. The senders to a proposer share
	// proposerWindow, which is what its socket buffers.
	minWindow, maxWindow, proposerWindow = 4, 32, 160
	never                                = time.Duration(math.MaxInt64)
	// An entry validator tries collectors for collectorSearchTimeouts remote timeouts, and at least Timing.MinCollectorSearchTime.
	collectorSearchTimeouts = 3
)

// packet is a batch that waits for its acknowledgement.
type packet struct {
	to         chain.ValidatorID
	stamp      uint64
	deadline   time.Duration
	entries    []*mempool.Entry
	isStreamed bool
	class      ageClass
}

// link is a queue of transfers with the state of its next hop.
type link struct {
	*mempool.Queue
	// sealed batches wait for their verdicts, and unacked ones for their acknowledgement.
	// reusable are the recent batches that were sent with verdicts.
	sealed, reusable []*sealedBatch
	unacked          []packet
	sentAt           time.Duration
	// windows cap the unacknowledged transfers of each class, unless they are 0. The last one was sent at classSentAt.
	windows     [classCount]int
	classSentAt [classCount]time.Duration
	// Before nextSendAt, the pool sends only full batches.
	nextSendAt time.Duration
	// unackedSince is when the first packet after the last acknowledgement was sent, or 0.
	unackedSince time.Duration
	// After a refusal, nothing is sent before recentAt, and no overdue transfer before overdueAt.
	recentAt, overdueAt time.Duration
	// overdueLimit is the most overdue transfers in one packet. It follows what the next hop takes.
	overdueLimit int
	// checks has the taken entries that wait for no acknowledgement. None is visited before nextCheckAt.
	checks      []check
	lastCheckID uint64
	nextCheckAt time.Duration
	// budget counts the releases of the checks since budgetSince, all of which saw the tip budgetTipID.
	budget      gapBudget
	budgetTipID chain.Hash
	budgetSince time.Duration
	// unproposed has the entries that the preferred chain may lack, if listsWork. Most are in order of arrival.
	unproposed []*mempool.Entry
	listsWork  bool
	// waitingCounts caches the result of countWaiting.
	waitingCounts waitingCounts
	// mayHoldBarred is false if no entry is known to be ledger.NonceBarred.
	mayHoldBarred bool
}

func (l *link) getUnackedTime(now time.Duration) time.Duration {
	if l.unackedSince == 0 || l.Len() == 0 {
		return 0
	}
	return min(now, l.sentAt) - l.unackedSince
}

// resetIfIdle ends the wait for an acknowledgement once nothing is in flight and nothing is left to send.
func (l *link) resetIfIdle(now time.Duration) {
	if l.unackedSince == 0 || len(l.unacked)+len(l.sealed) > 0 {
		return
	}
	if hasRecent, hasOverdue := l.HasWaiting(now); !hasRecent && !hasOverdue {
		l.unackedSince = 0
	}
}

// isProposer reports whether the node proposes the next block, alone or in a race.
func (f *Forwarder) isProposer() bool { return f.peers.GetRoles().Rank == 0 }

func (f *Forwarder) isSoleProposer() bool { return f.isProposer() && len(f.proposers) <= 1 }

// findResponsive returns the first responsive peer in slots, starting at the index first.
func (f *Forwarder) findResponsive(slots []roster.Slot, first int) (id chain.ValidatorID, found bool) {
	for i := range slots {
		if id = f.peers.GetID(slots[(first+i)%len(slots)]); id != f.step.Self.ID && f.peers.IsResponsive(id) {
			return id, true
		}
	}
	return 0, false
}

// sendPending sends the clients' transfers to a collector, through another site if none here works.
func (f *Forwarder) sendPending() {
	l, roles := &f.pending, f.peers.GetRoles()
	if l.CountWaiting() == 0 {
		return
	}
	to, found := f.findCollector(roles)
	if !found || f.hasCollectorSearchFailed() || len(roles.Collectors) == 0 || f.isProposer() || slices.ContainsFunc(roles.Collectors, f.peers.IsSelf) {
		f.collectPending()
		return
	}
	window, fullSize, hasStream := minWindow, message.TransfersPerDatagram, f.streams.isOpen(to)
	if hasStream {
		window, fullSize = entryStreamWindow, message.TransfersPerMessage
	}
	if l.CountWaiting() >= fullSize || f.step.AwaitDeadline(l.sentAt+f.step.Timing.EntryInterval) {
		f.fillWindow(l, window, to, nil, hasStream)
	}
	f.prepareCollectorStreams(to)
}

// findCollector returns the collector in roles that this node sends to.
func (f *Forwarder) findCollector(roles *proposer.Roles) (id chain.ValidatorID, found bool) {
	first := int(f.step.Self.ID >> 33)
	if id, found = f.findResponsive(roles.Collectors, first); found {
		return id, true
	}
	return f.findResponsive(roles.RemoteCollectors, first)
}

// hasCollectorSearchFailed reports whether collectors have acknowledged nothing for the search time. Their
// penalties expire sooner than all of them can be tried. They get another packet once in each search time.
func (f *Forwarder) hasCollectorSearchFailed() bool {
	searchTime := max(f.step.Timing.MinCollectorSearchTime, collectorSearchTimeouts*f.peers.GetAckTimeout(false))
	return f.pending.getUnackedTime(f.step.Now) > searchTime && f.step.Now < f.pending.sentAt+searchTime
}

// collectPending makes the node the collector of its own clients' transfers.
func (f *Forwarder) collectPending() {
	for l := &f.pending; ; {
		entries := f.takeBatch(l, message.TransfersPerMessage, true)
		if len(entries) == 0 {
			return
		}
		batch := f.buildBatch(entries, f.step.NewStamp())
		f.noteSent(entries, f.step.Self.ID, batch.Stamp)
		// An adopted transfer may come from an engine that had not verified it yet.
		f.applyAck(l, entries, f.admitTransfers(&batch, !slices.ContainsFunc(entries, (*mempool.Entry).IsExempt)))
	}
}

// sendPooled sends the pool to the proposer, through a backup while the proposer does not acknowledge.
// In a race every proposer gets a copy, and the nearest one acknowledges. Without a quorum the pool stays
// here: each side of a partition has its own proposer, which would only send it on again after the heal.
func (f *Forwarder) sendPooled(isUrgent bool) {
	l, waitingCount := &f.pool, f.pool.CountWaiting()
	if f.isSoleProposer() && !f.verifier.IsOverBudget() {
		waitingCount = 0 // Its next block takes them from the pool.
	}
	if waitingCount+len(l.sealed) == 0 || len(f.proposers) == 0 || !f.peers.HasQuorum() {
		return
	}
	to, racers := f.choosePoolRoute()
	f.sendSealed(to, racers)
	if waitingCount > 0 && (isUrgent || waitingCount >= message.TransfersPerMessage || f.step.AwaitDeadline(l.nextSendAt)) {
		window := min(max(proposerWindow/max(f.peers.GetRoles().SenderCount, 1), minWindow), maxWindow)
		f.fillWindow(l, window, to, racers, to == f.step.Self.ID || f.usesStream(to))
	}
}

// choosePoolRoute returns the peer that acknowledges the pool's packets, and those that get copies.
func (f *Forwarder) choosePoolRoute() (to chain.ValidatorID, racers []chain.ValidatorID) {
	if f.isSoleProposer() {
		return f.step.Self.ID, nil
	}
	roles := f.peers.GetRoles()
	to, found := f.findStreamRoute()
	if !found {
		to, found = f.findResponsive(roles.Proposers, max(0, slices.IndexFunc(f.proposers, f.peers.IsLocal)))
	}
	if !found {
		if to, found = f.findBackup(); !found {
			to = f.proposers[max(0, slices.IndexFunc(f.proposers, func(id chain.ValidatorID) bool { return id != f.step.Self.ID }))]
		}
	}
	// A backup that turns to another one still tries the proposer, or the two could pass the pool back and forth.
	if len(f.proposers) > 1 || peers.IsOnStandby(roles) {
		racers = f.proposers
	}
	return to, racers
}

// fillWindow sends packets to one peer, and copies of them to others, while window allows. Overdue
// transfers alone leave half of it free. If hasStream, one stream message replaces many datagrams.
func (f *Forwarder) fillWindow(l *link, window int, to chain.ValidatorID, others []chain.ValidatorID, hasStream bool) {
	size, overdueWindow := f.datagramLimits.getLimit(to), window/2
	if hasStream {
		size = message.TransfersPerMessage
	}
	if hasStream && l.windows[overdueClass] == 0 {
		overdueWindow = 1 // The receiver has not stated its room.
	}
	var kept []*mempool.Entry
	for len(l.unacked)+len(l.sealed) < window {
		hasRecent, _ := l.HasWaiting(f.step.Now)
		entries := f.takeBatch(l, size, hasRecent || len(l.unacked)+len(l.sealed) < overdueWindow)
		if len(entries) == 0 {
			break
		}
		if l == &f.pending {
			f.sendEntries(l, entries, to, others)
			continue
		}
		batches, loose := f.splitEntries(entries)
		for class, batch := range batches {
			f.sealBatch(batch, ageClass(class), hasStream)
		}
		f.sendSealed(to, others)
		if l.nextSendAt = f.step.Now + f.getSealInterval(); to == f.step.Self.ID {
			kept = append(kept, loose...)
		} else if len(loose) > 0 {
			f.sendEntries(l, loose, to, others)
		}
	}
	// A sole proposer keeps its loose entries for its next selection. They are parked only now, or neighbors would
	// release each other without end.
	for _, entry := range kept {
		f.parkEntry(l, entry, f.getEntryState(f.chain.GetTip(), entry))
	}
}

// sendPacket sends batch, which holds entries, to one peer and copies of it to others.
func (f *Forwarder) sendPacket(l *link, batch message.Transfers, entries []*mempool.Entry, to chain.ValidatorID, others []chain.ValidatorID) {
	now, timeout := f.step.Now, f.peers.GetAckTimeout(f.peers.IsLocal(to))
	isStreamed, class := f.needsStream(to, &batch), getAgeClass(slices.Min(batch.Ages))
	if isStreamed {
		timeout *= 2 // A congestion window may have to grow first.
	}
	if class == overdueClass && f.isOverloaded() {
		timeout = max(timeout, mempool.OverdueAge)
	}
	f.sendBatch(to, batch)
	f.sendCopies(batch, others, to)
	l.unacked, l.sentAt = append(l.unacked, packet{to, batch.Stamp, now + timeout, entries, isStreamed, class}), now
	if f.step.WakeAt(now + timeout); l.unackedSince == 0 {
		l.unackedSince = now
	}
}

// sendEntries sends entries one by one, for the receiver's pool.
func (f *Forwarder) sendEntries(l *link, entries []*mempool.Entry, to chain.ValidatorID, others []chain.ValidatorID) {
	batch := f.buildBatch(entries, f.step.NewStamp())
	f.noteSent(entries, to, batch.Stamp)
	f.sendPacket(l, batch, entries, to, others)
}

// countDatagramTransfers returns how many of the first transfers of batch fit in one datagram to a peer.
func (f *Forwarder) countDatagramTransfers(to chain.ValidatorID, batch *message.Transfers) int {
	count, size := min(len(batch.Transfers), f.datagramLimits.getLimit(to)), 0
	for index := range count {
		if size += batch.Transfers[index].GetEncodedSize(); size > message.TransferBytesPerDatagram {
			return index
		}
	}
	return count
}

func (f *Forwarder) needsStream(to chain.ValidatorID, batch *message.Transfers) bool {
	return len(batch.Verdicts) > 0 || f.countDatagramTransfers(to, batch) < len(batch.Transfers)
}

// sendBatch sends batch in a datagram if it fits in one, and otherwise on a stream.
func (f *Forwarder) sendBatch(to chain.ValidatorID, batch message.Transfers) {
	if f.needsStream(to, &batch) {
		f.step.SendLargePacket(to, message.KindTransfers, batch.AppendEncoded)
	} else {
		f.step.SendPacket(to, message.KindTransfers, batch.AppendEncoded)
	}
}

// sendCopies sends batch, with no request for an acknowledgement, to each peer in ids but excluded.
func (f *Forwarder) sendCopies(batch message.Transfers, ids []chain.ValidatorID, excluded chain.ValidatorID) {
	batch.Stamp = 0
	for _, id := range ids {
		if id == excluded || id == f.step.Self.ID {
			continue
		}
		rest := batch
		// A path that drops large datagrams may drop a stream's segments too, so a datagram is split instead.
		for len(rest.Verdicts) == 0 && f.needsStream(id, &rest) && len(rest.Transfers) <= message.TransfersPerDatagram {
			part, limit := rest, f.countDatagramTransfers(id, &rest)
			part.Transfers, part.Ages, rest.Transfers, rest.Ages = rest.Transfers[:limit], rest.Ages[:limit], rest.Transfers[limit:], rest.Ages[limit:]
			f.sendBatch(id, part)
		}
		f.sendBatch(id, rest)
	}
}

// sendWindowOfCopies sends copies of the first entries, at most minWindow packets, to each peer in ids.
func (f *Forwarder) sendWindowOfCopies(entries []*mempool.Entry, ids []chain.ValidatorID) {
	for part := range slices.Chunk(entries[:min(len(entries), minWindow*message.MinTransfersPerDatagram)], message.MinTransfersPerDatagram) {
		f.sendCopies(f.buildBatch(part, 0), ids, 0)
	}
}

// takeBatch takes up to size of the transfers that a child of the tip could hold. It also takes a recent one
// that is outside its nonce window, since the nonce before it may be on its way from another validator, and any
// in the lookahead of an active run.
func (f *Forwarder) takeBatch(l *link, size int, allowsOverdue bool) []*mempool.Entry {
	if l.CountWaiting() == 0 || !f.step.AwaitDeadline(l.recentAt) {
		return nil
	}
	overdueLimit, tip := 0, f.chain.GetTip()
	if allowsOverdue && f.step.AwaitDeadline(l.overdueAt) {
		overdueLimit = max(l.overdueLimit, message.TransfersPerDatagram)
	}
	hasRecent, hasOverdue := l.HasWaiting(f.step.Now)
	if hasOverdue {
		overdueLimit = min(overdueLimit, f.getAllowance(l, overdueClass))
	}
	if hasRecent {
		size = min(size, f.getAllowance(l, recentClass))
	}
	maxBytes := math.MaxInt
	if size <= message.TransfersPerDatagram {
		maxBytes = message.TransferBytesPerDatagram
	}
	return l.Take(f.step.Now, size, overdueLimit, maxBytes, func(entry *mempool.Entry) bool {
		state, isUsable := f.checkUsable(l, tip, entry)
		entry.Route.IsDisplaceable = state == ledger.NonceWaiting
		if !isUsable && !f.forwardsWaiting(l) {
			f.parkEntry(l, entry, state)
			return false
		}
		if state != ledger.NonceUsed && state != ledger.NonceExpired && state != ledger.NonceBarred && f.isLookaheadDue(entry) {
			entry.LookaheadAt, isUsable = f.step.Now, true
		}
		if isUsable = isUsable || f.isForwardable(entry, state); !isUsable {
			f.parkEntry(l, entry, state)
		}
		return isUsable
	})
}

// forwardsWaiting reports whether the next hop of l may get transfers that await earlier nonces.
func (f *Forwarder) forwardsWaiting(l *link) bool { return l != &f.pool || !f.isSoleProposer() }

func (f *Forwarder) isForwardable(entry *mempool.Entry, state ledger.NonceState) bool {
	return state == ledger.NonceUnused || state == ledger.NonceWaiting && !entry.IsOverdue(f.step.Now)
}

func (f *Forwarder) buildBatch(entries []*mempool.Entry, stamp uint64) message.Transfers {
	batch := message.Transfers{Stamp: stamp, Transfers: make([]chain.Transfer, 0, len(entries)), Ages: make([]time.Duration, 0, len(entries))}
	for _, entry := range entries {
		batch.Transfers, batch.Ages = append(batch.Transfers, entry.Transfer), append(batch.Ages, f.step.Now-entry.BornAt)
	}
	return batch
}

func (f *Forwarder) noteSent(entries []*mempool.Entry, to chain.ValidatorID, stamp uint64) {
	for _, entry := range entries {
		entry.Route.BatchID, entry.Route.CheckID = 0, 0
		entry.Route.To, entry.Route.Stamp, entry.Route.SentAt, entry.Route.CheckAt = to, stamp, f.step.Now, never
	}
}

// NoteAck ends the wait of the packet that ack answers, if there is one.
func (f *Forwarder) NoteAck(ack message.Ack) {
	for _, l := range [...]*link{&f.pending, &f.pool} {
		if index := slices.IndexFunc(l.unacked, func(sent packet) bool { return sent.stamp == ack.Stamp }); index >= 0 {
			if f.applyAck(l, l.unacked[index].entries, ack); l == &f.pool {
				f.updateWindows(l.unacked[index], ack)
				f.followDetours(l.unacked[index])
				f.verifier.NoteAck(ack)
			}
			if !l.unacked[index].isStreamed {
				f.datagramLimits.noteDelivery(f.step.Now, l.unacked[index])
			}
			l.unacked, l.unackedSince = slices.Delete(l.unacked, index, index+1), 0
		}
	}
	f.datagramLimits.noteLateAck(ack.Stamp)
	f.streams.noteAck(ack.Stamp)
	f.delegation.noteAck(f.step.Now, ack)
}

func (f *Forwarder) applyAck(l *link, entries []*mempool.Entry, ack message.Ack) {
	now, refusedCount, takenOverdueCount := f.step.Now, 0, 0
	for i, entry := range entries {
		switch _, isRefused := slices.BinarySearch(ack.Refused, uint16(i)); {
		case !entry.IsTaken() || entry.Route.Stamp != ack.Stamp:
		case !isRefused:
			if entry.IsOverdue(now) {
				takenOverdueCount++
			}
			entry.Route.Stamp, entry.Route.PromisedHeight = 0, ack.NextHeight
			entry.Route.IsDisplaceable = entry.Route.IsDisplaceable || l == &f.pool && f.isOutsideWindow(entry.NonceKey())
			l.scheduleCheck(entry, now+f.getInclusionTimeout(l, entry))
		case f.isOutsideWindow(entry.NonceKey()):
			f.parkEntry(l, entry, ledger.NonceWaiting) // The receiver may have room for the others.
			entry.Route.IsRefused = true
		case entry.IsOverdue(now):
			l.overdueAt = now + f.peers.GetBlockInterval()
			l.Requeue(now, entry)
		default:
			// Only this account is over its share, unless the whole packet was refused.
			entry.Route = mempool.Route{IsProposed: entry.Route.IsProposed}
			l.scheduleCheck(entry, now+f.peers.GetBlockInterval())
			refusedCount++
		}
	}
	if l.overdueAt > now {
		l.overdueLimit = takenOverdueCount
	} else {
		l.overdueLimit = min(l.overdueLimit+2*takenOverdueCount, message.TransfersPerMessage)
	}
	if refusedCount == len(entries) {
		l.recentAt = now + f.step.Timing.CollectorInterval
	}
}

// expirePackets sends the transfers of unacknowledged packets by another route.
func (f *Forwarder) expirePackets(l *link) {
	l.unacked = slices.DeleteFunc(l.unacked, func(sent packet) bool {
		if !f.step.AwaitDeadline(sent.deadline) {
			return false
		}
		f.step.Counters.RouteTimeouts++
		if sent.isStreamed {
			f.streams.noteTimeout(sent)
		} else {
			f.peers.NoteMissingAck(sent.to)
			f.datagramLimits.noteTimeout(f.step.Now, sent)
		}
		f.resealBatches(func(batch *sealedBatch) bool { return batch.stamp == sent.stamp })
		for _, entry := range sent.entries {
			if entry.Route.Stamp == sent.stamp {
				l.Requeue(f.step.Now, entry)
				f.step.Counters.ResentTransfers++
			}
		}
		return true
	})
}
