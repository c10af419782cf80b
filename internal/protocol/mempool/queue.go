// Package mempool holds undecided transfers in the one order that every holder uses: first those that
// can still be answered in time, then the overdue ones.
//
// Accounts take turns at the former, so a flood delays no other account. But while some have missed a block, every second
// one is the oldest. Otherwise the backlog of a stall would keep a busy account's transfers until they are overdue.
// The latter go in the order in which they have become overdue here, so none starves, and a client's backlog keeps its nonces in order.
// But while some have only just turned overdue, every second one is the newest, which thus does not wait for a whole backlog.
//
// A Queue is not safe for concurrent use, and does not depend on map order.
package mempool

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

const (
	// MaxPending caps the transfers that clients have submitted to one validator. Past it, they are told to retry.
	// That is 4 MB, and 25,000 transfers a second for the 650 ms that a decision takes at most without a backlog.
	MaxPending = 16384
	// MaxPooled caps the transfers that a validator holds for its peers. Past it, they keep theirs.
	MaxPooled = 2 * MaxPending
	// OverdueAge is the age from which a transfer can no longer be answered within the promised 2 s.
	OverdueAge = 1500 * time.Millisecond

	// delayedAge is the age from which a transfer has missed a block.
	delayedAge = OverdueAge / 4
	// An account may hold accountFactor times the free room. One account alone can thus fill four
	// fifths of a Queue, and never all of it.
	accountFactor = 4
	// One in overdueDivisor transfers that Take returns is overdue, since clients can misstate an age.
	overdueDivisor = 8
)

// Entry is one transfer in a Queue. It is waiting, or has been taken and stays until it is removed.
type Entry struct {
	chain.Transfer
	// BornAt is when its client first sent it, and AddedAt when this Queue got it.
	BornAt, AddedAt time.Duration
	// The other exported fields belong to the Queue's user. LookaheadAt is when the entry was last sent ahead of its
	// predecessors, or 0. IsDelegated says that a peer has taken it over, and IsInOrder that it follows
	// consecutive entries that open no gap. IsListed says that it is a candidate for the oldest work.
	Route                            Route
	LookaheadAt                      time.Duration
	IsDelegated, IsInOrder, IsListed bool

	NonceCache NonceCache
	// NextSignature, unless it is nil, is the same payment, signed with a newer key of its sender.
	NextSignature *chain.Transfer

	// turn orders the recent entries, so that accounts alternate. It is 0 in an overdue one.
	turn                           uint64
	isWaiting, isRemoved, isExempt bool
	// next follows it in its bucket of a nonceTable.
	next *Entry
}

// NonceCache is the state of an Entry's nonce after the block whose ID begins with BlockTag, unless that is 0.
type NonceCache struct {
	BlockTag uint64
	State    ledger.NonceState
}

// Route is what became of an Entry after it was taken.
type Route struct {
	// To was given the entry in the packet Stamp, and has promised it for the block at PromisedHeight, unless that is 0.
	To                    chain.ValidatorID
	Stamp, PromisedHeight uint64
	// It was sent at SentAt, and should be in a block at CheckAt.
	SentAt, CheckAt time.Duration
	// CheckID names the scheduled check that counts, or is 0.
	CheckID     uint64
	ResendCount int
	IsProposed  bool
	// AwaitsNonces says that it was set aside as outside its nonce window, and HasUsableNeighbor that
	// a usable entry with a nonce next to its own has been taken. IsRefused says that the next hop had no room for it.
	AwaitsNonces, HasUsableNeighbor, IsRefused bool
	// BatchID, unless it is 0, names the batch that holds it. A proposer keeps its own copy of that.
	BatchID uint64
	// IsDisplaceable says that it was outside its nonce window when it was sent or acknowledged, so To may have dropped it.
	IsDisplaceable bool
}

// IsOverdue reports whether the transfer has missed its promised time at now.
func (e *Entry) IsOverdue(now time.Duration) bool { return now-e.BornAt >= OverdueAge }

// GetNewestSignature returns the entry's payment, signed with the newest key with which its Queue got it.
func (e *Entry) GetNewestSignature() *chain.Transfer { return cmp.Or(e.NextSignature, &e.Transfer) }

// IsExempt reports whether CountExempt counts the entry.
func (e *Entry) IsExempt() bool { return e.isExempt }

// IsRemoved reports whether the entry has left its Queue.
func (e *Entry) IsRemoved() bool { return e.isRemoved }

// IsTaken reports whether the entry is in its Queue and not waiting.
func (e *Entry) IsTaken() bool { return !e.isWaiting && !e.isRemoved }

type accountShare struct {
	count    int
	lastTurn uint64
}

// Queue is a bounded set of transfers. Several may compete for one nonce.
type Queue struct {
	capacity int
	byNonce  nonceTable
	accounts map[uint32]accountShare
	// order is the order of arrival. It and the heaps keep removed entries for a while.
	order []*Entry
	// Each recent entry is in both byTurn and byAge, and each overdue one in both oldest and newest. It stays in
	// one after it is taken from the other.
	byTurn, byAge, oldest, newest    entryHeap
	count, exemptCount, waitingCount int
	currentTurn                      uint64
	// takesByAge alternates with each recent entry that is taken.
	takesByAge bool
}

