package ledgerclient

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
)

func requireNextNonce(t *testing.T, ledger *Client, account uint32, expected uint64) {
	t.Helper()
	actual, err := ledger.ReadAccount(t.Context(), account)
	require.NoError(t, err)
	require.Equal(t, expected, actual.NextNonce)
}

func TestAbandonedLeasesShareOneWaitAndOneSubmission(t *testing.T) {
	t.Parallel()
	const leaseCount = 5
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	accepted, accounts := chain.Payment{To: 1, Amount: 1}, accountset.NewPrefix(1)
	_, err := ledger.SendPayment(t.Context(), accepted)
	require.NoError(t, err)
	for range leaseCount {
		lease := ledger.newLease("transfer", leaseRecord{IsSingle: true, HasFixedNonce: true}, accounts)
		require.NoError(t, errors.Join(lease.announcePayment(t.Context(), accepted), lease.Release()))
	}
	var steps []string
	ledger.ReportProgress = func(format string, _ ...any) { steps = append(steps, strings.Fields(format)[0]) }
	lease, err := ledger.Acquire(t.Context(), "replay", accounts)
	require.NoError(t, err)
	require.NoError(t, lease.Release())
	assert.Equal(t, []string{"waiting", "closing"}, steps)
	assert.Empty(t, ledger.listLeasePaths(leaseExtension))
}

func TestAbandonedTransferThatANodeHoldsIsNotCanceledInAStall(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	receipt, err := ledger.SendPayment(cancelSoon(t), payment)
	require.NoError(t, err)
	require.Equal(t, client.StatusPending, receipt.Status)
	network.Nodes[0].Submit([]api.Submission{{Transfer: chain.Transfer{Payment: payment}}})
	ctx, cancel := context.WithTimeout(t.Context(), quietPeriod+time.Second)
	defer cancel()
	_, err = ledger.SendNewPayment(ctx, payment)
	require.ErrorContains(t, err, "left pending are still undecided")
	require.Equal(t, api.NotPending, network.Nodes[0].DescribePending([]chain.Payment{{From: payment.From, To: payment.From}})[0])

	network.AcceptBlocksEvery(10 * time.Millisecond)
	_, err = ledger.SendNewPayment(t.Context(), payment)
	require.NoError(t, err)
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance+2*payment.Amount)
}

func TestTransferWaitsWhileAnotherCommandSettlesAnEndedLoad(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	require.NoError(t, errors.Join(load.AddPending([]chain.Payment{{From: 1, To: 2, Amount: 8}}), load.Release()))
	settler := ledger.newLease("transfer", leaseRecord{IsSingle: true}, accountset.NewPrefix(1))
	abandoned, err := settler.inspectLeases()
	require.NoError(t, err)
	require.Len(t, abandoned, 1)

	later := chain.Payment{From: 1, To: 2, Amount: 7}
	waiting := ledger.newLease("transfer", leaseRecord{IsSingle: true}, accountset.Set{{First: later.From, Last: later.From}})
	require.ErrorAs(t, errors.Join(waiting.tryAcquire(t.Context(), time.Now()), waiting.Release()), &busyError{})

	require.NoError(t, abandoned[0].lock.Close())
	network.AcceptBlocksEvery(10 * time.Millisecond)
	receipt, err := ledger.SendNewPayment(t.Context(), later)
	require.NoError(t, err)
	assert.EqualValues(t, 1, receipt.Nonce)
}
