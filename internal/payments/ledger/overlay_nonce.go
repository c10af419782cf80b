package ledger

import (
	"math/bits"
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
	nextNonce := o.getAccount(key.Account).nextNonce
	var unusable uint64
	if word, _ := locateNonce(key.Account, key.Nonce); key.Nonce < nextNonce || key.Nonce == maxNonce {
		unusable = o.getUnusableBits(word)
	}
	state, _ := o.inspectNonce(key, nextNonce, unusable)
	return state
}

// inspectNonce returns the state of key, and by how much its use changes its account's gap count. unusable has
// the bits of its word. It may be 0 if the nonce is at or above nextNonce, unless it is maxNonce.
func (o *Overlay) inspectNonce(key chain.NonceKey, nextNonce, unusable uint64) (state NonceState, gapDelta int) {
	word, bit := locateNonce(key.Account, key.Nonce)
	switch {
	case unusable&bit != 0:
		return o.getBase().getUnusableState(key), 0
	case key.Nonce > nextNonce:
		gapDelta = 1
	case key.Nonce < nextNonce:
		// The gap is replaced by one for each unused neighbor.
		gapDelta = bits.OnesCount64((bit<<1|bit>>1)&^unusable) - 1
		if bit == 1 && key.Nonce > 0 {
			gapDelta += int(^o.getUnusableBits(nonceWord{word.account, word.first - 64}) >> 63)
		} else if bit == 1<<63 { // A nonce below nextNonce is not in the last position of the last word.
			gapDelta += int(^o.getUnusableBits(nonceWord{word.account, word.first + 64}) & 1)
		}
	}
	if gapDelta > 0 && !o.rules.expiresGaps && !o.canOpenGap(key.Account, 0, 0) {
		return NonceWaiting, 0
	}
	return NonceUnused, gapDelta
}

func (o *Overlay) getGapCount(index uint32) int {
	change, base := o.findChange(index, true)
	if change == nil {
		return base.ranges.gapCounts.getCount(index)
	}
	return int(change.gapCount)
}

func (o *Overlay) canOpenGap(index uint32, accountMargin, sharedMargin int) bool {
	count := o.getGapCount(index) + accountMargin
	return count < GuaranteedGaps || count < o.rules.getAccountCap(o.totals.borrowed+sharedMargin)
}

// useScatteredNonce marks an unused nonce as used, which is maxNonce or not sender's next. It returns the state that the nonce had before.
func (o *Overlay) useScatteredNonce(sender *changedAccount, nonce uint64) NonceState {
	key := chain.NonceKey{Account: sender.index, Nonce: nonce}
	word, bit := locateNonce(key.Account, nonce)
	if sender.gapCount == unknownGapCount {
		sender.gapCount = int32(o.getGapCount(key.Account))
	}
	var changed *changedWord
	var unusable uint64
	if nonce < sender.nextNonce || nonce == maxNonce {
		changed = o.loadWord(word)
		unusable = changed.unusable | word.getRunBits(sender.runStart, sender.nextNonce)
	}
	state, gapDelta := o.inspectNonce(key, sender.nextNonce, unusable)
	if state != NonceUnused {
		return state
	}
	if changed != nil {
		changed.markUsed(bit)
	}
	if nonce > sender.nextNonce {
		for runWord, usedBits := range iterateRunWords(key.Account, sender.runStart, sender.nextNonce) {
			o.loadWord(runWord).markUsed(usedBits)
		}
		sender.runStart, sender.nextNonce = nonce, getSuccessor(nonce)
	}
	o.totals.add(int(sender.gapCount), gapDelta)
	if sender.gapCount += int32(gapDelta); o.rules.expiresGaps && gapDelta > 0 {
		o.expireExcessGap(key.Account)
	}
	return NonceUnused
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
	o.reset(0)
	return o.flattened
}
