package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// sendAfterRivals runs SendNewPayment for sent. rivals enter the first block before it, after beforeBlock.
func sendAfterRivals(t *testing.T, network *testNetwork, ledger *Client, sent chain.Payment, beforeBlock func(), rivals ...chain.Payment) (receipt *Receipt, err error) {
	node, done := network.Nodes[0], make(chan struct{})
	for _, rival := range rivals {
		node.Submit([]api.Submission{{Transfer: chain.Transfer{Payment: rival}}})
	}
	go func() {
		defer close(done)
		receipt, err = ledger.SendNewPayment(t.Context(), sent)
	}()
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the transfer is sent", func() bool { return node.Server.GetCounters()["api_submitted_transfers"] > 0 })
	beforeBlock()
	network.AcceptBlocksEvery(10 * time.Millisecond)
	<-done
	return receipt, err
}

func TestFailedWriteDoesNotHideAnotherClientsPayment(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	receipt, err := sendAfterRivals(t, network, ledger, payment, func() {
		require.NoError(t, os.Mkdir(ledger.listLeasePaths(pendingExtension)[0]+".new", 0o700))
	}, payment)
	require.Nil(t, receipt)
	require.ErrorContains(t, err, "nothing was paid")
}

func TestAnotherClientsRejectionIsNotTakenForOwn(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	large := chain.Payment{From: 1, To: 2, Amount: apitest.OpeningBalance + 1}
	receipt, err := sendAfterRivals(t, network, ledger, large, func() {}, large, chain.Payment{From: 3, To: 1, Amount: 1})
	require.NoError(t, err)
	require.Equal(t, "accepted 1", fmt.Sprint(receipt.Status, " ", receipt.Nonce))
}

func TestEqualPaymentThatIsPendingAtASlowNodeDoesNotMerge(t *testing.T) {
	t.Parallel()
	network := &testNetwork{Network: apitest.StartForTest(t, 2), directory: t.TempDir()}
	slowNode := network.Nodes[1]
	slowNode.SetCutOff(true)
	slowNode.Submit([]api.Submission{{Transfer: chain.Transfer{Payment: payment}}})
	ledger, err := New(network)
	require.NoError(t, err)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	receipt, err := ledger.SendNewPayment(t.Context(), payment)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, receipt.Status)
	other, err := client.New(network.Nodes[0].URL).Submit(t.Context(), network.Sign(payment.From, payment.To, payment.Amount, payment.Nonce), 0)
	require.NoError(t, err)
	require.Equal(t, client.ReasonNonceConflict, other.Reason, "the other client must learn that its payment was not made")
	require.Equal(t, receipt.ID, other.WinnerID)
}

func TestLoadWaitsForAnEarlierTransferOnly(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	acquireSingle := func(account uint32) *Lease {
		lease, err := ledger.acquireLease(t.Context(), "transfer", leaseRecord{IsSingle: true}, nil, []accountset.Set{{{First: account, Last: account}}})
		require.NoError(t, err)
		return lease
	}
	earlier := acquireSingle(payment.From)
	require.NoError(t, earlier.AddPending([]chain.Payment{payment}))
	_, err := ledger.Acquire(cancelSoon(t), "replay", accountset.NewPrefix(5))
	require.ErrorContains(t, err, "`snownet transfer`")

	var load *Lease
	acquired := make(chan error)
	go func() {
		var err error
		load, err = ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(5))
		acquired <- err
	}()
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the load has registered", func() bool { return len(ledger.listLeasePaths(leaseExtension)) == 2 })
	later := acquireSingle(3)
	require.True(t, later.IsShared)
	require.NoError(t, earlier.Release()) // It ends without an answer, so the load must close its nonce.
	require.NoError(t, <-acquired)
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance)
	requireNextNonce(t, ledger, payment.From, 1)
	require.NoError(t, later.Release())
	require.NoError(t, load.Release())
}

func TestTransferWaitsForACheck(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	lease, err := ledger.AcquireSpare(t.Context(), []accountset.Set{accountset.NewPrefix(100)}, 2, "check")
	require.NoError(t, err)
	fromChecked := chain.Payment{From: lease.Accounts[0].First, To: payment.To, Amount: 1}
	_, err = ledger.SendNewPayment(cancelSoon(t), fromChecked)
	require.ErrorContains(t, err, "nothing was sent: `snownet check`")
	require.NoError(t, lease.Release())
	_, err = ledger.SendNewPayment(t.Context(), fromChecked)
	require.NoError(t, err)
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance+1)
}

func TestTransferWaitsBeyondTheLeaseTimeoutOfLoads(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	lease, err := ledger.AcquireSpare(t.Context(), []accountset.Set{accountset.NewPrefix(100)}, 2, "check")
	require.NoError(t, err)
	ledger.leaseTimeoutOverride = time.Nanosecond
	ctx := cancelSoon(t)
	_, err = ledger.SendNewPayment(ctx, chain.Payment{From: lease.Accounts[0].First, To: payment.To, Amount: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, lease.Release())
}

func TestRepeatWithoutItsReferenceIsARetry(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	first, firstErr := ledger.SendNewPayment(t.Context(), payment)
	repeated, repeatedErr := ledger.RepeatPayment(t.Context(), payment)
	exact, exactErr := ledger.SendPayment(t.Context(), payment)
	different, differentErr := ledger.RepeatPayment(t.Context(), chain.Payment{From: payment.From, To: payment.To, Amount: 1})
	require.NoError(t, errors.Join(firstErr, repeatedErr, exactErr, differentErr))
	require.Equal(t, []string{first.ID, client.StatusAccepted}, []string{repeated.ID, repeated.Status})
	require.Equal(t, []string{first.ID, first.ID}, []string{exact.WinnerID, different.WinnerID})
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance+payment.Amount)
}
