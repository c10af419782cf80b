package forward

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// A pending transfer outlives its engine. The next engine of the process adopts it, and a node that leaves
// delegates those that wait for earlier nonces to its peers, which hold them as their own clients' transfers.

// delegationRoundTrips allows for the handshakes of a new stream, and for its congestion window to grow.
const delegationRoundTrips = 6

// redelegationDelay is the least time for which a batch may be unacknowledged before another peer gets its transfers too.
// Two silent peers in a row fit in the timeout of a shutdown.
const redelegationDelay = 300 * time.Millisecond

// MaxAdopted caps the transfers that a node has taken over from leaving peers, about 20 MB. They do not count against
// its own clients. A drain waits while every peer is at this limit.
const MaxAdopted = 1 << 16

// drainAckTimeout is how long a draining node remembers a batch, in case its acknowledgement is late.
const drainAckTimeout = 10 * time.Second

// PendingTransfer is a client's transfer without an answer. Age is the time since the client first sent it.
type PendingTransfer struct {
	chain.Transfer
	Age time.Duration
	// IsDelegated says that a peer has taken the transfer over, and IsAdopted that this node took it over from a peer.
	IsDelegated, IsAdopted bool
	// receiverKey, unless it is zero, is the receiver's opening key on the chain that admitted the transfer.
	receiverKey chain.PublicKey
}

// ListPending returns the transfers that clients wait for at now.
func (f *Forwarder) ListPending(now time.Duration) (transfers []PendingTransfer) {
	for entry := range f.pending.All() {
		transfers = append(transfers, PendingTransfer{Transfer: *entry.GetNewestSignature(), Age: now - entry.BornAt, IsDelegated: entry.IsDelegated, IsAdopted: entry.IsExempt()})
	}
	for _, arrived := range slices.Concat(f.inbox.verifying, f.inbox.overdue) {
		if arrived.isDelegated {
			transfers = append(transfers, PendingTransfer{Transfer: arrived.Transfer, Age: now - arrived.bornAt, IsAdopted: true})
		}
	}
	for index := range transfers {
		transfers[index].receiverKey, _ = f.chain.GetState().Keys.GetOpening(transfers[index].To)
	}
	return transfers
}

// AdoptPending makes a verified transfer pending that was admitted earlier, unless its nonce is settled, or a recovery has dropped its accounts or its key.
// No client waits for one that a peer has delegated, so that may also yield to maxRivals others.
func (f *Forwarder) AdoptPending(transfer *PendingTransfer) {
	if f.isSettled(transfer.NonceKey()) || f.pending.Contains(transfer.Payment) || f.getDurableAuthority(&transfer.Transfer) == keytable.Unknown {
		return
	} else if key, _ := f.chain.GetState().Keys.GetOpening(transfer.To); !transfer.receiverKey.IsZero() && key != transfer.receiverKey {
		return // The recovery has given the receiver's index to another owner.
	} else if transfer.IsAdopted && f.hasRivalLimit(&f.pending, &transfer.Transfer) {
		return
	}
	f.pending.Adopt(f.step.Now, &transfer.Transfer, f.step.Now-transfer.Age, transfer.IsAdopted)
}

// delegation is the state of a node that drains or shuts down.
type delegation struct {
	// Unless isDrain, the node exits with undelegated transfers once no peer has taken any for timeout after progressAt.
	// A node that stays has no timeout.
	timeout, progressAt time.Duration
	isDrain             bool
	// unverifiedCount is the number of transfers in the inbox that this node has taken over.
	unverifiedCount int
	// unacked holds the batches of the last timeout. A peer gets no further one before the deadline of its last.
	// The next batch follows at nextSendAt.
	unacked    []delegatedBatch
	nextSendAt time.Duration
	// slowestAck is the longest time that an acknowledgement has taken, or 0.
	slowestAck time.Duration
}

type delegatedBatch struct {
	packet
	sentAt time.Duration
}

// getRedelegationDelay returns how long sent may be unacknowledged. It follows the time that acknowledgements
// take, or have taken at least, since each copy uses up a peer's room.
func (d *delegation) getRedelegationDelay(sent delegatedBatch) time.Duration {
	ackTime := cmp.Or(2*d.slowestAck, sent.sentAt-d.unacked[0].sentAt)
	return max(min(ackTime, d.timeout/4), redelegationDelay)
}

// BeginDelegation starts to pass the transfers that wait for earlier nonces to peers, and to refuse those of
// peers. HasFinished waits for that until no peer has taken any for timeout.
func (f *Forwarder) BeginDelegation(timeout time.Duration) {
	f.delegation.timeout, f.delegation.progressAt, f.delegation.isDrain = timeout, f.step.Now, false
}

