package audit

import (
	"slices"
	"sort"
)

// nonceRange holds the nonces first to last, inclusive.
type nonceRange struct{ first, last uint64 }

// nonceSet holds one account's used nonces as sorted, disjoint, non-adjacent ranges, so that its
// size follows the number of gaps and not the number of transfers.
type nonceSet []nonceRange

// findRange returns the index of the first range that ends at or after nonce.
func (s nonceSet) findRange(nonce uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].last >= nonce })
}

func (s nonceSet) contains(nonce uint64) bool {
	index := s.findRange(nonce)
	return index < len(s) && s[index].first <= nonce
}

// containsAbove reports whether the set holds a nonce greater than nonce.
func (s nonceSet) containsAbove(nonce uint64) bool { return len(s) > 0 && s[len(s)-1].last > nonce }

// add returns the set with nonce in it. The set must not contain nonce yet.
func (s nonceSet) add(nonce uint64) nonceSet {
	index := s.findRange(nonce)
	extendsPrevious := index > 0 && s[index-1].last+1 == nonce
	extendsNext := index < len(s) && s[index].first-1 == nonce
	switch {
	case extendsPrevious && extendsNext:
		s[index-1].last = s[index].last
		return slices.Delete(s, index, index+1)
	case extendsPrevious:
		s[index-1].last = nonce
	case extendsNext:
		s[index].first = nonce
	default:
		return slices.Insert(s, index, nonceRange{nonce, nonce})
	}
	return s
}
