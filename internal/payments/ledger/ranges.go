package ledger

import (
	"cmp"
	"maps"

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

func (r nonceRange) contains(key chain.NonceKey) bool {
	return r.account == key.Account && r.first <= key.Nonce && key.Nonce <= r.last
}

// getSearchKey returns a range that compareRanges orders where key belongs.
func getSearchKey(key chain.NonceKey) nonceRange {
	return nonceRange{account: key.Account, first: key.Nonce}
}

func compareRanges(a, b nonceRange) int {
	if a.account != b.account {
		return cmp.Compare(a.account, b.account)
	}
	return cmp.Compare(a.first, b.first)
}

// rangeTable holds the nonces whose state does not follow from their account's next nonce. For
// each account these are, in order: at most one NonceExpired range, which starts at 0; the gaps,
// as NonceUnused ranges; and maxNonce as a NonceUsed range, if it is used. Every operation takes
// logarithmic time, whichever nonces clients choose.
type rangeTable struct {
	// ranges lacks the nonces in recent.
	ranges rangeSet
	recent recentTable
	// evicted lists the accounts that the present commit writes back.
	evicted   []uint32
	gapCounts gapCounts
	totals    gapTotals
	// hasExpiredRanges is false unless version 1 has expired a gap.
	hasExpiredRanges bool
}

func newRangeTable() rangeTable {
	return rangeTable{ranges: newRangeSet(), recent: recentTable{positions: map[uint32]int32{}}, gapCounts: gapCounts{counts: map[uint32]uint32{}}}
}

func (t *rangeTable) clone() rangeTable {
	clone := *t
	clone.ranges, clone.gapCounts = t.ranges.clone(), t.gapCounts.clone()
	clone.recent.positions, clone.recent.accounts, clone.evicted = maps.Clone(t.recent.positions), t.recent.cloneAccounts(), nil
	return clone
}

// countRange accounts for a range that was added to t.ranges directly.
func (t *rangeTable) countRange(added nonceRange) {
	if added.state == NonceUnused {
		t.addToGapCount(added.account, 1)
	}
	t.hasExpiredRanges = t.hasExpiredRanges || added.state == NonceExpired
}

// expireLowestGap extends the account's expired range to the end of its lowest gap.
func (t *rangeTable) expireLowestGap(account uint32) {
	t.writeBack(account)
	var lowest nonceRange
	for lowest = range t.ranges.iterateFrom(nonceRange{account: account}) {
		if lowest.state != NonceExpired {
			break
		}
	}
	t.ranges.replace(lowest)
	expired := nonceRange{account: account, state: NonceExpired, last: lowest.last}
	t.ranges.replace(expired, expired)
	t.countRange(expired)
	t.addToGapCount(account, -1)
}

func (t *rangeTable) addToGapCount(account uint32, delta int) {
	count := t.gapCounts.getCount(account)
	t.gapCounts.setCount(account, count+delta)
	t.totals.add(count, delta)
}