// BeginDrain is BeginDelegation without a timeout: HasFinished waits until peers have taken every waiting transfer.
func (f *Forwarder) BeginDrain() {
	f.BeginDelegation(drainAckTimeout)
	f.delegation.isDrain = true
}

// HasFinished reports whether every pending transfer has its answer, or waits for earlier nonces at a peer.
func (f *Forwarder) HasFinished() bool {
	hasTimedOut := !f.delegation.isDrain && f.hasDelegationStalled()
	for entry := range f.pending.All() {
		if !f.isOutsideWindow(entry.NonceKey()) || !entry.IsDelegated && !hasTimedOut {
			return false
		}
	}
	return f.delegation.unverifiedCount == 0
}

func (f *Forwarder) hasDelegationStalled() bool {
	return f.step.Now-f.delegation.progressAt >= f.delegation.timeout
}

// CountUndelegated returns the number of waiting transfers that block a drain, since no peer takes them.
func (f *Forwarder) CountUndelegated() (count int) {
	if !f.delegation.isDrain || !f.hasDelegationStalled() {
		return 0
	}
	for entry := range f.pending.All() {
		if !entry.IsDelegated && f.isOutsideWindow(entry.NonceKey()) {
			count++
		}
	}
	return count
}

func (f *Forwarder) isOutsideWindow(key chain.NonceKey) bool {
	tip := f.chain.GetTip()
	return !f.chain.GetState().HasGapMargin(tip.Result, key.Account, 0, 0) && f.getNonceState(tip, key) == ledger.NonceWaiting
}

// delegateWaiting sends each batch to a random live peer that owes no acknowledgement.
func (f *Forwarder) delegateWaiting() {
	d := &f.delegation
	if d.timeout == 0 || f.pending.Len() == 0 || !f.step.AwaitDeadline(d.nextSendAt) {
		return
	}
	now := f.step.Now
	d.nextSendAt = now + f.step.Timing.CollectorInterval
	f.step.WakeAt(d.nextSendAt)
	d.unacked = slices.DeleteFunc(d.unacked, func(sent delegatedBatch) bool { return now >= max(sent.deadline, sent.sentAt+d.timeout) })
	slots := f.peers.DrawStratified(1)
	if len(slots) == 0 || f.peers.IsSelf(slots[0]) {
		return
	}
	receiver, isInFlight := f.peers.GetID(slots[0]), map[*mempool.Entry]bool{}
	for _, sent := range d.unacked {
		if sent.to == receiver && now < sent.deadline {
			return
		}
		for _, entry := range sent.entries {
			isInFlight[entry] = now-sent.sentAt < d.getRedelegationDelay(sent)
		}
	}
	var entries []*mempool.Entry
	for entry := range f.pending.All() {
		if !entry.IsDelegated && !isInFlight[entry] && f.isOutsideWindow(entry.NonceKey()) {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return
	}
	// The order is random, so that an account for which no peer has room does not block the others.
	f.step.Random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	entries = entries[:min(len(entries), message.TransfersPerMessage)]
	batch := f.buildBatch(entries, f.step.NewStamp())
	batch.IsDelegated = true
	deadline := now + redelegationDelay + delegationRoundTrips*f.peers.GetAnswerTimeout()
	d.unacked = append(d.unacked, delegatedBatch{packet{to: receiver, stamp: batch.Stamp, deadline: deadline, entries: entries}, now})
	f.step.SendLargePacket(receiver, message.KindTransfers, batch.AppendEncoded)
}

func (d *delegation) noteAck(now time.Duration, ack message.Ack) {
	index := slices.IndexFunc(d.unacked, func(sent delegatedBatch) bool { return sent.stamp == ack.Stamp })
	if index < 0 {
		return
	}
	sent := d.unacked[index]
	d.unacked, d.slowestAck = slices.Delete(d.unacked, index, index+1), max(d.slowestAck, now-sent.sentAt, 1)
	for i, entry := range sent.entries {
		if _, isRefused := slices.BinarySearch(ack.Refused, uint16(i)); !isRefused {
			entry.IsDelegated, d.progressAt = true, now
		}
	}
}

// admitDelegated reports whether the node takes over a leaving peer's transfer, which becomes pending once it is verified.
func (f *Forwarder) admitDelegated(transfer *chain.Transfer, age time.Duration) bool {
	key, box := transfer.NonceKey(), &f.inbox
	switch {
	case f.delegation.timeout != 0:
		return false
	case f.isSettled(key) || f.pending.Contains(transfer.Payment):
		return true
	case f.pending.CountExempt()+f.delegation.unverifiedCount >= MaxAdopted, f.getDurableAuthority(transfer) == keytable.Unknown:
		return false
	}
	f.delegation.unverifiedCount++
	box.overdue = append(box.overdue, arrival{Transfer: *transfer, bornAt: f.step.Now - age, isDelegated: true})
	return true
}
