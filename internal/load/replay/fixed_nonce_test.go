package replay

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// interceptedNetwork passes each request for an agent through intercept first.
type interceptedNetwork struct {
	*fakeNetwork
	intercept func(context.Context, json.RawMessage) json.RawMessage
}

type interceptedAgent struct {
	*fakeAgent
	intercept func(context.Context, json.RawMessage) json.RawMessage
}

func (n interceptedNetwork) ConnectHost(address string) (host.Host, error) {
	return interceptedAgent{n.agents[address], n.intercept}, nil
}

func (a interceptedAgent) RunTask(ctx context.Context, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	return a.fakeAgent.RunTask(ctx, task, a.intercept(ctx, request))
}

// startPendingPayment returns once the stalled network holds payment. Its result interrupts the command.
func (n *fakeNetwork) startPendingPayment(ledger *ledgerclient.Client, payment chain.Payment) (interrupt func()) {
	ctx, cancel := context.WithCancel(n.tb.Context())
	var command sync.WaitGroup
	command.Go(func() {
		_, err := ledger.SendPayment(ctx, payment)
		assert.NoError(n.tb, err)
	})
	n.tb.Cleanup(command.Wait)
	n.waitUntil(func() bool { return len(n.pool) > 0 && n.pool[len(n.pool)-1].Payment == payment })
	return func() { cancel(); command.Wait() }
}

func TestRunningTransferBelowTheNextNonceBlocksNoLoad(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	ledger := openLedger(t, network)
	_, err := ledger.SendPayment(t.Context(), chain.Payment{From: 1, To: 2, Nonce: 1})
	require.NoError(t, err)
	network.setStalled(true)
	network.startPendingPayment(ledger, chain.Payment{From: 1, To: 2})
	lease, err := openLedger(t, network).Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	require.NoError(t, lease.Release())
}

func TestTransferWithItsOwnNonceDoesNotWaitForASilentAgent(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	var lastErr error
	receipt, err := openLedger(t, interceptedNetwork{network, func(ctx context.Context, _ json.RawMessage) json.RawMessage {
		<-ctx.Done()
		lastErr = ctx.Err()
		return nil
	}}).SendPayment(t.Context(), chain.Payment{From: 1, To: 2})
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, receipt.Status)
	require.ErrorIs(t, lastErr, context.Canceled)
}

func TestOtherDirectoryWaitsForTheSecondTransferWithItsOwnNonce(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	network.setStalled(true)
	isHeld := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		lease, err := openLedger(t, otherDirectory{network, t.TempDir()}).Acquire(ctx, "replay", accountset.NewPrefix(3))
		return err != nil || lease.Release() != nil
	}
	interruptFirst := network.startPendingPayment(openLedger(t, network), chain.Payment{From: 1, To: 2})
	require.Eventually(t, isHeld, time.Minute, time.Millisecond)
	var hasAnnounced atomic.Bool
	agent := network.agents["agent"]
	// The agent gets only the first request, as in the interval before a renewal.
	network.startPendingPayment(openLedger(t, interceptedNetwork{network, func(ctx context.Context, request json.RawMessage) json.RawMessage {
		if !hasAnnounced.Load() {
			_, err := agent.RunTask(ctx, agent.leaseTask, request)
			hasAnnounced.Store(err == nil)
		}
		return nil
	}}), chain.Payment{From: 1, To: 2, Nonce: 1})
	network.waitUntil(hasAnnounced.Load)
	interruptFirst()
	require.True(t, isHeld(), "a load leased account 1 while its nonce 1 is pending")
}

func TestAbandonedPaymentDoesNotOvertakeItsCancellation(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.setStalled(true)
	ledger := openLedger(t, network)
	load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	require.NoError(t, errors.Join(load.AddPending([]chain.Payment{{From: 1, To: 2, Amount: 50}}), load.Release()))
	for index := range uint64(10) {
		network.startPendingPayment(ledger, chain.Payment{From: 1, To: 2, Amount: index + 1})()
	}
	cancellation := chain.Payment{From: 1, To: 1}
	interruptCancellation := network.startPendingPayment(ledger, cancellation)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = ledger.Acquire(ctx, "replay", accountset.NewPrefix(2))
	assert.ErrorContains(t, err, "`snownet transfer`") //nolint:testifylint // The next assertion is independent.

	interruptCancellation()
	// Closing the nonce of this correction raises the next nonce above that of the cancellation.
	network.startPendingPayment(ledger, chain.Payment{From: 1, To: 2, Amount: 5, Nonce: 1})()
	network.nodes[0].stop()
	network.waitUntil(func() bool { network.pool = nil; return network.nodes[0].hasExited.Load() })
	network.addNode()
	// This command is interrupted after its first closing transfer.
	network.setStalled(false)
	interruptedCtx, interrupt := context.WithCancel(t.Context())
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool { return len(network.pool)+len(network.uses) > 0 })
		interrupt()
	})
	if lease, err := openLedger(t, network).Acquire(interruptedCtx, "replay", accountset.NewPrefix(2)); err == nil {
		require.NoError(t, lease.Release())
	}
	network.waitUntil(func() bool { return len(network.uses) > 0 })
	lease, err := openLedger(t, network).Acquire(t.Context(), "replay", accountset.NewPrefix(2))
	require.NoError(t, err)
	require.NoError(t, lease.Release())
	use, err := network.nodes[1].FindNonceUse(t.Context(), cancellation.NonceKey())
	require.NoError(t, err)
	require.Equal(t, cancellation, use.Payment)
	require.Zero(t, network.sumPaidAmounts())
}

// Nonce 0 is lost in a stall, nonce 1 is accepted, and a cancellation of nonce 0 is lost in a second stall.
func TestCanceledPaymentInAGapIsNotResent(t *testing.T) {
	t.Parallel()
	findResend := func(hasFixedNonce bool) error {
		network, payment := startFakeNetwork(t, 1, 8, 100), chain.Payment{From: 1, To: 2, Amount: 50}
		ledger := openLedger(t, network)
		sendLostPayment := func(lost chain.Payment) {
			network.setStalled(true)
			network.startPendingPayment(openLedger(t, network), lost)()
			node := network.nodes[len(network.nodes)-1]
			node.stop()
			network.waitUntil(func() bool { network.pool = nil; return node.hasExited.Load() })
			network.addNode()
			network.setStalled(false)
		}
		if hasFixedNonce {
			sendLostPayment(payment)
		} else {
			load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
			require.NoError(t, err)
			require.NoError(t, errors.Join(load.AddPending([]chain.Payment{payment}), load.Release()))
		}
		_, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{From: 1, To: 2, Amount: 5, Nonce: 1})
		require.NoError(t, err)
		sendLostPayment(chain.Payment{From: 1, To: 1})
		lease, err := openLedger(t, network).Acquire(t.Context(), "replay", accountset.NewPrefix(3))
		require.NoError(t, err)
		require.NoError(t, lease.Release())
		receipt, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{From: 1, To: 1})
		require.NoError(t, err)
		if receipt.Status != client.StatusAccepted {
			return errors.New("the canceled payment was resent, and has used nonce 0")
		}
		return nil
	}
	require.NoError(t, findResend(true))
	require.NoError(t, findResend(false))
}
