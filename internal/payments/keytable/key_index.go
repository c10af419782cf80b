package keytable

import (
	"hash/maphash"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

// minIndexedReplacements bounds the records that the search for a key reads, each of which may need a read of a file.
const minIndexedReplacements = 8

// keyIndex has every record of each account with minIndexedReplacements or more.
type keyIndex struct {
	byHash nonceIndex
	// positions has the record of each entry of byHash.
	positions memory.Array[int32]
}

func hashAccountKey(account uint32, key [chain.PublicKeySize]byte) uint32 {
	type accountKey struct {
		account uint32
		key     [chain.PublicKeySize]byte
	}
	return uint32(maphash.Comparable(nonceHashSeed, accountKey{account, key}))
}

// indexKey indexes the newest record if that is due, and with an account's first such record all its earlier ones.
func (t *Table) indexKey(position int32, added record) {
	if added.number < minIndexedReplacements {
		return
	}
	for stored := added; ; stored = t.records.Get(int(position)) {
		t.byKey.positions.Set(t.byKey.byHash.count, position)
		t.byKey.byHash.appendHash(hashAccountKey(stored.account, stored.key))
		if position = stored.previous; position == noRecord || added.number > minIndexedReplacements {
			return
		}
	}
}

// findIndexedKey returns the position of the record that gave key to an indexed account, or noRecord.
func (t *Table) findIndexedKey(account uint32, key chain.PublicKey) int32 {
	if key.IsZero() {
		return noRecord
	}
	for entry := range t.byKey.byHash.findCandidates(hashAccountKey(account, key.Bytes())) {
		position := t.byKey.positions.Get(entry)
		if stored := t.records.Get(int(position)); stored.account == account && stored.key == key.Bytes() {
			return position
		}
	}
	return noRecord
}
