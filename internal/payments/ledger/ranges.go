package ledger

import (
	"cmp"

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

func compareRanges(a, b nonceRange) int {
	return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.first, b.first))
}

// rangeTable holds the nonces whose state does not follow from their account's next nonce. For
// each account these are, in order: at most one NonceExpired range, which starts at 0; the gaps,
// as NonceUnused ranges; and maxNonce as a NonceUsed range, if it is used. Every operation takes
// logarithmic time, whichever nonces clients choose.
type rangeTable struct {
	ranges    rangeSet
	gapCounts gapCounts
	totals    gapTotals
}

func newRangeTable(accountCount int) rangeTable {
	return rangeTable{ranges: newRangeSet(), gapCounts: newGapCounts(accountCount)}
}

func (t *rangeTable) clone() rangeTable {
	clone := *t
	clone.ranges, clone.gapCounts = t.ranges.clone(), gapCounts{t.gapCounts.nodes.clone()}
	return clone
}

// findRange returns the stored range that contains key, if there is one.
func (t *rangeTable) findRange(key chain.NonceKey) (result nonceRange, found bool) {
	result, found = t.ranges.findFloor(nonceRange{account: key.Account, first: key.Nonce})
	return result, found && result.account == key.Account && key.Nonce <= result.last
}

func (t *rangeTable) insertRange(added nonceRange) { t.ranges.replace(added, added) }

func (t *rangeTable) markMaxNonceUsed(account uint32) {
	t.insertRange(nonceRange{account: account, state: NonceUsed, first: maxNonce, last: maxNonce})
}

func (t *rangeTable) openGap(account uint32, first, last uint64) {
	t.insertRange(nonceRange{account: account, state: NonceUnused, first: first, last: last})
	t.addToGapCount(account, 1)
}

// splitGap removes nonce from gap, which leaves up to two smaller gaps.
func (t *rangeTable) splitGap(gap nonceRange, nonce uint64) {
	remaining := make([]nonceRange, 0, 2)
	if nonce > gap.first {
		remaining = append(remaining, nonceRange{account: gap.account, first: gap.first, last: nonce - 1})
	}
	if nonce < gap.last {
		remaining = append(remaining, nonceRange{account: gap.account, first: nonce + 1, last: gap.last})
	}
	t.ranges.replace(gap, remaining...)
	t.addToGapCount(gap.account, len(remaining)-1)
}

// expireLowestGap extends the account's expired range to the end of its lowest gap.
func (t *rangeTable) expireLowestGap(account uint32) {
	var lowest nonceRange
	for lowest = range t.ranges.iterateFrom(nonceRange{account: account}) {
		if lowest.state != NonceExpired {
			break
		}
	}
	t.ranges.replace(lowest)
	t.insertRange(nonceRange{account: account, state: NonceExpired, last: lowest.last})
	t.addToGapCount(account, -1)
}

func (t *rangeTable) addToGapCount(account uint32, delta int) {
	count := t.gapCounts.getCount(account)
	t.gapCounts.setCount(account, count+delta)
	t.totals.add(count, delta)
}
