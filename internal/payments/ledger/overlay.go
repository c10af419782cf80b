package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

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
	overlayBuffers
	totals gapTotals
	// accountCount is the number of accounts after this block, or 0 if it opens none.
	accountCount int
	// flattened, if set, replaces base and every ancestor. See flatten.
	flattened *Ledger

	// current is the payment that is being executed. sender and receiver are the positions of its accounts
	// in changes, while isExecuting is set.
	current          chain.Payment
	sender, receiver uint32
	isExecuting      bool
}

// overlayBuffers is the memory that a committed Overlay passes on to a new one.
type overlayBuffers struct {
	// changes holds the accounts that this block names, and indexes their positions in it.
	changes []changedAccount
	indexes positionTable
	// words holds the nonces around those that this block used out of sequence, and wordPositions their positions in it.
	words         []changedWord
	wordPositions positionTable
	// positions has those of each transfer's sender and receiver, for the last call of Prefetch.
	positions [][2]uint32
	unloaded  []unloadedAccount
	effects   []byte
	// thirdOffsets has the offset in effects of each change to another account than a transfer's own.
	thirdOffsets []uint32
}

var spareBuffers sync.Pool

type changedAccount struct {
	account
	// runStart is the first of the consecutive nonces below nextNonce that this block used.
	runStart uint64
	index    uint32
	// gapCount is unknownGapCount unless this block names a nonce out of sequence.
	gapCount int32
}

const unknownGapCount = -1

// NewOverlay returns an empty overlay on parent, which is uncommitted, or on l if parent is nil.
// It reserves room for transferCount transfers.
func (l *Ledger) NewOverlay(parent *Overlay, rules Rules, transferCount int) *Overlay {
	overlay := l.buildView(parent, rules)
	if transferCount == 0 {
		return &overlay
	}
	if spare, isFound := spareBuffers.Get().(*overlayBuffers); isFound {
		overlay.overlayBuffers = *spare
	}
	overlay.reset(2 * transferCount)
	overlay.effects, overlay.thirdOffsets = slices.Grow(overlay.effects[:0], transferCount*effectSize), overlay.thirdOffsets[:0]
	return &overlay
}

// reset forgets all changes, and reserves room for those of accountCount accounts.
func (b *overlayBuffers) reset(accountCount int) {
	b.changes, b.words = slices.Grow(b.changes[:0], accountCount), b.words[:0]
	b.indexes.reset(accountCount)
	b.wordPositions.reset(accountCount / 4)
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
	if cap(overlay.changes) > 0 {
		spareBuffers.Put(new(overlay.overlayBuffers))
	}
	*overlay = Overlay{}
}

func (o *Overlay) writeTo(target *Ledger) {
	if o.base == nil { // It is committed.
		return
	} else if o.flattened != nil && o.flattened != target {
		*target = *o.flattened.Clone()
	}
	target.registry.mutex.Lock()
	defer target.registry.mutex.Unlock()
	target.growAccounts(o.accountCount)
	for changes := range slices.Chunk(o.changes, changesPerWrite) {
		target.writeChanges(changes)
	}
	for i := range o.words {
		target.ranges.useWord(&o.words[i])
	}
	target.ranges.evictAccounts()
	target.ranges.totals = o.totals
}

// changesPerWrite accounts fit in the processor's first cache and its TLB.
const changesPerWrite = 128

// writeChanges needs l.registry.mutex.
func (l *Ledger) writeChanges(changes []changedAccount) {
	var previous [changesPerWrite]account
	for i := range changes { // In a loop of their own the cache misses overlap.
		previous[i] = l.getAccount(changes[i].index)
	}
	l.registry.saveAccounts(changes)
	for i := range changes {
		change := &changes[i]
		if int(change.index) >= len(l.accounts) && change.account == (account{}) {
			continue // It was loaded for an opening that did not get this index.
		}
		l.addToSupply(previous[i].balance, change.balance)
		if change.gapCount != unknownGapCount {
			l.ranges.useNonces(change, previous[i].nextNonce)
		}
		l.accounts[change.index], l.pageVersions[change.index/pageLength] = change.account, l.version
	}
}

// findChange returns the newest change of the account at index, with a gap count if needsGapCount is set.
// If no layer has one, it returns the ledger below all layers.
func (o *Overlay) findChange(index uint32, needsGapCount bool) (*changedAccount, *Ledger) {
	for layer := o; layer != nil; layer = layer.parent {
		if position, found := layer.indexes.find(index); found && (!needsGapCount || layer.changes[position].gapCount != unknownGapCount) {
			return &layer.changes[position], nil
		}
		if layer.flattened != nil {
			return nil, layer.flattened
		}
	}
	return nil, o.base
}

// getBase returns the ledger below all layers.
func (o *Overlay) getBase() *Ledger {
	for layer := o; layer != nil; layer = layer.parent {
		if layer.flattened != nil {
			return layer.flattened
		}
	}
	return o.base
}

func (o *Overlay) getAccount(index uint32) account {
	change, base := o.findChange(index, false)
	if change == nil {
		return base.getAccount(index)
	}
	return change.account
}

// loadAccount returns the position of the account at index in o.changes.
func (o *Overlay) loadAccount(index uint32) (position uint32) {
	position, found := o.indexes.find(index)
	if !found {
		value := o.getAccount(index)
		position = o.indexes.findOrAdd(index)
		o.changes = append(o.changes, changedAccount{account: value, runStart: value.nextNonce, index: index, gapCount: unknownGapCount})
	}
	return position
}

