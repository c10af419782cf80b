// Package keytable holds the accounts that transactions have opened, and the keys that they have replaced.
//
// The state is an append-only log of the accepted account changes. A key of the block at height h is in force from
// height h+Depth on. An account has at most one key that is not yet in force, and never gets an earlier key again. The
// genesis keys are not in the table: the zero chain.PublicKey stands for them. journal/opening-accounts.md has the argument.
//
// An account's opening key identifies its owner on every branch and in every epoch, which its index does not.
//
// Blocks execute on a View, which Commit writes to the Table. Only the methods that say so may run during a Commit.
package keytable

import (
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

// These numbers are consensus rules. Every account may replace its key GuaranteedReplacements times, whatever other
// accounts do. Its further replacements, up to MaxAccountReplacements in all, come from a pool of MaxBorrowedReplacements.
const (
	GuaranteedReplacements  = 4
	MaxAccountReplacements  = 1024
	MaxBorrowedReplacements = 1 << 20
)

// record is an accepted account change. It holds no pointer, as memory.Array requires.
type record struct {
	key [chain.PublicKeySize]byte
	// account got key. It differs from sender exactly in an opening.
	sender, account                  uint32
	amount, nonce, reference, height uint64
	// previous is the position of the account's previous record, or noRecord. number counts the account's replacements up to this one.
	previous, number int32
}

const noRecord = -1

func (r *record) isOpening() bool { return r.account != r.sender }

func (r *record) getNonceKey() chain.NonceKey {
	return chain.NonceKey{Account: r.sender, Nonce: r.nonce}
}

func (r *record) getNonceUse() chain.NonceUse {
	payment := chain.Payment{From: r.sender, To: r.sender, Amount: r.amount, Nonce: r.nonce, Reference: r.reference, PublicKey: chain.NewPublicKey(r.key)}
	use := chain.NonceUse{Payment: payment, Height: r.height, Outcome: chain.Accepted}
	if r.isOpening() {
		use.Payment.To, use.OpenedAccount = chain.NewAccount, r.account
	}
	return use
}

// Summary describes a prefix of the log. The chain's state commits to it.
type Summary struct {
	RecordCount, OpenedCount int
	// Hash is the SHA-256 of the previous Hash and the last encoded record. It is zero for an empty log.
	Hash chain.Hash
}

// totals follows from a prefix of the log.
type totals struct {
	Summary
	borrowedCount int
	// lastHeight is that of the last record.
	lastHeight uint64
}

func (t *totals) addRecord(added *record) {
	if added.isOpening() {
		t.OpenedCount++
	} else if added.number > GuaranteedReplacements {
		t.borrowedCount++
	}
	t.RecordCount, t.Hash, t.lastHeight = t.RecordCount+1, added.extendHash(t.Hash), added.height
}

// Table is the committed log, with its indexes. Clients decide its size, so all that grows is in a memory.Array,
// which takes a bounded amount of a validator's memory.
type Table struct {
	genesis *chain.Genesis
	// mutex is held by Commit, and by the methods that may run during one.
	mutex     sync.RWMutex
	records   memory.Array[record]
	committed View
	// openings has the position of each opened account's first record, and replacements that of an account's last replacement plus 1.
	openings, replacements memory.Array[int32]
	byNonce                nonceIndex
	byKey                  keyIndex
}

// New returns the table at genesis.
func New(genesis *chain.Genesis) *Table {
	table := &Table{genesis: genesis}
	table.committed.table = table
	return table
}

// Freeze returns a copy that can only be summarized, encoded and cloned. It copies no record.
func (t *Table) Freeze() *Table {
	return &Table{genesis: t.genesis, records: t.records, committed: View{totals: t.committed.totals}}
}

// Clone returns an independent copy, which is not frozen.
func (t *Table) Clone() *Table {
	clone := New(t.genesis)
	for position := range t.committed.totals.RecordCount {
		clone.storeRecord(t.records.Get(position))
	}
	clone.committed.totals = t.committed.totals
	return clone
}

// Commit writes the changes of view, whose ancestors are committed.
func (t *Table) Commit(view *View) {
	if view.ownsLayer {
		t.appendRecords(view.layer.records, view.totals)
		*view.layer = layer{}
	}
}

func (t *Table) appendRecords(records []record, after totals) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, added := range records {
		t.storeRecord(added)
	}
	t.committed.totals = after
}

