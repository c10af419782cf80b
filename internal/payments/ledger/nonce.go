package ledger

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// NonceState says whether a transfer can still use a nonce. Its values are stored on disk.
type NonceState uint8

const (
	// NonceUnused is a nonce that the next transfer to name it will use.
	NonceUnused NonceState = iota
	// NonceUsed is a nonce that an executed transfer has used.
	NonceUsed
	// NonceExpired is a nonce in or below a gap that expired under version 1. No transfer can use it any more, and only
	// the history knows whether one did before.
	NonceExpired
	// NonceWaiting is an unused nonce that would open a gap beyond its account's GuaranteedGaps,
	// while the account can borrow no more. It becomes NonceUnused when a nonce next to it is used
	// or another gap closes. It is never stored.
	NonceWaiting
)

const maxNonce = math.MaxUint64

// GetNextNonce returns the highest nonce that the account at index has used plus one, or 0 if it
// has used none. The result saturates at 2^64-1, even if that nonce is used.
func (l *Ledger) GetNextNonce(index uint32) uint64 { return l.accounts[index].nextNonce }

// GetNonceState returns the stored state of one nonce, which is never NonceWaiting.
func (l *Ledger) GetNonceState(key chain.NonceKey) NonceState { return l.findNonceRange(key).state }

// findNonceRange returns a range that contains key. An unused one is as long as possible. Nonces
// outside l.ranges are used if they are below the account's next nonce, and unused otherwise.
func (l *Ledger) findNonceRange(key chain.NonceKey) nonceRange {
	nextNonce := l.GetNextNonce(key.Account)
	if key.Nonce < nextNonce || key.Nonce == maxNonce {
		if stored, found := l.ranges.ranges.findFloor(getSearchKey(key)); found && stored.contains(key) {
			return stored
		}
	}
	if key.Nonce < nextNonce {
		return nonceRange{account: key.Account, state: NonceUsed, first: key.Nonce, last: key.Nonce}
	}
	return nonceRange{account: key.Account, state: NonceUnused, first: nextNonce, last: maxNonce}
}

// useNonces marks each nonce as used, unless it is used or expired. It applies no cap on gaps, so
// their order does not matter. Those out of sequence are sorted, so that each chunk is rewritten once.
func (l *Ledger) useNonces(keys ...chain.NonceKey) {
	var scattered []nonceRange
	for _, key := range keys {
		if nextNonce := &l.accounts[key.Account].nextNonce; key.Nonce == *nextNonce && key.Nonce != maxNonce {
			*nextNonce++
		} else {
			scattered = append(scattered, getSearchKey(key))
		}
	}
	slices.SortFunc(scattered, compareRanges)
	for len(scattered) > 0 {
		draft := l.ranges.ranges.openChunk(scattered[0])
		for ; len(scattered) > 0 && draft.covers(scattered[0]); scattered = scattered[1:] {
			l.useScatteredNonce(&draft, chain.NonceKey{Account: scattered[0].account, Nonce: scattered[0].first})
		}
		l.ranges.ranges.storeChunk(draft)
	}
}

func (l *Ledger) useScatteredNonce(draft *chunkDraft, key chain.NonceKey) {
	nextNonce := &l.accounts[key.Account].nextNonce
	if stored, found := draft.findFloor(getSearchKey(key)); found && stored.contains(key) {
		if stored.state == NonceUnused {
			l.ranges.splitGap(draft, stored, key.Nonce)
		}
		return
	}
	if key.Nonce > *nextNonce {
		draft.insert(nonceRange{account: key.Account, state: NonceUnused, first: *nextNonce, last: key.Nonce - 1})
		l.ranges.addToGapCount(key.Account, 1)
	}
	if key.Nonce == maxNonce {
		draft.insert(nonceRange{account: key.Account, state: NonceUsed, first: maxNonce, last: maxNonce})
	}
	*nextNonce = max(*nextNonce, getSuccessor(key.Nonce))
}

// getSuccessor returns nonce+1, saturated at maxNonce.
func getSuccessor(nonce uint64) uint64 { return min(nonce, maxNonce-1) + 1 }
