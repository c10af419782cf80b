package ledger

import (
	"cmp"
	"slices"
	"sync"
)

// These limits bound recentTable at about 8 MB. No result depends on them.
const (
	maxRecentAccounts, maxRecentWords = 1 << 15, 1 << 17
	maxAccountWords                   = 1 << 12
	// maxMovedRun is the longest run of nonces that is moved into words.
	maxMovedRun = 1 << 12
)

// recentTable is a write-back cache of a rangeSet, for the accounts that have used nonces out of sequence. Setting a
// bit costs a tenth of rewriting a chunk of ranges, and most gaps close before they are ever written.
type recentTable struct {
	positions map[uint32]int32
	// accounts keeps the memory of removed entries beyond its length.
	accounts  []recentAccount
	wordCount int
	// evictionIndex rotates over accounts.
	evictionIndex int
}

// recentAccount has the nonces that one account has used since its ranges were last written.
type recentAccount struct {
	index         uint32
	hasStoredGaps bool
	// storedNext is the next nonce as of those ranges.
	storedNext uint64
	// All nonces from runStart up to the account's next nonce are used. That was runEnd at the last change of this entry.
	runStart, runEnd uint64
	// words has the other used nonces, in order.
	words []recentWord
}

type recentWord struct{ first, used uint64 }

// find returns nil, or a pointer that is valid until the next add or remove.
func (t *recentTable) find(index uint32) *recentAccount {
	if position, isFound := t.positions[index]; isFound {
		return &t.accounts[position]
	}
	return nil
}

func (t *recentTable) add(index uint32, nextNonce uint64, hasStoredGaps bool) *recentAccount {
	t.positions[index] = int32(len(t.accounts))
	t.accounts = slices.Grow(t.accounts, 1)[:len(t.accounts)+1]
	added := &t.accounts[len(t.accounts)-1]
	*added = recentAccount{index, hasStoredGaps, nextNonce, nextNonce, nextNonce, added.words[:0]}
	return added
}

func (t *recentTable) remove(removed *recentAccount) {
	const maxKeptWords = 8
	last := &t.accounts[len(t.accounts)-1]
	if t.wordCount -= len(removed.words); cap(removed.words) > maxKeptWords {
		removed.words = nil
	}
	t.positions[last.index] = t.positions[removed.index]
	delete(t.positions, removed.index)
	*removed, *last, t.accounts = *last, *removed, t.accounts[:len(t.accounts)-1]
}

// cloneAccounts returns a copy that shares no memory with t.
func (t *recentTable) cloneAccounts() []recentAccount {
	accounts, words := slices.Clone(t.accounts), make([]recentWord, 0, t.wordCount)
	for i := range accounts {
		words = append(words, accounts[i].words...)
		accounts[i].words = slices.Clip(words[len(words)-len(accounts[i].words):])
	}
	return slices.Clip(accounts)
}

// findWord returns the index of the word that begins with first, or the index at which it belongs.
func (a *recentAccount) findWord(first uint64) (index int, isFound bool) {
	count := len(a.words)
	if count == 0 || first > a.words[count-1].first {
		return count, false
	}
	// A busy account has every word.
	distance := min((a.words[count-1].first-first)/64, uint64(count-1))
	if index = count - 1 - int(distance); a.words[index].first == first {
		return index, true
	}
	offset, isFound := slices.BinarySearchFunc(a.words[index:], first, func(word recentWord, first uint64) int { return cmp.Compare(word.first, first) })
	return index + offset, isFound
}

func (t *recentTable) markUsed(account *recentAccount, first, usedBits uint64) {
	index, isFound := account.findWord(first)
	if !isFound {
		account.words = slices.Insert(account.words, index, recentWord{first: first})
		t.wordCount++
	}
	account.words[index].used |= usedBits
}

// writeTo applies a to the ranges that it follows.
func (a *recentAccount) writeTo(ranges rangeSet) {
	var runs []nonceRange
	for _, word := range a.words {
		runs = appendRuns(runs, a.index, word)
	}
	if a.runStart < a.runEnd {
		runs = append(runs, nonceRange{account: a.index, first: a.runStart, last: a.runEnd - 1})
		slices.SortFunc(runs, compareRanges) // Only maxNonce is above the run.
	}
	ranges.useRuns(runs, a.storedNext)
}

// useNonces takes over the gap count and the run of an account that has used nonces out of sequence.
// Its words must follow, and then a call of evictAccounts.
func (t *rangeTable) useNonces(change *changedAccount, previousNext uint64) {
	recent, isJump := t.recent.find(change.index), change.runStart != previousNext
	if recent != nil && isJump && previousNext-recent.runStart > maxMovedRun {
		t.writeBack(change.index)
		recent = nil
	}
	hasStoredGaps := recent != nil && recent.hasStoredGaps || recent == nil && t.gapCounts.getCount(change.index) > 0
	t.gapCounts.setCount(change.index, int(change.gapCount))
	if change.gapCount == 0 && !hasStoredGaps && change.nextNonce != maxNonce {
		if recent != nil {
			t.recent.remove(recent)
		}
		return
	}
	if recent == nil {
		recent = t.recent.add(change.index, previousNext, hasStoredGaps)
	}
	if isJump {
		for word, usedBits := range iterateRunWords(change.index, recent.runStart, previousNext) {
			t.recent.markUsed(recent, word.first, usedBits)
		}
		recent.runStart = change.runStart
	}
	if recent.runEnd = change.nextNonce; change.gapCount == 0 || change.nextNonce == maxNonce || len(recent.words) > maxAccountWords {
		t.evicted = append(t.evicted, change.index)
	}
}

// useWord adds the nonces of a word whose account has been passed to useNonces.
func (t *rangeTable) useWord(word *changedWord) {
	if recent := t.recent.find(uint32(word.account)); recent != nil && word.used != 0 {
		t.recent.markUsed(recent, word.first, word.used)
	}
}

// evictAccounts ends a commit, and restores the limits of t.recent.
func (t *rangeTable) evictAccounts() {
	for _, index := range t.evicted {
		t.writeBack(index)
	}
	t.evicted = t.evicted[:0]
	for recent := &t.recent; len(recent.accounts) > maxRecentAccounts || recent.wordCount > maxRecentWords; {
		recent.evictionIndex = (recent.evictionIndex + 1) % len(recent.accounts)
		t.writeBack(recent.accounts[recent.evictionIndex].index)
	}
}

// writeBack moves the recent nonces of the account at index, if it has any, into t.ranges.
func (t *rangeTable) writeBack(index uint32) {
	if recent := t.recent.find(index); recent != nil {
		recent.writeTo(t.ranges)
		t.recent.remove(recent)
	}
}

// freezeRanges returns a function that returns the present ranges, with all recent nonces. Its first call does most of the work.
func (t *rangeTable) freezeRanges() func() rangeSet {
	ranges, accounts := t.ranges.clone(), t.recent.cloneAccounts()
	return sync.OnceValue(func() rangeSet {
		for i := range accounts {
			accounts[i].writeTo(ranges)
		}
		return ranges
	})
}