// NewQueue returns an empty Queue for up to capacity transfers.
func NewQueue(capacity int) *Queue { return &Queue{capacity: capacity} }

// Len returns the number of entries, waiting or taken.
func (q *Queue) Len() int { return q.count }

// CountAccountEntries returns the number of entries of account.
func (q *Queue) CountAccountEntries(account uint32) int { return q.accounts[account].count }

// FindFirst returns the oldest of the entries that compete for key, or nil.
func (q *Queue) FindFirst(key chain.NonceKey) *Entry {
	if q.count == 0 {
		return nil
	}
	return q.byNonce.find(key)
}

// Find yields the entries that compete for key.
func (q *Queue) Find(key chain.NonceKey) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for entry := q.FindFirst(key); entry != nil && yield(entry); entry = findInList(entry.next, key) {
		}
	}
}

// FindPayment returns the entry with payment, or nil.
func (q *Queue) FindPayment(payment chain.Payment) *Entry {
	for entry := range q.Find(payment.NonceKey()) {
		if entry.Payment == payment {
			return entry
		}
	}
	return nil
}

// Contains reports whether an entry has payment.
func (q *Queue) Contains(payment chain.Payment) bool { return q.FindPayment(payment) != nil }

// HasRoom reports whether account may add a transfer, after reservedCount others. A quarter of the
// capacity is kept for the transfers that are likely to be answered in time, which isTimely says.
func (q *Queue) HasRoom(account uint32, reservedCount int, isTimely bool) bool {
	return q.hasRoomAfter(q.accounts[account].count, q.count+reservedCount, isTimely)
}

// HasRoomWithout is HasRoom as if excludedCount entries, accountExcludedCount of them of account, were
// absent. It lets the Queue grow to twice its capacity.
func (q *Queue) HasRoomWithout(account uint32, accountExcludedCount, excludedCount int, isTimely bool) bool {
	return q.count-q.exemptCount < 2*q.capacity && q.hasRoomAfter(max(q.accounts[account].count-accountExcludedCount, 0), max(q.count-excludedCount, 0), isTimely)
}

func (q *Queue) hasRoomAfter(heldCount, count int, isTimely bool) bool {
	limit := q.capacity
	if !isTimely {
		limit -= q.capacity / 4
	}
	return heldCount < accountFactor*(limit-count) || heldCount == 0 && count < (limit+q.capacity)/2
}

// Add adds a waiting entry. The caller has checked Contains, and HasRoom or HasRoomWithout.
func (q *Queue) Add(now time.Duration, transfer *chain.Transfer, bornAt time.Duration) *Entry {
	if q.count-q.exemptCount >= 2*q.capacity {
		panic("mempool: Add on a full queue")
	}
	return q.Adopt(now, transfer, bornAt, false)
}

// CountExempt returns the number of entries that do not count against the twofold capacity.
func (q *Queue) CountExempt() int { return q.exemptCount }

// Adopt is Add for a transfer that was admitted elsewhere, whatever room the Queue has.
func (q *Queue) Adopt(now time.Duration, transfer *chain.Transfer, bornAt time.Duration, isExempt bool) *Entry {
	if isExempt {
		q.exemptCount++
	}
	if q.accounts == nil {
		q.accounts = map[uint32]accountShare{}
	}
	if len(q.order) > 2*q.count {
		q.compact()
	}
	share := q.accounts[transfer.From]
	share = accountShare{share.count + 1, max(share.lastTurn, q.currentTurn) + 1}
	entry := &Entry{Transfer: *transfer, BornAt: bornAt, AddedAt: now, turn: share.lastTurn, isExempt: isExempt}
	q.byNonce.insert(entry, q.count)
	q.accounts[entry.From] = share
	q.order = append(q.order, entry)
	q.count++
	q.Requeue(now, entry)
	return entry
}

func (q *Queue) compact() {
	q.order = slices.DeleteFunc(q.order, func(entry *Entry) bool { return entry.isRemoved })
	q.rebuildHeaps()
}

// rebuildHeaps drops the stale heap items. It leaves order as it is, over which All may be iterating.
func (q *Queue) rebuildHeaps() {
	q.byTurn, q.byAge, q.oldest, q.newest = nil, nil, nil, nil
	for _, entry := range q.order {
		if entry.isWaiting {
			q.pushEntry(entry)
		}
	}
}

func (q *Queue) pushEntry(entry *Entry) {
	if entry.turn != 0 {
		q.byTurn.push(heapItem{entry, entry.turn, entry.BornAt})
		q.byAge.push(heapItem{entry, 0, entry.BornAt})
		return
	}
	q.oldest.push(heapItem{entry, uint64(max(entry.AddedAt, entry.BornAt+OverdueAge)), entry.BornAt})
	q.newest.push(heapItem{entry, 0, -entry.BornAt})
}

