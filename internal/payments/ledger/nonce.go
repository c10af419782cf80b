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
func (l *Ledger) GetNonceState(key chain.NonceKey) NonceState {
	nextNonce := l.GetNextNonce(key.Account)
	// Nonces outside l.ranges are used if they are below the account's next nonce, and unused otherwise.
	if key.Nonce == maxNonce || key.Nonce < nextNonce && (l.ranges.hasExpiredRanges || l.ranges.gapCounts.getCount(key.Account) > 0) {
		if stored, found := l.ranges.ranges.findFloor(getSearchKey(key)); found && stored.contains(key) {
			return stored.state
		}
	}
	if key.Nonce < nextNonce {
		return NonceUsed
	}
	return NonceUnused
}

// useRuns marks disjoint runs of unused nonces as used. It sorts them, so that each chunk is rewritten once.
// The caller updates the counts of gaps.
func (l *Ledger) useRuns(runs []nonceRange) {
	slices.SortFunc(runs, compareRanges)
	var remaining, merged []nonceRange
	for len(runs) > 0 {
		draft := l.ranges.ranges.openChunk(runs[0])
		remaining, merged = draft.ranges, merged[:0]
		for ; len(runs) > 0 && draft.covers(runs[0]); runs = runs[1:] {
			for ; len(remaining) > 0 && compareRanges(remaining[0], runs[0]) <= 0; remaining = remaining[1:] {
				merged = append(merged, remaining[0])
			}
			merged = l.useRun(merged, runs[0])
		}
		merged = append(merged, remaining...)
		draft.ranges = merged
		l.ranges.ranges.storeChunk(draft)
	}
}

// useRun applies run to ranges, which end with the last one that starts at or before it.
func (l *Ledger) useRun(ranges []nonceRange, run nonceRange) []nonceRange {
	nextNonce := &l.accounts[run.account].nextNonce
	if run.first < *nextNonce {
		gap := ranges[len(ranges)-1]
		if ranges = ranges[:len(ranges)-1]; run.first > gap.first {
			ranges = append(ranges, nonceRange{account: run.account, first: gap.first, last: run.first - 1})
		}
		if run.last < gap.last {
			ranges = append(ranges, nonceRange{account: run.account, first: run.last + 1, last: gap.last})
		}
	} else if run.first > *nextNonce {
		ranges = append(ranges, nonceRange{account: run.account, first: *nextNonce, last: run.first - 1})
	}
	if run.last == maxNonce {
		ranges = append(ranges, nonceRange{account: run.account, state: NonceUsed, first: maxNonce, last: maxNonce})
	}
	*nextNonce = max(*nextNonce, getSuccessor(run.last))
	return ranges
}

// getSuccessor returns nonce+1, saturated at maxNonce.
func getSuccessor(nonce uint64) uint64 { return min(nonce, maxNonce-1) + 1 }
