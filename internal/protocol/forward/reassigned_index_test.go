package forward_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/parttest"
)

// A node that missed a recovery replaces its engine by one on the new chain, where the receiver's index may have another owner.
func TestPendingTransferPassesOnlyToAChainWithTheSameReceiver(t *testing.T) {
	startWithOpening := func(key byte) (*forward.Forwarder, uint32) {
		v := parttest.New(t, 9)
		forwarder := newForwarder(v)
		acceptBlock(t, v, forwarder, chain.Transfer{Payment: chain.Payment{From: 2, To: chain.NewAccount, PublicKey: chain.NewPublicKey([32]byte{key})}})
		return forwarder, uint32(v.Chain.GetState().GetKeys(nil).CountAccounts() - 1)
	}
	original, receiver := startWithOpening(1)
	transfer := newTransfer(1, 0)
	transfer.To = receiver
	require.NoError(t, original.Submit(transfer, 0))
	for key, isPending := range map[byte]bool{1: true, 2: false} {
		replacement, _ := startWithOpening(key)
		replacement.AdoptPending(&original.ListPending(0)[0])
		require.Equal(t, isPending, replacement.IsPending(transfer.Payment), "with the opening key %d", key)
	}
}
