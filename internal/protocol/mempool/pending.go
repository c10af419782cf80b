package mempool

import (
	"iter"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

// MaxPending caps Pending. Past it, Add refuses, and the client is told to retry.
const MaxPending = 8192

// Entry is a transfer that a client submitted to this validator.
type Entry struct {
	chain.Transfer
	SubmittedAt time.Duration
	// SentAt is the time of the latest transmission, and ResendCount the number after the first.
	SentAt      time.Duration
	ResendCount int
	// BlockHeight and BlockID name the latest preferred block that used the transfer's nonce.
	BlockHeight uint64
	BlockID     chain.Hash

	removed bool
}

// Pending is the set of submitted transfers without a final answer, in order of submission.
type Pending struct {
	byNonce map[chain.NonceKey][]*Entry
	order   []*Entry // Includes removed entries until the next compaction.
	count   int
}

// Len returns the number of entries.
func (p *Pending) Len() int { return p.count }

// Contains reports whether payment is pending.
func (p *Pending) Contains(payment chain.Payment) bool {
	return slices.ContainsFunc(p.byNonce[payment.NonceKey()], func(entry *Entry) bool { return entry.Payment == payment })
}

// Add appends a transfer that is not yet pending. It returns false if Pending is full.
func (p *Pending) Add(now time.Duration, transfer chain.Transfer) bool {
	if p.count >= MaxPending {
		return false
	}
	if p.byNonce == nil {
		p.byNonce = map[chain.NonceKey][]*Entry{}
	}
	if len(p.order) > 2*p.count {
		p.order = slices.DeleteFunc(p.order, func(entry *Entry) bool { return entry.removed })
	}
	entry := &Entry{Transfer: transfer, SubmittedAt: now, SentAt: now}
	p.byNonce[transfer.NonceKey()] = append(p.byNonce[transfer.NonceKey()], entry)
	p.order = append(p.order, entry)
	p.count++
	return true
}

// Find returns the entries that compete for key.
func (p *Pending) Find(key chain.NonceKey) []*Entry { return p.byNonce[key] }

// Remove removes and returns the entries that compete for key.
func (p *Pending) Remove(key chain.NonceKey) []*Entry {
	entries := p.byNonce[key]
	if entries != nil {
		delete(p.byNonce, key)
	}
	for _, entry := range entries {
		entry.removed = true
	}
	p.count -= len(entries)
	return entries
}

// All yields the entries, oldest first. The loop may call Remove.
func (p *Pending) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, entry := range p.order {
			if !entry.removed && !yield(entry) {
				return
			}
		}
	}
}
