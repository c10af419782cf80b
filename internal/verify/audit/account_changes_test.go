package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestModelChecksAccountChanges(t *testing.T) {
	getKey := func(number byte) client.PublicKey { return chain.NewPublicKey([32]byte{number}) }
	build := func(kind string, from, to uint32, key, senderKey client.PublicKey, reason string) client.BlockTransfer {
		transfer := client.BlockTransfer{Payment: client.Payment{From: from, To: to, Nonce: 9, PublicKey: key}, Kind: kind, SenderKey: senderKey, Status: client.StatusAccepted, Reason: reason}
		if reason != "" {
			transfer.Status = client.StatusRejected
		}
		return transfer
	}
	const open, setKey, opened, keyHeight = client.KindOpenAccount, client.KindSetKey, 2, 5
	var none client.PublicKey
	for _, test := range []struct {
		height   uint64
		transfer client.BlockTransfer
		expected string
	}{
		{2, build("", 0, opened, getKey(1), none, ""), ""},
		{2, build("", 0, opened, none, none, ""), ""},
		{2, build("", 0, opened, getKey(2), none, ""), "not the receiver's opening key"},
		{2, build("", 0, 1, getKey(2), none, ""), "not the receiver's opening key"},
		{2, build(open, 0, opened+1, getKey(1), none, ""), ""},
		{2, build("", 0, opened+1, none, none, ""), "only 3 accounts exist"},
		{2, build(open, 0, opened+1, getKey(3), none, ""), ""},
		{2, build(open, 0, opened, getKey(3), none, ""), "the next account is 3"},
		{2, build(open, 0, opened+2, getKey(3), none, ""), "only 3 accounts exist"},
		{2, build(open, 0, 0, getKey(3), none, client.ReasonAccountLimit), "the rules for account changes"},
		{keyHeight - 1, build("", opened, 0, none, getKey(1), ""), "in force only from height 5"},
		{keyHeight, build("", opened, 0, none, getKey(1), ""), ""},
		{keyHeight - 1, build("", 1, 0, none, none, ""), ""},
		{keyHeight - 1, build("", 1, 0, none, getKey(2), ""), "the key in force is"},
		{keyHeight, build("", 1, 0, none, none, ""), "the key in force is"},
		{2, build(setKey, 1, 1, getKey(3), none, ""), client.ReasonKeyPending},
		{2, build(setKey, 1, 1, getKey(3), none, client.ReasonKeyPending), ""},
		{keyHeight, build(setKey, 1, 1, getKey(2), getKey(2), ""), client.ReasonKeyReused},
		{keyHeight, build(setKey, 1, 1, getKey(3), getKey(2), client.ReasonKeyLimit), "the rules for account changes"},
	} {
		m := newModel([]uint64{10, 10}, &chain.Genesis{AccountCount: 2, Supply: 20, Parameters: chain.Parameters{Depth: keyHeight - 1, OpenedAccounts: 2}})
		for _, change := range []client.BlockTransfer{build(open, 0, opened, getKey(1), none, ""), build(setKey, 1, 1, getKey(2), none, "")} {
			change.Nonce = 0
			require.NoError(t, m.applyTransfer(1, change))
		}
		if err := m.applyTransfer(test.height, test.transfer); test.expected == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expected, "%+v", test)
		}
	}
}
