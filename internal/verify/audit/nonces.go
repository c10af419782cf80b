package audit

import "github.com/tidwall/btree"

// nonceRange holds the nonces first to last, inclusive, of one account.
type nonceRange struct {
	account     uint32
	isUsed      bool
	first, last uint64
}

// nonceTable holds the used nonces of all accounts as disjoint, non-adjacent ranges, so that its
// size follows the number of gaps and not the number of transfers. Adding a nonce takes constant
// time if it extends the account's highest range, and otherwise logarithmic time.
type nonceTable struct {
	highestRanges []nonceRange
	// lowerRanges is ordered by account and by last.
	lowerRanges *btree.BTreeG[nonceRange]
}

func newNonceTable(accountCount int) nonceTable {
	isLess := func(x, y nonceRange) bool { return x.account < y.account || x.account == y.account && x.last < y.last }
	return nonceTable{make([]nonceRange, accountCount), btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// findRange returns the account's first range that ends at or after nonce, or else its highest.
func (t nonceTable) findRange(account uint32, nonce uint64) nonceRange {
	found := t.highestRanges[account]
	if nonce < found.first {
		t.lowerRanges.Ascend(nonceRange{account: account, last: nonce}, func(candidate nonceRange) bool {
			if candidate.account == account {
				found = candidate
			}
			return false
		})
	}
	return found
}

func (t nonceTable) contains(account uint32, nonce uint64) bool {
	found := t.findRange(account, nonce)
	return found.isUsed && found.first <= nonce && nonce <= found.last
}

// containsAbove reports whether the account has used a nonce greater than nonce.
func (t nonceTable) containsAbove(account uint32, nonce uint64) bool {
	return t.highestRanges[account].last > nonce
}

// addNonce requires that the table does not contain nonce yet.
func (t nonceTable) addNonce(account uint32, nonce uint64) {
	added, highest := nonceRange{account, true, nonce, nonce}, &t.highestRanges[account]
	switch {
	case !highest.isUsed:
		*highest = added
		return
	case nonce > highest.last && nonce-1 == highest.last:
		highest.last = nonce
		return
	case nonce > highest.last:
		t.lowerRanges.Set(*highest)
		*highest = added
		return
	}
	if nonce > 0 {
		if previous, ok := t.lowerRanges.Delete(nonceRange{account: account, last: nonce - 1}); ok {
			added.first = previous.first
		}
	}
	switch next := t.findRange(account, nonce); {
	case next.first != nonce+1:
		t.lowerRanges.Set(added)
	case next == *highest:
		highest.first = added.first
	default:
		next.first = added.first
		t.lowerRanges.Set(next)
	}
}
