package ledger

import (
	"math"
	"math/bits"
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

func locateNonce(account uint32, nonce uint64) (word nonceWord, bit uint64) {
	return nonceWord{uint64(account), nonce &^ 63}, 1 << (nonce & 63)
}

// getBitsBelow returns the bits of the word's nonces that are less than end.
func (w nonceWord) getBitsBelow(end uint64) uint64 { return 1<<(max(end, w.first)-w.first) - 1 }

// getRunBits returns the bits of the consecutive nonces that change has used.
func (w nonceWord) getRunBits(change *changedAccount) uint64 {
	return w.getBitsBelow(change.nextNonce) &^ w.getBitsBelow(change.runStart)
}

// appendRuns appends each run of consecutive nonces in w.used.
func (w *changedWord) appendRuns(runs []nonceRange) []nonceRange {
	for rest := w.used; rest != 0; rest &= rest + rest&-rest {
		offset := bits.TrailingZeros64(rest)
		first := w.first + uint64(offset)
		runs = append(runs, nonceRange{account: uint32(w.account), first: first, last: first + uint64(bits.TrailingZeros64(^(rest >> offset))) - 1})
	}
	return runs
}

// getUnusableBits returns the nonces of word that are used or expired.
func (l *Ledger) getUnusableBits(word nonceWord) uint64 {
	account := uint32(word.account)
	nextNonce := l.accounts[account].nextNonce
	unusable := word.getBitsBelow(nextNonce)
	if nextNonce != maxNonce && (unusable == 0 || l.ranges.gapCounts.getCount(account) == 0) {
		return unusable
	}
	start, last := nonceRange{account: account, first: word.first}, word.first+63
	for stored := range l.ranges.ranges.iterateFromChunk(start) {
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
	if base := o.findChange(uint32(word.account), func(layer *Overlay, change *changedAccount) bool {
		unusable |= word.getRunBits(change)
		position, isFound := layer.wordPositions[word]
		if isFound {
			unusable |= layer.words[position].unusable
		}
		return isFound
	}); base != nil {
		unusable |= base.getUnusableBits(word)
	}
	return unusable
}

// loadWord returns a pointer that is valid until the next call. The word's account must be in o.changes.
func (o *Overlay) loadWord(word nonceWord) *changedWord {
	position, isFound := o.wordPositions[word]
	if !isFound {
		if o.wordPositions == nil {
			o.wordPositions = map[nonceWord]int32{}
		}
		position = int32(len(o.words))
		o.words = append(o.words, changedWord{nonceWord: word, unusable: o.getUnusableBits(word)})
		o.wordPositions[word] = position
	}
	return &o.words[position]
}

func (w *changedWord) markUsed(usedBits uint64) {
	w.unusable, w.used = w.unusable|usedBits, w.used|usedBits
}
