package ledger

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// GetNextNonceState returns the state that a nonce has for the first transfer of a block that is
// executed under rules on parent, or on l if parent is nil.
func (l *Ledger) GetNextNonceState(parent *Overlay, rules Rules, key chain.NonceKey) NonceState {
	view := l.buildView(parent, rules)
	return view.GetNonceState(key)
}

// GetNonceState returns the state that a nonce has for the overlay's next transfer.
func (o *Overlay) GetNonceState(key chain.NonceKey) NonceState {
	state, _ := o.inspectNonce(key, o.getAccount(key.Account).nextNonce)
	return state
}

// inspectNonce returns the state of key, and by how much its use changes its account's gap count.
func (o *Overlay) inspectNonce(key chain.NonceKey, nextNonce uint64) (state NonceState, gapDelta int) {
	var unusedNeighborCount int
	if key.Nonce < nextNonce || key.Nonce == maxNonce {
		if state, unusedNeighborCount = o.getStoredState(key); state != NonceUnused {
			return state, 0
		}
	}
	if key.Nonce > nextNonce {
		gapDelta = 1
	} else if key.Nonce < nextNonce {
		gapDelta = unusedNeighborCount - 1 // The gap is replaced by one for each unused neighbor.
	}
	if gapDelta > 0 && !o.rules.expiresGaps && !o.canOpenGap(key.Account, 0, 0) {
		return NonceWaiting, 0
	}
	return NonceUnused, gapDelta
}

// nonceWord names the 64 nonces of one account from first on, which is a multiple of 64.
type nonceWord struct{ account, first uint64 }

func locateNonce(account uint32, nonce uint64) (word nonceWord, bit uint64) {
	return nonceWord{uint64(account), nonce &^ 63}, 1 << (nonce & 63)
}

// getBitsBelow returns the bits of the word's nonces that are less than end.
func (w nonceWord) getBitsBelow(end uint64) uint64 { return 1<<(max(end, w.first)-w.first) - 1 }

// getUsedBits returns the nonces of word that any layer has used, and the ledger below those layers.
func (o *Overlay) getUsedBits(word nonceWord) (used uint64, base *Ledger) {
	base = o.findChange(uint32(word.account), func(layer *Overlay, change *changedAccount) bool {
		used |= layer.scatteredKeys[word] | word.getBitsBelow(change.nextNonce)&^word.getBitsBelow(change.runStart)
		return false
	})
	return used, base
}

// getStoredState returns the state of key and, if it is unused, how many of the two nonces beside it are too.
func (o *Overlay) getStoredState(key chain.NonceKey) (state NonceState, unusedNeighborCount int) {
	word, bit := locateNonce(key.Account, key.Nonce)
	used, base := o.getUsedBits(word)
	if used&bit != 0 {
		return NonceUsed, 0
	}
	stored := base.findNonceRange(key)
	if stored.state != NonceUnused {
		return stored.state, 0
	}
	for _, neighbor := range [...]uint64{max(key.Nonce, 1) - 1, getSuccessor(key.Nonce)} {
		neighborWord, neighborBit := locateNonce(key.Account, neighbor)
		usedNearby := used
		if neighborWord != word {
			usedNearby, _ = o.getUsedBits(neighborWord)
		}
		if neighbor != key.Nonce && stored.first <= neighbor && neighbor <= stored.last && usedNearby&neighborBit == 0 {
			unusedNeighborCount++
		}
	}
	return NonceUnused, unusedNeighborCount
}

func (o *Overlay) getGapCount(index uint32) (count int) {
	if base := o.findChange(index, func(_ *Overlay, change *changedAccount) bool {
		count = int(change.gapCount)
		return count != unknownGapCount
	}); base != nil {
		return base.ranges.gapCounts.getCount(index)
	}
	return count
}

func (o *Overlay) canOpenGap(index uint32, accountMargin, sharedMargin int) bool {
	count := o.getGapCount(index) + accountMargin
	return count < GuaranteedGaps || count < o.rules.MaxAccountGaps && o.totals.borrowed+sharedMargin < o.rules.MaxSharedGaps
}

// useNonce marks an unused nonce as used. It returns the state that the nonce had before.
func (o *Overlay) useNonce(key chain.NonceKey) NonceState {
	sender := o.getWritable(key.Account)
	state, gapDelta := o.inspectNonce(key, sender.nextNonce)
	if state != NonceUnused {
		return state
	}
	o.usedKeys = append(o.usedKeys, key)
	if key.Nonce > sender.nextNonce {
		for nonce := sender.runStart; nonce < sender.nextNonce; nonce++ {
			o.addScatteredKey(chain.NonceKey{Account: key.Account, Nonce: nonce})
		}
		sender.runStart = key.Nonce
	}
	if key.Nonce < sender.nextNonce || key.Nonce == maxNonce {
		o.addScatteredKey(key)
	}
	sender.nextNonce = max(sender.nextNonce, getSuccessor(key.Nonce))
	if gapDelta != 0 {
		count := o.getGapCount(key.Account)
		sender.gapCount = int32(count + gapDelta)
		o.totals.add(count, gapDelta)
		if o.rules.expiresGaps && gapDelta > 0 {
			o.expireExcessGap(key.Account)
		}
	}
	return NonceUnused
}

func (o *Overlay) addScatteredKey(key chain.NonceKey) {
	if o.scatteredKeys == nil {
		o.scatteredKeys = map[nonceWord]uint64{}
	}
	word, bit := locateNonce(key.Account, key.Nonce)
	o.scatteredKeys[word] |= bit
}

// expireExcessGap applies version 1's caps after the account at index has gained a gap.
func (o *Overlay) expireExcessGap(index uint32) {
	exceedsAccountCap := o.getGapCount(index) > o.rules.MaxAccountGaps
	if !exceedsAccountCap && o.totals.all <= o.rules.MaxSharedGaps {
		return
	}
	table := &o.flatten().ranges
	if !exceedsAccountCap {
		index = table.gapCounts.findLargestAccount()
	}
	table.expireLowestGap(index)
	o.totals = table.totals
}

// flatten moves the changes of o and its ancestors into a private clone of the ledger, and returns
// it. Only version 1's expiry needs this, because it depends on the gaps of all accounts.
func (o *Overlay) flatten() *Ledger {
	if o.flattened == nil {
		var ancestors []*Overlay
		for layer := o.parent; layer != nil; layer = layer.parent {
			ancestors = append(ancestors, layer)
		}
		o.flattened = o.base.Clone()
		for _, layer := range slices.Backward(ancestors) {
			layer.writeTo(o.flattened)
		}
	}
	o.writeTo(o.flattened)
	o.changes, o.indexes, o.usedKeys, o.scatteredKeys = o.changes[:0], positionTable{}, o.usedKeys[:0], nil
	return o.flattened
}
