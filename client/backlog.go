package client

import (
	"math"
	"time"
)

const (
	// After a 429 that concerns only one account, that account's backlog gets limitedSendCount sends in
	// each limitedSendInterval, and sendsPerAnswer for each of its answers, until accountLimitDuration
	// passes without such a 429. So an account that cannot proceed costs the nodes 320 checks a second.
	limitedSendCount     = 64
	limitedSendInterval  = 200 * time.Millisecond
	sendsPerAnswer       = 4
	accountLimitDuration = 2 * time.Second
)

// backlog holds the old transfers that wait for a node. Its queues take turns, so that no account delays
// another. Each is in nonce order, so that no transfer is queued behind those that wait for it.
type backlog struct {
	queues map[backlogKey]*backlogQueue
	// Each queue is either in turns or in paused, where it waits for refillAt. It may have become empty.
	turns, paused []*backlogQueue
	limits        map[uint32]*accountLimit
	refillAt      time.Duration
}

type backlogKey struct {
	account uint32
	// isRepeat separates the transfers whose look-up has failed, which have an account's lowest nonces.
	isRepeat bool
}

type backlogQueue struct {
	key     backlogKey
	entries submissionHeap
}

type accountLimit struct {
	remainingSends int
	expiresAt      time.Duration
	// highestNonce is the greatest that was answered under the limit, and counts until answeredUntil.
	highestNonce  uint64
	answeredUntil time.Duration
}

func (b *backlog) insert(entry *submission) {
	key := backlogKey{entry.transfer.From, entry.isRepeat}
	queue := b.queues[key]
	if queue == nil {
		queue = &backlogQueue{key: key}
		b.queues[key], b.turns = queue, append(b.turns, queue)
	}
	// The offset keeps the order of unsigned nonces in a signed key.
	queue.entries.insert(entry, time.Duration(entry.transfer.Nonce)+math.MinInt64)
}

// takeTurn returns the first entry of the next queue that may send, or nil. The entry stays queued.
func (b *backlog) takeTurn() *submission {
	for len(b.turns) > 0 {
		queue := b.turns[0]
		b.turns[0], b.turns = nil, b.turns[1:]
		if limit := b.limits[queue.key.account]; len(queue.entries) == 0 {
			delete(b.queues, queue.key)
		} else if limit != nil && limit.remainingSends <= 0 {
			b.paused = append(b.paused, queue)
		} else {
			b.turns = append(b.turns, queue)
			return queue.entries[0].entry
		}
	}
	return nil
}

func (b *backlog) limitAccount(account uint32, now time.Duration) {
	if b.limits[account] == nil {
		b.limits[account] = new(accountLimit)
	}
	b.limits[account].expiresAt = now + accountLimitDuration
}

// addSends changes the remaining sends of account, if it is limited.
func (b *backlog) addSends(account uint32, count int) {
	if limit := b.limits[account]; limit != nil {
		limit.remainingSends = min(limit.remainingSends+count, maxUnanswered)
	}
}

// noteAnswer gives the account of transfer further sends, if it is limited.
func (b *backlog) noteAnswer(transfer *Transfer, now time.Duration) {
	if limit := b.limits[transfer.From]; limit != nil {
		limit.highestNonce, limit.answeredUntil = max(limit.highestNonce, transfer.Nonce), now+accountLimitDuration
		b.addSends(transfer.From, sendsPerAnswer)
	}
}

// isAheadOfAnswers reports whether the account of a refused transfer proceeds at lower nonces. The transfer then stays
// first in its queue: during a timeout, later nonces would get its sends, and be refused too or leave it as a gap.
func (b *backlog) isAheadOfAnswers(transfer *Transfer, now time.Duration) bool {
	limit := b.limits[transfer.From]
	return limit != nil && now < limit.answeredUntil && transfer.Nonce > limit.highestNonce
}

func (b *backlog) refillLimits(now time.Duration) {
	if now < b.refillAt {
		return
	}
	b.turns, b.paused, b.refillAt = append(b.turns, b.paused...), nil, now+limitedSendInterval
	for account, limit := range b.limits {
		if limit.remainingSends = max(limit.remainingSends, limitedSendCount); now >= limit.expiresAt {
			delete(b.limits, account)
		}
	}
}

// takeAll empties the backlog and returns its entries.
func (b *backlog) takeAll() (entries submissionHeap) {
	for _, queue := range b.queues {
		entries, queue.entries = append(entries, queue.entries...), nil
	}
	return entries
}
