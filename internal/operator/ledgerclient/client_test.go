package ledgerclient

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

var payment = chain.Payment{From: 1, To: 2, Amount: 250}

// cancelSoon bounds a call that is expected never to succeed.
func cancelSoon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func requireBalance(t *testing.T, ledger *Client, account uint32, expected uint64) {
	t.Helper()
	actual, err := ledger.ReadAccount(t.Context(), account)
	require.NoError(t, err)
	require.Equal(t, expected, actual.Balance)
}

func TestStaleNodeIsNeitherReadNorAskedForANonce(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	for range 2 * ledger.Genesis.Parameters.Depth {
		network.AcceptBlock()
	}
	network.AcceptBlocksEvery(10 * time.Millisecond)
	_, err := ledger.SendNewPayment(t.Context(), payment)
	require.NoError(t, err)

	stale := apitest.StartForTest(t, 1) // It has the same genesis.
	stale.AcceptBlock()
	network.Network = stale
	_, err = ledger.ReadAccount(cancelSoon(t), payment.To)
	require.Error(t, err)
	_, err = ledger.SendNewPayment(cancelSoon(t), payment)
	require.ErrorContains(t, err, "nothing was sent")
}

func TestHeightThatRelease1RecordedHolds(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlock()
	record := fmt.Sprintf(`{"version": 1, "genesis_hash": %q, "pending_since": "2027-01-01T00:00:00Z", "answered_height": 2}`, ledger.Genesis.Hash)
	require.NoError(t, statefile.Write(vfs.OS{}, ledger.getLeasePath("0.json"), []byte(record)))
	_, err := ledger.OpenReader(cancelSoon(t))
	require.Error(t, err)
	network.AcceptBlock()
	requireBalance(t, ledger, 1, apitest.OpeningBalance)
}

func TestNewPaymentIsNotMistakenForAnotherClients(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]uint64{"equal payment": payment.Amount, "different payment": 7} {
		t.Run(name, func(t *testing.T) {
			network, ledger := startNetwork(t)
			node := network.Nodes[0]
			_, err := client.New(node.URL).Submit(t.Context(), network.Sign(1, 2, amount, 0), 0)
			require.NoError(t, err)
			go func() { // Blocks begin once the nonce is chosen.
				for len(ledger.listLeasePaths(pendingExtension)) == 0 && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				network.AcceptBlocksEvery(10 * time.Millisecond)
			}()
			receipt, err := ledger.SendNewPayment(t.Context(), payment)
			require.NoError(t, err)
			require.Equal(t, "accepted 1", fmt.Sprint(receipt.Status, " ", receipt.Nonce))
			requireBalance(t, ledger, 2, apitest.OpeningBalance+amount+payment.Amount)
		})
	}
}

// The two clients reach different nodes, so neither node sees a repeat.
func TestEqualPaymentAtAnotherNodeIsNotTakenForOwn(t *testing.T) {
	t.Parallel()
	network := &testNetwork{Network: apitest.StartForTest(t, 2), directory: t.TempDir()}
	ledger, err := New(network)
	require.NoError(t, err)
	first, second := network.Nodes[0], network.Nodes[1]
	rival := network.Sign(payment.From, payment.To, payment.Amount, 0)
	_, err = client.New(first.URL).Submit(t.Context(), rival, 0)
	require.NoError(t, err)
	first.SetHealth(client.HealthCatchingUp)
	go func() {
		for second.Server.GetCounters()["api_submitted_transfers"] == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		first.SetHealth(client.HealthServing)
		network.AcceptBlocksEvery(10 * time.Millisecond)
	}()
	receipt, err := ledger.SendNewPayment(t.Context(), payment)
	require.NoError(t, err)
	require.Equal(t, "accepted 1", fmt.Sprint(receipt.Status, " ", receipt.Nonce))
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance+2*payment.Amount)
}

func TestKilledHoldersLostNonceIsClosedBeforeTheNext(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	killed, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(5))
	require.NoError(t, err)
	require.NoError(t, killed.AddPending([]chain.Payment{payment}))
	_, err = killed.pendingFile.WriteString("torn")
	require.NoError(t, err)
	require.NoError(t, killed.lock.Close())

	receipt, err := ledger.SendNewPayment(t.Context(), payment)
	require.NoError(t, err)
	require.EqualValues(t, 1, receipt.Nonce)
	requireBalance(t, ledger, 2, apitest.OpeningBalance+payment.Amount)
	entries, err := os.ReadDir(ledger.getLeaseDirectory())
	require.NoError(t, err)
	require.Len(t, entries, 1, "only the height stays")
}

func TestTransfersDuringALoadOpenOneGap(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	lease, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(5))
	require.NoError(t, err)
	for index := range uint64(2) {
		receipt, err := ledger.SendNewPayment(t.Context(), payment)
		require.NoError(t, err)
		require.Equal(t, nonceRangeSize+index, receipt.Nonce)
	}
	require.NoError(t, lease.Release())
}

func TestSpareLeasesAvoidTheFirstLoadAndEachOther(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.clientAccounts = accountset.Set{{First: 98, Last: 99}}
	blocks, err := ledger.ListAccountBlocks(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "[0-85 86-88 89-91 92-94 95-97]", fmt.Sprint(blocks))
	for _, expected := range []string{"96-97", "93-94"} {
		lease, err := ledger.AcquireSpare(t.Context(), blocks, 2, "check")
		require.NoError(t, err)
		require.Equal(t, expected, lease.Accounts.String())
		t.Cleanup(func() { require.NoError(t, lease.Release()) })
	}
}