// getWritable returns a pointer that is valid until the next call.
func (o *Overlay) getWritable(index uint32) *changedAccount {
	switch {
	case o.isExecuting && index == o.current.From:
		return &o.changes[o.sender]
	case o.isExecuting && index == o.current.To:
		return &o.changes[o.receiver]
	}
	position := o.loadAccount(index)
	return &o.changes[position]
}

// GetBalance returns the balance of the account at index.
func (o *Overlay) GetBalance(index uint32) uint64 {
	if o.isExecuting && index == o.current.From {
		return o.changes[o.sender].balance
	}
	return o.getAccount(index).balance
}

// SetBalance sets the balance of the account at index.
func (o *Overlay) SetBalance(index uint32, balance uint64) {
	o.setBalance(o.getWritable(index), balance)
}

func (o *Overlay) setBalance(change *changedAccount, balance uint64) {
	if change.balance = balance; change.index != o.current.From && change.index != o.current.To {
		o.thirdOffsets = append(o.thirdOffsets, uint32(len(o.effects)))
		o.effects = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(o.effects, change.index), balance)
	}
}

// MoveFunds moves amount, which the balance of from must cover, to the account to.
func (o *Overlay) MoveFunds(from, to uint32, amount uint64) {
	source := o.getWritable(from)
	o.setBalance(source, source.balance-amount)
	target := o.getWritable(to)
	if target.balance+amount < amount {
		panic("ledger: a balance overflowed, so the total supply exceeds 2^64-1")
	}
	o.setBalance(target, target.balance+amount)
}

// Prefetch loads the accounts of transfers into the overlay. In a loop of their own the cache
// misses overlap, whereas execution would wait for each in turn.
func (o *Overlay) Prefetch(transfers []chain.Transfer) {
	loadedCount := len(o.changes)
	o.positions = slices.Grow(o.positions[:0], len(transfers))[:len(transfers)]
	o.changes = slices.Grow(o.changes, 2*len(transfers))
	changes := o.changes[:cap(o.changes)]
	for i := range transfers {
		sender, receiver := o.indexes.findOrAdd(transfers[i].From), o.indexes.findOrAdd(transfers[i].To)
		o.positions[i], changes[sender].index, changes[receiver].index = [2]uint32{sender, receiver}, transfers[i].From, transfers[i].To
	}
	o.changes = changes[:o.indexes.count]
	added, base := changes[loadedCount:o.indexes.count], o.getBase()
	o.unloaded = slices.Grow(o.unloaded[:0], len(added))
	for i := range added {
		o.unloaded = append(o.unloaded, unloadedAccount{added[i].index, uint32(i)})
	}
	for layer := o; layer.flattened == nil && layer.parent != nil; layer = layer.parent {
		o.unloaded = layer.parent.loadChanged(added, o.unloaded)
	}
	for _, target := range o.unloaded {
		added[target.position].account = base.getAccount(target.index)
	}
	for i := range added {
		added[i].runStart, added[i].gapCount = added[i].nextNonce, unknownGapCount
	}
}

type unloadedAccount struct{ index, position uint32 }

// loadChanged gives targets the values of those unloaded accounts that o itself has, and returns the others.
func (o *Overlay) loadChanged(targets []changedAccount, unloaded []unloadedAccount) []unloadedAccount {
	if o.indexes.count == 0 {
		return unloaded
	}
	remaining := unloaded[:0]
	for _, target := range unloaded {
		if o.indexes.mayContain(target.index) {
			if position, found := o.indexes.find(target.index); found {
				targets[target.position].account = o.changes[position].account
				continue
			}
		}
		remaining = append(remaining, target)
	}
	return remaining
}

// ApplyAll executes transfers in order and returns their outcomes.
func (o *Overlay) ApplyAll(transfers []chain.Transfer) []chain.Outcome {
	outcomes := make([]chain.Outcome, len(transfers))
	o.Prefetch(transfers)
	for i := range transfers {
		if o.flattened != nil { // That has moved the accounts.
			outcomes[i] = o.Apply(transfers[i].Payment)
		} else {
			outcomes[i] = o.applyLoaded(&transfers[i].Payment, o.positions[i][0], o.positions[i][1])
		}
	}
	return outcomes
}

// Apply executes one payment.
func (o *Overlay) Apply(payment chain.Payment) chain.Outcome {
	return o.applyLoaded(&payment, o.loadAccount(payment.From), o.loadAccount(payment.To))
}

// applyLoaded executes a payment whose accounts have the positions sender and receiver in o.changes.
func (o *Overlay) applyLoaded(payment *chain.Payment, sender, receiver uint32) (outcome chain.Outcome) {
	state := NonceUnused
	if change := &o.changes[sender]; payment.Nonce == change.nextNonce && payment.Nonce != maxNonce {
		change.nextNonce++
	} else if state = o.useScatteredNonce(change, payment.Nonce); o.flattened != nil {
		sender, receiver = o.loadAccount(payment.From), o.loadAccount(payment.To)
	}
	o.current, o.sender, o.receiver, o.isExecuting = *payment, sender, receiver, true
	switch state {
	case NonceUnused:
		outcome = o.rules.Pay(o, *payment)
	case NonceUsed:
		outcome = chain.NonceUsed
	case NonceExpired:
		outcome = chain.NonceExpired
	case NonceWaiting:
		outcome = chain.NonceWaiting
	}
	o.isExecuting = false
	effects := binary.BigEndian.AppendUint64(append(o.effects, byte(outcome)), o.changes[sender].balance)
	o.effects = binary.BigEndian.AppendUint64(effects, o.changes[receiver].balance)
	return outcome
}

// Seal ends the block, and returns the hash of its effects.
func (o *Overlay) Seal() chain.Hash { return chain.ComputeHash(o.effects) }
