package ledger

import (
	"math"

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
func (l *Ledger) GetNextNonce(index uint32) uint64 { return l.accounts.getValue(int(index)).nextNonce }

// GetNonceState returns the stored state of one nonce, which is never NonceWaiting.
func (l *Ledger) GetNonceState(key chain.NonceKey) NonceState { return l.findNonceRange(key).state }

// findNonceRange returns a range that contains key. Nonces outside l.ranges are used if they are
// below the account's next nonce and unused otherwise; for those the range has length one.
func (l *Ledger) findNonceRange(key chain.NonceKey) nonceRange {
	implicit := nonceRange{account: key.Account, state: NonceUnused, first: key.Nonce, last: key.Nonce}
	if key.Nonce < l.GetNextNonce(key.Account) {
		implicit.state = NonceUsed
	} else if key.Nonce != maxNonce {
		return implicit
	}
	if stored, found := l.ranges.findRange(key); found {
		return stored
	}
	return implicit
}

// useNonce marks a nonce as used, unless it is used or expired. It applies no cap on gaps.
func (l *Ledger) useNonce(key chain.NonceKey) {
	nextNonce := &l.accounts.getWritable(int(key.Account)).nextNonce
	if key.Nonce == *nextNonce && key.Nonce != maxNonce {
		*nextNonce++
		return
	}
	containing := l.findNonceRange(key)
	if containing.state != NonceUnused {
		return
	}
	if key.Nonce < *nextNonce {
		l.ranges.splitGap(containing, key.Nonce)
		return
	}
	if key.Nonce > *nextNonce {
		l.ranges.openGap(key.Account, *nextNonce, key.Nonce-1)
	}
	if key.Nonce == maxNonce {
		l.ranges.markMaxNonceUsed(key.Account)
	}
	*nextNonce = getSuccessor(key.Nonce)
}

// getSuccessor returns nonce+1, saturated at maxNonce.
func getSuccessor(nonce uint64) uint64 { return min(nonce, maxNonce-1) + 1 }
