package keytable

import "rowena.example/snownet/internal/chain"

// View is the table after one block, which may have uncommitted ancestors. It stays valid while the only views
// committed to its Table are its own and its ancestors'.
type View struct {
	table  *Table
	totals totals
	// layer has the records of the newest block that has any, and ownsLayer says that this is the view's own block.
	layer     *layer
	ownsLayer bool
}

// layer holds the records of one block. Commit empties it.
type layer struct {
	parent        *layer
	firstPosition int32
	records       []record
	latest        map[uint32]int32
}

// GetCommitted returns the committed state, which each Commit changes. Blocks execute on a NewChild of it.
func (t *Table) GetCommitted() *View { return &t.committed }

// NewChild returns the view on which a child block is executed.
func (v *View) NewChild() View {
	if v.totals.RecordCount == v.table.committed.totals.RecordCount {
		return v.table.committed
	}
	return View{table: v.table, totals: v.totals, layer: v.layer}
}

// GetSummary returns the summary of the log up to the view's block.
func (v *View) GetSummary() Summary { return v.totals.Summary }

// CountAccounts returns the number of accounts, which is also the index of the next one.
func (v *View) CountAccounts() int { return v.table.genesis.AccountCount + v.totals.OpenedCount }

// GetLastKeyHeight returns the first height at which every key is in force or replaced.
func (v *View) GetLastKeyHeight() uint64 {
	if v.totals.RecordCount == 0 {
		return 0
	}
	return v.totals.lastHeight + v.table.genesis.Parameters.Depth
}

func (v *View) findLatest(account uint32) int32 {
	for current := v.layer; current != nil; current = current.parent {
		if position, isFound := current.latest[account]; isFound {
			return position
		}
	}
	return v.table.findLatest(account)
}

// CountKeys returns the number of keys that account has had, a pending one included. It is 0 if the account does not exist.
func (v *View) CountKeys(account uint32) int {
	if position := v.findLatest(account); position != noRecord {
		return int(v.getRecord(position).number) + 1
	} else if int(account) < v.table.genesis.AccountCount {
		return 1
	}
	return 0
}

func (v *View) getRecord(position int32) record {
	for current := v.layer; current != nil; current = current.parent {
		if position >= current.firstPosition && len(current.records) > 0 {
			return current.records[position-current.firstPosition]
		}
	}
	return v.table.records.Get(int(position))
}

// Authority says whether a block may hold a transfer, as far as its accounts and its key are concerned.
type Authority uint8

const (
	// Authorized means that the sender's key is in force, and that an earlier block has opened the receiver.
	Authorized Authority = iota
	// Early means that a later block will be able to hold the transfer.
	Early
	// Replaced means that neither this block nor any descendant can hold the transfer.
	Replaced
	// Unknown means that the view lacks one of the accounts or the sender's key, or that the transfer has another key than the receiver's opening key.
	Unknown
)

// CheckTransfer decides for the block at height, which is the view's own block or a child of it.
func (v *View) CheckTransfer(transfer *chain.Transfer, height uint64) Authority {
	if committed := &v.table.committed.totals; committed.RecordCount == committed.OpenedCount && v.layer == nil && transfer.SenderKey.IsZero() && transfer.PublicKey.IsZero() &&
		int(max(transfer.From, transfer.To)) < v.table.genesis.AccountCount {
		return Authorized
	}
	_, authority := v.FindKey(transfer.From, transfer.SenderKey, height)
	switch {
	case authority == Unknown || transfer.IsOpening() || transfer.To == transfer.From:
		return authority
	case int(transfer.To) < v.table.genesis.AccountCount && transfer.PublicKey.IsZero():
		return authority
	case int(transfer.To) < v.table.genesis.AccountCount || int(transfer.To) >= v.CountAccounts():
		return Unknown
	}
	if opening := v.findOpening(transfer.To); !transfer.PublicKey.IsZero() && opening.key != transfer.PublicKey.Bytes() {
		return Unknown
	} else if authority == Authorized && opening.height >= height {
		return Early
	}
	return authority
}

// findOpening returns the first record of an opened account of the view.
func (v *View) findOpening(account uint32) record {
	if position := v.table.findOpening(account); position != noRecord {
		return v.table.records.Get(int(position))
	}
	stored := v.getRecord(v.findLatest(account))
	for !stored.isOpening() {
		stored = v.getRecord(stored.previous)
	}
	return stored
}

// FindKey returns the Key.Number of key among those of account, or -1, and whether it is in force at height.
func (v *View) FindKey(account uint32, key chain.PublicKey, height uint64) (number int, authority Authority) {
	for position := v.findLatest(account); position != noRecord; {
		stored := v.getRecord(position)
		isIndexed := stored.number >= minIndexedReplacements && int(position) < v.table.committed.totals.RecordCount
		position = stored.previous
		hasBegun := stored.height+v.table.genesis.Parameters.Depth <= height
		if isMatch := !key.IsZero() && stored.key == key.Bytes(); isMatch && !hasBegun {
			return int(stored.number), Early
		} else if isMatch {
			return int(stored.number), authority
		} else if hasBegun {
			authority = Replaced
		}
		if hasBegun && isIndexed { // Every earlier key is replaced.
			position = v.table.findIndexedKey(account, key)
		}
	}
	if key.IsZero() && int(account) < v.table.genesis.AccountCount {
		return 0, authority
	}
	return -1, Unknown
}

// CheckChange returns chain.Accepted, or the outcome that rejects an account change of the view's block at height.
func (v *View) CheckChange(change *chain.Payment, height uint64) chain.Outcome {
	if change.IsOpening() {
		if v.totals.OpenedCount >= v.table.genesis.Parameters.OpenedAccounts {
			return chain.AccountLimit
		}
		return chain.Accepted
	}
	position := v.findLatest(change.From)
	if position == noRecord {
		return chain.Accepted
	}
	latest := v.getRecord(position)
	switch number, _ := v.FindKey(change.From, change.PublicKey, height); {
	case number >= 0:
		return chain.KeyReused
	case latest.height+v.table.genesis.Parameters.Depth > height:
		return chain.KeyPending
	case latest.number >= MaxAccountReplacements, latest.number >= GuaranteedReplacements && v.totals.borrowedCount >= MaxBorrowedReplacements:
		return chain.KeyLimit
	}
	return chain.Accepted
}

// AddChange records an accepted account change of the view's block at height.
func (v *View) AddChange(change *chain.Payment, height uint64) {
	if !v.ownsLayer {
		v.layer, v.ownsLayer = &layer{parent: v.layer, firstPosition: int32(v.totals.RecordCount), latest: map[uint32]int32{}}, true
	}
	added := record{
		key: change.PublicKey.Bytes(), sender: change.From, account: uint32(v.CountAccounts()),
		amount: change.Amount, nonce: change.Nonce, reference: change.Reference, height: height,
	}
	if !change.IsOpening() {
		added.account = change.From
	}
	v.linkRecord(&added)
	v.layer.records, v.layer.latest[added.account] = append(v.layer.records, added), int32(v.totals.RecordCount-1)
}

// linkRecord sets the derived fields of the next record, and counts it.
func (v *View) linkRecord(added *record) {
	added.previous = v.findLatest(added.account)
	if added.previous != noRecord {
		added.number = v.getRecord(added.previous).number + 1
	} else if !added.isOpening() {
		added.number = 1
	}
	v.totals.addRecord(added)
}