// Requeue makes a taken entry wait again.
func (q *Queue) Requeue(now time.Duration, entry *Entry) {
	if !entry.IsTaken() {
		return
	}
	if max(len(q.byTurn), len(q.byAge), len(q.oldest), len(q.newest)) > 2*q.count {
		q.rebuildHeaps()
	}
	q.waitingCount++
	if entry.isWaiting, entry.Route.Stamp, entry.Route.PromisedHeight = true, 0, 0; entry.IsOverdue(now) {
		entry.turn = 0
	} else if entry.turn != 0 && entry.turn <= q.currentTurn {
		// Its turn has passed, and would put all of a busy account's resends before the other accounts.
		share := q.accounts[entry.From]
		share.lastTurn = max(share.lastTurn, q.currentTurn) + 1
		entry.turn, q.accounts[entry.From] = share.lastTurn, share
	}
	q.pushEntry(entry)
}

// Remove removes the entries that compete for key, and returns their number.
func (q *Queue) Remove(key chain.NonceKey) (removedCount int) {
	for entry := q.FindFirst(key); entry != nil; removedCount++ {
		rival := findInList(entry.next, key)
		q.RemoveEntry(entry)
		entry = rival
	}
	return removedCount
}

// RemoveEntry removes entry, and none of its rivals.
func (q *Queue) RemoveEntry(entry *Entry) {
	q.byNonce.remove(entry)
	q.endWait(entry)
	if entry.isRemoved = true; entry.isExempt {
		q.exemptCount--
	}
	share := q.accounts[entry.From]
	if share.count--; share.count > 0 {
		q.accounts[entry.From] = share
	} else {
		delete(q.accounts, entry.From)
	}
	if q.count--; q.count == 0 && len(q.order) > MaxPending/8 {
		*q = Queue{capacity: q.capacity} // Only a node with a role needs the memory.
	}
}

// All yields the entries in order of arrival. The loop may call Remove and Requeue.
func (q *Queue) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for len(q.order) > 0 && q.order[0].isRemoved {
			q.order = q.order[1:]
		}
		for _, entry := range q.order {
			if !entry.isRemoved && !yield(entry) {
				return
			}
		}
	}
}

// HasWaiting reports whether a recent entry waits, and whether an overdue one does.
func (q *Queue) HasWaiting(now time.Duration) (hasRecent, hasOverdue bool) {
	for len(q.byAge) > 0 && (!q.byAge[0].isWaiting || q.byAge[0].IsOverdue(now)) {
		if entry := q.byAge.pop(); entry.isWaiting && entry.turn != 0 {
			q.endWait(entry)
			q.Requeue(now, entry)
		}
	}
	for _, heap := range [...]*entryHeap{&q.byTurn, &q.oldest, &q.newest} {
		for len(*heap) > 0 && (!(*heap)[0].isWaiting || heap == &q.byTurn && (*heap)[0].majorKey != (*heap)[0].turn) {
			heap.pop()
		}
	}
	return len(q.byAge) > 0, len(q.oldest) > 0
}

func (q *Queue) endWait(entry *Entry) {
	if entry.isWaiting {
		entry.isWaiting = false
		q.waitingCount--
	}
}

// CountWaiting returns the number of waiting entries.
func (q *Queue) CountWaiting() int { return q.waitingCount }

// Take returns up to limit waiting entries for which isUsable holds, at most overdueLimit of them
// overdue, whose encodings fit in maxBytes. The others that it passes count as taken too.
func (q *Queue) Take(now time.Duration, limit, overdueLimit, maxBytes int, isUsable func(*Entry) bool) (taken []*Entry) {
	for overdueCount := 0; len(taken) < limit && maxBytes >= chain.ReferencedTransferSize; {
		hasRecent, hasOverdue := q.HasWaiting(now)
		takesOverdue := hasOverdue && overdueCount < overdueLimit && (!hasRecent || overdueCount < limit/overdueDivisor)
		source := &q.byTurn
		if takesOverdue && (overdueCount%2 == 0 || now-q.newest[0].BornAt >= 2*OverdueAge) {
			source = &q.oldest
		} else if takesOverdue {
			source = &q.newest
		} else if !hasRecent {
			break
		} else if q.takesByAge && now-q.byAge[0].BornAt >= delayedAge {
			source = &q.byAge
		}
		if (*source)[0].GetEncodedSize() > maxBytes {
			break
		}
		entry := source.pop()
		if source == &q.byTurn {
			q.currentTurn = max(q.currentTurn, entry.turn)
		}
		if q.endWait(entry); !isUsable(entry) {
			continue
		}
		if taken, maxBytes = append(taken, entry), maxBytes-entry.GetEncodedSize(); takesOverdue {
			overdueCount++
		} else {
			q.takesByAge = !q.takesByAge
		}
	}
	return taken
}
