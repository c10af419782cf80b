package ledger

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
)

// effectSize is the input that one transfer adds to the effects hash:
// outcome(1) senderBalance(8) receiverBalance(8). Before it come index(4) balance(8) for each change
// that the transfer made to another account, such as one that collects fees.
const effectSize = 17

// Overlay holds the changes of one block, on top of those of its uncommitted ancestors and a Ledger.
// Its size follows the block's, not the ledger's. It stays valid while the only overlays committed
// to the ledger are its ancestors.
type Overlay struct {
	base   *Ledger
	parent *Overlay
	rules  Rules

	// changes holds the accounts that this block changed, and indexes their positions in it.
	changes []changedAccount
	indexes positionTable
	// usedKeys lists the nonces that this block used, in order. scatteredKeys has one bit for each of
	// those that lie outside their account's run.
	usedKeys      []chain.NonceKey
	scatteredKeys map[nonceWord]uint64
	totals        gapTotals
	// flattened, if set, replaces base and every ancestor. See flatten.
	flattened *Ledger

	// prefetchSum keeps the compiler from removing the loads of a prefetch.
	prefetchSum uint64
	current     chain.Payment
	effects     []byte
}

type changedAccount struct {
	account
	// runStart is the first of the consecutive nonces below nextNonce that this block used.
	runStart uint64
	index    uint32
	// gapCount is unknownGapCount until a transfer needs it.
	gapCount int32
}

const unknownGapCount = -1

// NewOverlay returns an empty overlay on parent, which is uncommitted, or on l if parent is nil.
// It reserves room for transferCount transfers.
func (l *Ledger) NewOverlay(parent *Overlay, rules Rules, transferCount int) *Overlay {
	view := l.buildView(parent, rules)
	view.changes, view.indexes = make([]changedAccount, 0, transferCount), newPositionTable(transferCount)
	view.usedKeys, view.effects = make([]chain.NonceKey, 0, transferCount), make([]byte, 0, transferCount*effectSize)
	return &view
}

// buildView returns an empty overlay that can only be read.
func (l *Ledger) buildView(parent *Overlay, rules Rules) Overlay {
	view := Overlay{base: l, parent: parent, rules: rules, totals: l.ranges.totals}
	if parent != nil {
		view.totals = parent.totals
	}
	return view
}

// Commit writes an overlay whose ancestors are committed to l, and empties it.
func (l *Ledger) Commit(overlay *Overlay) {
	overlay.writeTo(l)
	*overlay = Overlay{}
}

func (o *Overlay) writeTo(target *Ledger) {
	if o.flattened != nil && o.flattened != target {
		*target = *o.flattened.Clone()
	}
	target.registry.mutex.Lock()
	defer target.registry.mutex.Unlock()
	target.registry.saveAccounts(o.changes)
	for i := range o.changes {
		target.setBalance(int(o.changes[i].index), o.changes[i].balance)
		target.pageVersions[o.changes[i].index/pageLength] = target.version
	}
	target.useNonces(o.usedKeys...)
}

// findChange calls visit with each layer's change of the account at index, newest first, until it
// returns true. It returns nil in that case, and otherwise the ledger below all layers.
func (o *Overlay) findChange(index uint32, visit func(*Overlay, *changedAccount) bool) *Ledger {
	for layer := o; layer != nil; layer = layer.parent {
		if position, found := layer.indexes.find(index); found && visit(layer, &layer.changes[position]) {
			return nil
		}
		if layer.flattened != nil {
			return layer.flattened
		}
	}
	return o.base
}

func (o *Overlay) getAccount(index uint32) (value account) {
	if base := o.findChange(index, func(_ *Overlay, change *changedAccount) bool {
		value = change.account
		return true
	}); base != nil {
		return base.accounts[index]
	}
	return value
}

// getWritable returns a pointer that is valid until the next call.
func (o *Overlay) getWritable(index uint32) *changedAccount {
	position, found := o.indexes.find(index)
	if !found {
		value := o.getAccount(index)
		position = o.indexes.add(index)
		o.changes = append(o.changes, changedAccount{account: value, runStart: value.nextNonce, index: index, gapCount: unknownGapCount})
	}
	return &o.changes[position]
}

// GetBalance returns the balance of the account at index.
func (o *Overlay) GetBalance(index uint32) uint64 { return o.getAccount(index).balance }

// SetBalance sets the balance of the account at index.
func (o *Overlay) SetBalance(index uint32, balance uint64) {
	o.getWritable(index).balance = balance
	if index != o.current.From && index != o.current.To {
		o.effects = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(o.effects, index), balance)
	}
}

// MoveFunds moves amount, which the balance of from must cover, to the account to.
func (o *Overlay) MoveFunds(from, to uint32, amount uint64) {
	o.SetBalance(from, o.getWritable(from).balance-amount)
	balance := o.getWritable(to).balance + amount
	if balance < amount {
		panic("ledger: a balance overflowed, so the total supply exceeds 2^64-1")
	}
	o.SetBalance(to, balance)
}

// Prefetch loads the accounts of transfers into the processor's cache. In a loop of their own the
// misses overlap, whereas execution would wait for each in turn.
func (o *Overlay) Prefetch(transfers []chain.Transfer) {
	var sum uint64
	for i := range transfers {
		sum += o.base.GetBalance(transfers[i].From) + o.base.GetBalance(transfers[i].To)
	}
	o.prefetchSum = sum
}

// ApplyAll executes transfers in order and returns their outcomes.
func (o *Overlay) ApplyAll(transfers []chain.Transfer) []chain.Outcome {
	o.Prefetch(transfers)
	outcomes := make([]chain.Outcome, len(transfers))
	for i := range transfers {
		outcomes[i] = o.Apply(transfers[i].Payment)
	}
	return outcomes
}

// Apply executes one payment.
func (o *Overlay) Apply(payment chain.Payment) (outcome chain.Outcome) {
	o.current = payment
	switch o.useNonce(payment.NonceKey()) {
	case NonceUnused:
		outcome = o.rules.Pay(o, payment)
	case NonceUsed:
		outcome = chain.NonceUsed
	case NonceExpired:
		outcome = chain.NonceExpired
	case NonceWaiting:
		outcome = chain.NonceWaiting
	}
	o.effects = binary.BigEndian.AppendUint64(append(o.effects, byte(outcome)), o.GetBalance(payment.From))
	o.effects = binary.BigEndian.AppendUint64(o.effects, o.GetBalance(payment.To))
	return outcome
}

// Seal ends the block, and returns the hash of its effects.
func (o *Overlay) Seal() chain.Hash {
	effects := chain.ComputeHash(o.effects)
	o.effects = nil
	return effects
}
