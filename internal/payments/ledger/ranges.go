package ledger

import (
	"github.com/tidwall/btree"

	"rowena.example/snownet/internal/chain"
)

// gapTotals counts the gaps of all accounts.
type gapTotals struct {
	all int
	// borrowed counts only the gaps beyond each account's GuaranteedGaps.
	borrowed int
}

// add records that an account with count gaps now has count+delta.
func (t *gapTotals) add(count, delta int) {
	t.all += delta
	t.borrowed += max(count+delta, GuaranteedGaps) - max(count, GuaranteedGaps)
}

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
	ranges    *btree.BTreeG[nonceRange]
	gapCounts gapCounts
	totals    gapTotals
}

func newRangeTable(accountCount int) rangeTable {
	return rangeTable{ranges: btree.NewBTreeG(isRangeBefore), gapCounts: newGapCounts(accountCount)}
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

func (t *rangeTable) openGap(account uint32, first, last uint64) {
	t.ranges.Set(nonceRange{account: account, state: NonceUnused, first: first, last: last})
	t.addToGapCount(account, 1)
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
	count := t.gapCounts.getCount(account)
	t.gapCounts.setCount(account, count+delta)
	t.totals.add(count, delta)
}
