package replay

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestTraceFailsIfAnotherClientTakesItsNonce(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.setStalled(true)
	go func() {
		network.waitUntil(func() bool { return len(network.pool) > 0 })
		network.mutex.Lock()
		defer network.mutex.Unlock()
		rival := network.pool[0]
		rival.To++
		outcomes, _ := network.ledger.Apply([]chain.Transfer{rival})
		network.uses[rival.NonceKey()] = chain.NonceUse{Payment: rival.Payment, Height: network.height + 1, Outcome: outcomes[0]}
		network.isStalled = false
	}()
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "time_ms,from,to,amount\n0,1,2,10\n"), Ordered: true})
	require.ErrorContains(t, summary.Check(), "1 payments of the trace were not made")
}

func TestLoadWaitsForAnotherOperatorsTransfer(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	network.setStalled(true)
	other, sent := openLedger(t, otherDirectory{network, t.TempDir()}), make(chan error)
	go func() {
		_, err := other.SendNewPayment(t.Context(), chain.Payment{From: 1, To: 3, Amount: 1})
		sent <- err
	}()
	network.waitUntil(func() bool { return len(network.pool) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := openLedger(t, network).Acquire(ctx, "replay", accountset.NewPrefix(3))
	network.setStalled(false)
	require.NoError(t, <-sent)
	require.ErrorContains(t, err, "`snownet transfer`")
}

func TestConflictGroupLosesItsNonceOnlyToAnotherClient(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ winningReceiver, amount, expectedCount uint32 }{{2, 10, 0}, {3, 10, 0}, {4, 10, 1}, {2, 1000, 0}, {4, 1000, 1}} {
		winningReceiver, expectedCount := testCase.winningReceiver, uint64(testCase.expectedCount)
		network := startFakeNetwork(t, 1, 8, 100)
		network.setStalled(true)
		go func() {
			network.waitUntil(func() bool { return len(network.pool) > 1 })
			network.mutex.Lock()
			defer network.mutex.Unlock()
			winner := network.pool[0]
			winner.To = winningReceiver
			outcomes, _ := network.ledger.Apply([]chain.Transfer{winner})
			network.uses[winner.NonceKey()] = chain.NonceUse{Payment: winner.Payment, Height: network.height + 1, Outcome: outcomes[0]}
			network.isStalled = false
		}()
		summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, fmt.Sprintf("time_ms,from,to,amount,nonce\n0,1,2,%d,0\n0,1,3,%[1]d,0\n", testCase.amount))})
		require.Equal(t, expectedCount, summary.LostNonces, "the winner pays account %d", winningReceiver)
		require.Equal(t, expectedCount > 0, summary.Check() != nil)
	}
}

func TestLoadWaitsForATransferWithItsOwnNonce(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	network.setStalled(true)
	transferCtx, cancelTransfers := context.WithCancel(t.Context())
	defer cancelTransfers()
	sent := make(chan error, 2)
	for amount := range uint64(cap(sent)) { // The second transfer is a rival of the first, and must not wait for it.
		ledger := openLedger(t, network)
		go func() {
			_, err := ledger.SendPayment(transferCtx, chain.Payment{From: 1, To: 2, Amount: amount})
			sent <- err
		}()
		network.waitUntil(func() bool { return len(network.pool) > int(amount) })
	}
	for _, ledger := range []*ledgerclient.Client{openLedger(t, network), openLedger(t, otherDirectory{network, t.TempDir()})} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := ledger.Acquire(ctx, "replay", accountset.NewPrefix(3))
		cancel()
		require.ErrorContains(t, err, "`snownet transfer`")
	}
	cancelTransfers()
	for range cap(sent) {
		require.NoError(t, <-sent)
	}
	pending, err := filepath.Glob(filepath.Join(network.directory, spec.LeaseDirectoryName, "*.pending"))
	require.NoError(t, err)
	require.Len(t, pending, cap(sent))
}

func TestUnansweredTransferBelowTheNextNonceBlocksNoLoad(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	ledger := openLedger(t, network)
	_, err := ledger.SendPayment(t.Context(), chain.Payment{From: 1, To: 2, Nonce: 1})
	require.NoError(t, err)
	network.setStalled(true)
	ctx, cancel := context.WithCancel(t.Context())
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool { return len(network.pool) > 0 })
		cancel()
	})
	receipt, err := ledger.SendPayment(ctx, chain.Payment{From: 1, To: 2})
	require.NoError(t, err)
	require.EqualValues(t, "pending", receipt.Status)
	lease, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	require.NoError(t, lease.Release())
}
