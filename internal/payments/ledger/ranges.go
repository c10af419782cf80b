package ledger

import (
	"github.com/tidwall/btree"

	"rowena.example/snownet/internal/chain"
)

// A gap is a maximal run of unused nonces below an account's highest used nonce. Both caps are
// consensus rules: changing one changes the outcomes of transfers.
const (
	// MaxAccountGaps caps the gaps of one account; past it, the account's lowest gap expires. The
	// busiest account of the reference load sends 620 transfers/s, or 372,000 in a ten-minute
	// stall. Consecutive nonces in the worst order open 186,000 gaps, under a fifth of the cap.
	MaxAccountGaps = 1 << 20
	// MaxTotalGaps caps the gaps of all accounts, and so their memory; past it, the lowest gap of
	// the account with the most gaps expires (the highest index, among equals).
	MaxTotalGaps = 1 << 21
)

// nonceRange is the nonces first to last, inclusive, of one account.
type nonceRange struct {
	first, last uint64
	account     uint32
	state       NonceState
}

func isRangeBefore(a, b nonceRange) bool {
	return a.account < b.account || a.account == b.account && a.first < b.first
}

// rangeTable holds the nonces whose state does not follow from their account's next nonce. For
// each account these are, in order: at most one NonceExpired range, which starts at 0; the gaps,
// as NonceUnused ranges; and maxNonce as a NonceUsed range, if it is used. Every operation takes
// logarithmic time, whichever nonces clients choose.
type rangeTable struct {
	ranges        *btree.BTreeG[nonceRange]
	gapCounts     gapCounts
	totalGapCount int

	maxAccountGaps, maxTotalGaps int
}

func newRangeTable(accountCount int) rangeTable {
	return rangeTable{
		ranges: btree.NewBTreeG(isRangeBefore), gapCounts: newGapCounts(accountCount),
		maxAccountGaps: MaxAccountGaps, maxTotalGaps: MaxTotalGaps,
	}
}

func (t *rangeTable) clone() rangeTable {
	clone := *t
	clone.ranges, clone.gapCounts = t.ranges.Copy(), gapCounts{t.gapCounts.nodes.clone()}
	return clone
}

// findRange returns the stored range that contains key, if there is one.
func (t *rangeTable) findRange(key chain.NonceKey) (result nonceRange, found bool) {
	t.ranges.Descend(nonceRange{account: key.Account, first: key.Nonce}, func(candidate nonceRange) bool {
		result, found = candidate, candidate.account == key.Account && key.Nonce <= candidate.last
		return false
	})
	return result, found
}

func (t *rangeTable) markMaxNonceUsed(account uint32) {
	t.ranges.Set(nonceRange{account: account, state: NonceUsed, first: maxNonce, last: maxNonce})
}

// openGap adds a gap, and expires one if that exceeds a cap.
func (t *rangeTable) openGap(account uint32, first, last uint64) {
	t.ranges.Set(nonceRange{account: account, state: NonceUnused, first: first, last: last})
	t.addToGapCount(account, 1)
	if t.gapCounts.getCount(account) > t.maxAccountGaps {
		t.expireLowestGap(account)
	} else if t.totalGapCount > t.maxTotalGaps {
		t.expireLowestGap(t.gapCounts.findLargestAccount())
	}
}

// splitGap removes nonce from gap, which leaves up to two smaller gaps.
func (t *rangeTable) splitGap(gap nonceRange, nonce uint64) {
	lower, upper := gap, gap
	lower.last, upper.first = nonce-1, nonce+1
	switch {
	case gap.first == gap.last:
		t.ranges.Delete(gap)
		t.addToGapCount(gap.account, -1)
	case nonce == gap.first:
		t.ranges.Delete(gap)
		t.ranges.Set(upper)
	case nonce == gap.last:
		t.ranges.Set(lower)
	default:
		t.ranges.Set(lower)
		t.openGap(gap.account, upper.first, upper.last)
	}
}

// expireLowestGap extends the account's expired range to the end of its lowest gap.
func (t *rangeTable) expireLowestGap(account uint32) {
	var lowest nonceRange
	t.ranges.Ascend(nonceRange{account: account}, func(candidate nonceRange) bool {
		lowest = candidate
		return candidate.state == NonceExpired
	})
	t.ranges.Delete(lowest)
	t.ranges.Set(nonceRange{account: account, state: NonceExpired, last: lowest.last})
	t.addToGapCount(account, -1)
}

func (t *rangeTable) addToGapCount(account uint32, delta int) {
	t.gapCounts.setCount(account, t.gapCounts.getCount(account)+delta)
	t.totalGapCount += delta
}