// storeRecord appends a record and indexes it. The caller updates the totals.
func (t *Table) storeRecord(added record) {
	position := t.byNonce.count
	t.records.Set(position, added)
	t.indexKey(int32(position), added)
	if t.byNonce.appendHash(hashNonceKey(added.getNonceKey())); added.isOpening() {
		t.openings.Set(int(added.account)-t.genesis.AccountCount, int32(position))
	} else {
		t.replacements.Set(int(added.account), int32(position)+1)
	}
}

// findOpening returns the position of the opening of account, or noRecord.
func (t *Table) findOpening(account uint32) int32 {
	if index := int(account) - t.genesis.AccountCount; index >= 0 && index < t.committed.totals.OpenedCount {
		return t.openings.Get(index)
	}
	return noRecord
}

// findLatest returns the position of the last record of account, or noRecord.
func (t *Table) findLatest(account uint32) int32 {
	if position := t.replacements.Get(int(account)) - 1; position != noRecord {
		return position
	}
	return t.findOpening(account)
}

// GetSummary may run during a Commit.
func (t *Table) GetSummary() Summary {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.committed.totals.Summary
}

// Key is one of the keys that an account has had.
type Key struct {
	// PublicKey is zero for the genesis key.
	PublicKey chain.PublicKey
	// Number counts the account's earlier keys.
	Number int
	// FirstHeight is that of the first block in which the key is in force. It is 0 for the genesis key.
	FirstHeight uint64
}

// AppendKeys appends up to limit keys of account, newest first, or none if it does not exist. It may run during a Commit.
func (t *Table) AppendKeys(keys []Key, account uint32, limit int) []Key {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for position := t.findLatest(account); position != noRecord && limit > 0; limit-- {
		stored := t.records.Get(int(position))
		keys, position = append(keys, Key{chain.NewPublicKey(stored.key), int(stored.number), stored.height + t.genesis.Parameters.Depth}), stored.previous
	}
	if limit > 0 && int(account) < t.genesis.AccountCount {
		keys = append(keys, Key{})
	}
	return keys
}

// GetOpening returns the key and the height of the opening of account, or zeros if no opening has created it. It may run during a Commit.
func (t *Table) GetOpening(account uint32) (key chain.PublicKey, height uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if position := t.findOpening(account); position != noRecord {
		opening := t.records.Get(int(position))
		return chain.NewPublicKey(opening.key), opening.height
	}
	return key, 0
}

// FindNonceUse returns the accepted account change that used key, if one did. It may run during a Commit.
func (t *Table) FindNonceUse(key chain.NonceKey) (use chain.NonceUse, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for position := range t.byNonce.findCandidates(hashNonceKey(key)) {
		if stored := t.records.Get(position); stored.getNonceKey() == key {
			return stored.getNonceUse(), true
		}
	}
	return use, false
}

// Query selects account changes from the log's Position on.
type Query struct {
	Position, Limit                  int
	LastHeight                       uint64
	SkipsOpenings, SkipsReplacements bool
	// PublicKey, unless it is zero, is the key that each change must set.
	PublicKey chain.PublicKey
}

// ListChanges returns the changes of query in the chain's order, and the Position at which to continue. It may run during a Commit.
func (t *Table) ListChanges(query Query) (changes []chain.NonceUse, next int, hasMore bool) {
	t.mutex.RLock()
	records, recordCount := t.records, t.committed.totals.RecordCount
	t.mutex.RUnlock()
	for next = query.Position; next < recordCount; next++ {
		switch stored := records.Get(next); {
		case stored.height > query.LastHeight:
			return changes, next, false
		case stored.isOpening() && query.SkipsOpenings, !stored.isOpening() && query.SkipsReplacements:
		case !query.PublicKey.IsZero() && stored.key != query.PublicKey.Bytes():
		case len(changes) == query.Limit:
			return changes, next, true
		default:
			changes = append(changes, stored.getNonceUse())
		}
	}
	return changes, next, false
}
