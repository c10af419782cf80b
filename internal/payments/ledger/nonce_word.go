package ledger

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
)

// nonceWord names the 64 nonces of one account from first on, which is a multiple of 64.
type nonceWord struct{ account, first uint64 }

// changedWord has one bit for each nonce of a word.
type changedWord struct {
	nonceWord
	// unusable has the nonces that are used or expired, except perhaps those of the account's run in this block.
	unusable uint64
	// used has the nonces that this block used outside that run.
	used uint64
}

func (w *changedWord) markUsed(usedBits uint64) {
	w.unusable, w.used = w.unusable|usedBits, w.used|usedBits
}

func locateNonce(account uint32, nonce uint64) (word nonceWord, bit uint64) {
	return nonceWord{uint64(account), nonce &^ 63}, 1 << (nonce & 63)
}

// getBitsBelow returns the bits of the word's nonces that are less than end.
func (w nonceWord) getBitsBelow(end uint64) uint64 { return 1<<(max(end, w.first)-w.first) - 1 }

// getRunBits returns the bits of the word's nonces from start up to end.
func (w nonceWord) getRunBits(start, end uint64) uint64 {
	return w.getBitsBelow(end) &^ w.getBitsBelow(start)
}

// iterateRunWords yields the words and bits of an account's nonces from start up to end.
func iterateRunWords(account uint32, start, end uint64) iter.Seq2[nonceWord, uint64] {
	return func(yield func(nonceWord, uint64) bool) {
		for next := start; next < end; next = getSuccessor(next | 63) {
			if word, _ := locateNonce(account, next); !yield(word, word.getRunBits(start, end)) {
				return
			}
		}
	}
}

// appendRuns appends each run of consecutive nonces in word.
func appendRuns(runs []nonceRange, account uint32, word recentWord) []nonceRange {
	for rest := word.used; rest != 0; rest &= rest + rest&-rest {
		offset := bits.TrailingZeros64(rest)
		first := word.first + uint64(offset)
		runs = append(runs, nonceRange{account: account, first: first, last: first + uint64(bits.TrailingZeros64(^(rest >> offset))) - 1})
	}
	return runs
}

// getUnusableBits returns the nonces of word that are used or expired.
func (l *Ledger) getUnusableBits(word nonceWord) uint64 {
	account := uint32(word.account)
	nextNonce := l.GetNextNonce(account)
	if word.first >= nextNonce {
		return 0
	}
	recent := l.ranges.recent.find(account)
	if recent == nil {
		return l.ranges.ranges.getUnusableBits(word, nextNonce, nextNonce == maxNonce || l.ranges.gapCounts.getCount(account) > 0)
	}
	unusable := l.ranges.ranges.getUnusableBits(word, recent.storedNext, recent.hasStoredGaps) | word.getRunBits(recent.runStart, nextNonce)
	if index, isFound := recent.findWord(word.first); isFound {
		unusable |= recent.words[index].used
	}
	return unusable
}

// getUnusableBits returns the nonces of word that are used or expired if its account has the ranges in s, and nextNonce.
func (s rangeSet) getUnusableBits(word nonceWord, nextNonce uint64, mayHaveRanges bool) uint64 {
	account, last, unusable := uint32(word.account), word.first+63, word.getBitsBelow(nextNonce)
	if unusable == 0 || !mayHaveRanges {
		return unusable
	}
	for stored := range s.iterateFromChunk(nonceRange{account: account, first: word.first}) {
		if stored.account > account || stored.account == account && stored.first > last {
			break
		} else if stored.account < account || stored.last < word.first {
			continue
		}
		covered := uint64(math.MaxUint64) >> (last - min(stored.last, last)) &^ word.getBitsBelow(stored.first)
		if unusable |= covered; stored.state == NonceUnused {
			unusable &^= covered
		}
	}
	return unusable
}

// getUnusableBits returns the nonces of word that are used or expired after all layers.
func (o *Overlay) getUnusableBits(word nonceWord) (unusable uint64) {
	for layer := o; layer != nil; layer = layer.parent {
		if position, isFound := layer.indexes.find(uint32(word.account)); isFound {
			change := &layer.changes[position]
			if word.first >= change.nextNonce {
				return unusable // The layers below have no greater nonce.
			}
			if unusable |= word.getRunBits(change.runStart, change.nextNonce); change.gapCount != unknownGapCount {
				if changed, _ := layer.findWord(word); changed != nil {
					return unusable | changed.unusable
				}
			}
		}
		if layer.flattened != nil {
			return unusable | layer.flattened.getUnusableBits(word)
		}
	}
	return unusable | o.base.getUnusableBits(word)
}

// wordMultipliers are random for the reason that hashMultiplier is.
var wordMultipliers = [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64()}

// findWord returns the word's entry, or else the free key of o.wordPositions that it would have.
func (o *Overlay) findWord(word nonceWord) (changed *changedWord, key uint32) {
	hash := word.account*wordMultipliers[0] + word.first>>32*wordMultipliers[1] + uint64(uint32(word.first))*wordMultipliers[2]
	for key = uint32(hash >> 32); ; key++ {
		if position, isFound := o.wordPositions.find(key); !isFound {
			return nil, key
		} else if o.words[position].nonceWord == word {
			return &o.words[position], key
		}
	}
}

// loadWord returns a pointer that is valid until the next call. The word's account must have a gap count in o.changes.
func (o *Overlay) loadWord(word nonceWord) *changedWord {
	changed, key := o.findWord(word)
	if changed == nil {
		o.words = append(o.words, changedWord{nonceWord: word, unusable: o.getUnusableBits(word)})
		changed = &o.words[o.wordPositions.findOrAdd(key)]
	}
	return changed
}
