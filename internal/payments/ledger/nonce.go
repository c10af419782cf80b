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
	// NonceBarred is an unused nonce of a transfer whose key is not in force, or whose receiver does not exist yet.
	// Another transfer may use it. Only package execution returns it.
	NonceBarred
)

const maxNonce = math.MaxUint64

// GetNextNonce returns the highest nonce that the account at index has used plus one, or 0 if it
// has used none. The result saturates at 2^64-1, even if that nonce is used.
func (l *Ledger) GetNextNonce(index uint32) uint64 { return l.getAccount(index).nextNonce }

// GetNonceState returns the stored state of one nonce, which is never NonceWaiting.
func (l *Ledger) GetNonceState(key chain.NonceKey) NonceState {
	if word, bit := locateNonce(key.Account, key.Nonce); key.Nonce >= l.GetNextNonce(key.Account) && key.Nonce != maxNonce || l.getUnusableBits(word)&bit == 0 {
		return NonceUnused
	}
	return l.getUnusableState(key)
}

// getUnusableState tells whether a nonce that is not unused has expired.
func (l *Ledger) getUnusableState(key chain.NonceKey) NonceState {
	if l.ranges.hasExpiredRanges {
		if stored, found := l.ranges.ranges.findFloor(getSearchKey(key)); found && stored.contains(key) && stored.state == NonceExpired {
			return NonceExpired
		}
	}
	return NonceUsed
}

// useRuns marks sorted, disjoint runs of one account's unused nonces as used. nextNonce is the account's as of s.
func (s rangeSet) useRuns(runs []nonceRange, nextNonce uint64) {
	var remaining, merged []nonceRange
	for len(runs) > 0 {
		draft := s.openChunk(runs[0])
		remaining, merged = draft.ranges, merged[:0]
		for ; len(runs) > 0 && draft.covers(runs[0]); runs = runs[1:] {
			for ; len(remaining) > 0 && compareRanges(remaining[0], runs[0]) <= 0; remaining = remaining[1:] {
				merged = append(merged, remaining[0])
			}
			merged, nextNonce = useRun(merged, runs[0], nextNonce), max(nextNonce, getSuccessor(runs[0].last))
		}
		merged = append(merged, remaining...)
		draft.ranges = merged
		s.storeChunk(draft)
	}
}

// useRun applies run to ranges, which end with the last one that starts at or before it.
func useRun(ranges []nonceRange, run nonceRange, nextNonce uint64) []nonceRange {
	if run.first < nextNonce {
		gap := ranges[len(ranges)-1]
		if ranges = ranges[:len(ranges)-1]; run.first > gap.first {
			ranges = append(ranges, nonceRange{account: run.account, first: gap.first, last: run.first - 1})
		}
		if run.last < gap.last {
			ranges = append(ranges, nonceRange{account: run.account, first: run.last + 1, last: gap.last})
		}
	} else if run.first > nextNonce {
		ranges = append(ranges, nonceRange{account: run.account, first: nextNonce, last: run.first - 1})
	}
	if run.last == maxNonce {
		ranges = append(ranges, nonceRange{account: run.account, state: NonceUsed, first: maxNonce, last: maxNonce})
	}
	return ranges
}

// getSuccessor returns nonce+1, saturated at maxNonce.
func getSuccessor(nonce uint64) uint64 { return min(nonce, maxNonce-1) + 1 }
