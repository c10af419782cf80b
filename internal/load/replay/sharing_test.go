package replay

import (
	"context"
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
)

// submitAsOtherClient puts payment into the next block, without a lease.
func (n *fakeNetwork) submitAsOtherClient(payment chain.Payment) {
	n.nodes[0].Submit([]api.Submission{{Transfer: keys.NewSigner(n.seed, n.genesis.Hash).Sign(payment)}})
}

// requireNoGaps checks that each account has used exactly the nonces below its next one.
func (n *fakeNetwork) requireNoGaps() (usedCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var nonceCount uint64
	for account := range uint32(n.accounts.Count()) {
		nonceCount += n.ledger.GetNextNonce(account)
	}
	requireEqual(n.tb, "used nonces", uint64(len(n.uses)), nonceCount)
	return len(n.uses)
}

func touchesAccounts(accounts accountset.Set) func(results.Row) bool {
	return func(row results.Row) bool { return accounts.Contains(row.From) || accounts.Contains(row.To) }
}

func TestSecondOperatorGetsOtherAccountsAndOpensNoGap(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 1000, 1e6)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	ledger := openLedger(t, otherDirectory{network, t.TempDir()})
	blocks, err := ledger.ListAccountBlocks(t.Context(), nil)
	require.NoError(t, err)
	lease, err := ledger.Acquire(t.Context(), "replay", blocks...)
	require.NoError(t, err)

	summary, rows := network.runLoad(t.Context(), referenceShape)
	require.NoError(t, summary.Check())
	requireEqual(t, "rows in the other operator's accounts", countRows(rows, touchesAccounts(lease.Accounts)), 0)
	require.Contains(t, summary.Format(), "only the accounts "+blocks[1].String())

	ctx, cancel := context.WithCancel(t.Context())
	traceOptions := Options{TracePath: writeTrace(t, conflictingTrace), ReportProgress: func(string, ...any) { cancel() }}
	_, err = Run(ctx, network, traceOptions)
	requireErrorContains(t, err, "nothing was sent: `snownet replay` (process")

	require.NoError(t, lease.Release())
	_, rows = network.runLoad(t.Context(), referenceShape)
	requireEqual(t, "rows in the released accounts", countRows(rows, touchesAccounts(lease.Accounts)), len(rows))
	network.requireNoGaps()
}

func TestNextRunSettlesPendingTransfersFirst(t *testing.T) {
	t.Parallel()
	for name, areLost := range map[string]bool{"held by the nodes": false, "lost in a restart": true} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t, 2, 40, 1e6)
			network.setStalled(true)
			options := Options{Rate: 1000, Duration: 100 * time.Millisecond, DoubleSpend: 0.3, DrainTimeout: time.Millisecond}
			first, _ := network.runLoad(t.Context(), options)
			requireEqual(t, "pending", first.Pending, 100)
			network.waitUntil(func() bool {
				if areLost {
					network.pool = nil
				}
				return true
			})
			options.DrainTimeout, options.ReportProgress = 0, func(string, ...any) { network.setStalled(false) }
			second, _ := network.runLoad(t.Context(), options)
			require.NoError(t, second.Check())
			requireEqual(t, "answers that differ from the plan", second.Interfered+second.AlreadyDecided, 0)
			require.Greater(t, network.requireNoGaps(), 100, "the nonces of both runs are used")
		})
	}
}

func TestLoadLeavesClientsAccountsAlone(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 40, 1e6)
	network.clientAccounts = accountset.Set{{First: 0, Last: 2}, {First: 39, Last: 39}}
	network.submitAsOtherClient(chain.Payment{From: 3, Nonce: 1 << 40})
	network.waitUntilUsed(1)
	summary, rows := network.runLoad(t.Context(), referenceShape)
	require.NoError(t, summary.Check())
	requireEqual(t, "rows in the clients' accounts", countRows(rows, touchesAccounts(accountset.Set{{First: 0, Last: 3}, {First: 39, Last: 39}})), 0)
	_, err := Run(t.Context(), network, Options{TracePath: writeTrace(t, conflictingTrace)})
	requireErrorContains(t, err, "account 0 is a client account")
}

func TestAnotherClientsTransfersAreNoViolation(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 1e6)
	options := referenceShape
	options.ReportStart = func(time.Time) {
		network.submitAsOtherClient(chain.Payment{From: 0, To: 0, Nonce: 0})                    // It takes a nonce.
		network.submitAsOtherClient(chain.Payment{From: 1, To: 4, Amount: 1e6, Nonce: 1 << 20}) // It spends a balance, and funds an overdraft.
		network.waitUntilUsed(2)
	}
	summary, rows := network.runLoad(t.Context(), options)
	require.NoError(t, summary.Check())
	require.NotZero(t, countRows(rows, func(row results.Row) bool {
		return row.Kind == results.KindFree && row.Reason == client.ReasonInsufficientFunds
	}))
	require.True(t, strings.Contains(summary.Format(), "another client used the load's accounts"))
}

func TestRejectionThatNoClientExplainsIsAViolation(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 1e6)
	options := referenceShape
	options.ReportStart = func(time.Time) {
		network.submitAsOtherClient(chain.Payment{From: 2, To: 0, Amount: 1, Nonce: 1 << 20})
		network.waitUntil(func() bool { // The ledger loses a balance outside any block.
			network.ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 0, To: 1, Amount: 1e6, Nonce: 1 << 20}}})
			return true
		})
	}
	summary, _ := network.runLoad(t.Context(), options)
	requireErrorContains(t, summary.Check(), "rejected with insufficient_funds")
}

// An agent reports the lease of a killed load until it expires.
func TestTransferOpensAGapOnlyBesideALoadThatRenewsItsLease(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	var isKilled atomic.Bool
	var droppedCount atomic.Int64
	load, err := openLedger(t, interceptedNetwork{network, func(_ context.Context, request json.RawMessage) json.RawMessage {
		if isKilled.Load() {
			droppedCount.Add(1)
			return nil
		}
		return request
	}}).Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	other := openLedger(t, otherDirectory{network, t.TempDir()})
	receipt, err := other.SendNewPayment(t.Context(), chain.Payment{From: 1})
	require.NoError(t, err)
	require.EqualValues(t, 1<<32, receipt.Nonce)

	isKilled.Store(true)
	network.waitUntil(func() bool { return droppedCount.Load() > 0 })
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool { return droppedCount.Load() > 2 })
		isKilled.Store(false)
		assert.NoError(t, load.Release()) // This stands for the expiry.
	})
	receipt, err = other.SendNewPayment(t.Context(), chain.Payment{From: 2})
	require.NoError(t, err)
	require.Zero(t, receipt.Nonce)
}
