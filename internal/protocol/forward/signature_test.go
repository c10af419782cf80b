package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

func newEqualTransfers() []chain.Transfer {
	transfers := []chain.Transfer{*newTransfer(1, 0), *newTransfer(1, 0)}
	transfers[1].Signature[0] = 1
	return transfers
}

func TestEntryValidatorKeepsTheFirstSignature(t *testing.T) {
	v, transfers := parttest.New(t, 9), newEqualTransfers()
	forwarder := newForwarder(v)
	require.NoError(t, forwarder.Submit(&transfers[0], 0))
	require.NoError(t, forwarder.Submit(&transfers[1], 0))
	_, batches := runForwarder(v, forwarder, 50*time.Millisecond)
	require.Equal(t, transfers[:1], batches[0].Transfers)
}

func TestPoolKeepsTheFirstSignature(t *testing.T) {
	v, transfers := parttest.New(t, 9), newEqualTransfers()
	forwarder := newForwarder(v)
	forwarder.ReceiveTransfers(1, &message.Transfers{Transfers: transfers, Ages: make([]time.Duration, 2)})
	forwarder.SelectTransfers(v.Chain.GetRoot(), mempool.MaxPending, chain.DefaultBlockTransfers)
	forwarder.ConfirmTransfers(nil)
	selection, _ := forwarder.SelectTransfers(v.Chain.GetRoot(), mempool.MaxPending, chain.DefaultBlockTransfers)
	require.Equal(t, transfers[:1], selection.Loose)
}
