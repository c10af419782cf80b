package keytable

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func buildKey(number int) chain.PublicKey {
	var key [chain.PublicKeySize]byte
	binary.BigEndian.PutUint64(key[:], uint64(number)+1)
	return chain.NewPublicKey(key)
}

// Account 0 is in the genesis, and account 1 is opened with key 0. Both then get the keys from 1 on.
func TestEveryKeyOfALongHistoryIsFoundWithoutItsOtherRecords(t *testing.T) {
	const lastNumber = 3 * minIndexedReplacements
	genesis := &chain.Genesis{AccountCount: 1, Parameters: chain.DefaultParameters().Upgrade()}
	table, depth, height := New(genesis), genesis.Parameters.Depth, uint64(1)
	requireKey := func(view *View, account uint32, number, newestNumber int) {
		key, expected := buildKey(number), Replaced
		if account == 0 && number == 0 {
			key = chain.PublicKey{}
		}
		switch newestNumber - number {
		case -1:
			number, expected = -1, Unknown
		case 0:
			expected = Early
		case 1:
			expected = Authorized
		}
		foundNumber, authority := view.FindKey(account, key, height)
		require.Equal(t, []any{number, expected}, []any{foundNumber, authority}, "account %d with %d replacements", account, newestNumber)
	}
	view := table.GetCommitted().NewChild()
	view.AddChange(&chain.Payment{To: chain.NewAccount, PublicKey: buildKey(0)}, height)
	table.Commit(&view)
	for newestNumber := 1; newestNumber <= lastNumber; newestNumber++ {
		height, view = height+depth, table.GetCommitted().NewChild()
		for account := range uint32(2) {
			view.AddChange(&chain.Payment{From: account, To: account, Nonce: uint64(newestNumber), PublicKey: buildKey(newestNumber)}, height)
		}
		requireKeys := func(view *View) {
			for number := range newestNumber + 2 {
				requireKey(view, 0, number, newestNumber)
				requireKey(view, 1, number, newestNumber)
			}
		}
		requireKeys(&view)
		table.Commit(&view)
		requireKeys(table.GetCommitted())
		requireKeys(table.Clone().GetCommitted())
	}

	// A search that followed the links would end at these records.
	for _, position := range []int{lastNumber, lastNumber + 1} {
		table.records.Set(position, record{previous: noRecord})
	}
	requireKey(table.GetCommitted(), 0, 1, lastNumber)
	requireKey(table.GetCommitted(), 1, 0, lastNumber)
}
