// Package mempool holds undecided transfers. Pending is the entry validator's promise to its
// clients: it keeps each transfer until its nonce is decided. Pool is a proposer's cache of
// candidates, and may drop any of them, because the entry validator sends them again.
//
// Neither type is safe for concurrent use, and neither depends on map order.
package mempool

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	// MaxPooled caps a Pool. Past it, new transfers are dropped.
	MaxPooled = 8 * chain.MaxBlockTransfers
	// PoolLifetime is how long a Pool keeps a transfer that is not decided.
	PoolLifetime = 3 * time.Second
)

type pooledTransfer struct {
	chain.Transfer
	addedAt time.Duration
}

// Pool is a first-in, first-out set of transfers with at most one for each nonce. A transfer stays
// after it is proposed, so that it is proposed again if its block loses.
type Pool struct {
	queue []pooledTransfer
	keys  map[chain.NonceKey]struct{}
}

// Len returns the number of transfers.
func (p *Pool) Len() int { return len(p.queue) }

// IsFull reports whether Add would drop a new transfer.
func (p *Pool) IsFull() bool { return len(p.queue) >= MaxPooled }

// Add appends transfer, unless the pool is full or has one with the same nonce.
func (p *Pool) Add(now time.Duration, transfer *chain.Transfer) (added bool) {
	if _, exists := p.keys[transfer.NonceKey()]; exists || p.IsFull() {
		return false
	}
	if p.keys == nil {
		p.keys = map[chain.NonceKey]struct{}{}
	}
	p.keys[transfer.NonceKey()] = struct{}{}
	p.queue = append(p.queue, pooledTransfer{*transfer, now})
	return true
}

// Sweep removes the transfers that are too old, and the oldest ones while isSettled holds for them.
func (p *Pool) Sweep(now time.Duration, isSettled func(chain.NonceKey) bool) {
	for len(p.queue) > 0 && (now-p.queue[0].addedAt > PoolLifetime || isSettled(p.queue[0].NonceKey())) {
		delete(p.keys, p.queue[0].NonceKey())
		p.queue = p.queue[1:]
	}
	if len(p.queue) == 0 {
		*p = Pool{} // Only the current proposers need the memory.
	}
}

// Select returns the oldest transfers whose nonce isTaken does not hold for, at most limit of them.
func (p *Pool) Select(limit int, isTaken func(chain.NonceKey) bool) (transfers []chain.Transfer) {
	for i := 0; i < len(p.queue) && len(transfers) < limit; i++ {
		if !isTaken(p.queue[i].NonceKey()) {
			transfers = append(transfers, p.queue[i].Transfer)
		}
	}
	return slices.Clip(transfers)
}
