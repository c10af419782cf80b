package ledgerclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
)

// Beside a load, the repetition cannot close the nonce of the first opening, so both reach a block.
func TestOpeningThatIsRepeatedDuringALoadOpensOneAccount(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	opening := chain.Payment(client.NewOpening(1, client.GetPublicKey(network.GetKey(50)), 7, 0))
	load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	defer func() { require.NoError(t, load.Release()) }()
	network.Nodes[0].SetCutOff(true)
	first, err := ledger.SendNewPayment(cancelSoon(t), opening)
	require.NoError(t, err)
	require.Equal(t, client.StatusPending, first.Status)

	var repetition errgroup.Group
	var repeated *Receipt
	repetition.Go(func() (err error) {
		repeated, err = ledger.SendNewPayment(t.Context(), opening)
		return err
	})
	require.Eventually(t, func() bool { return network.Nodes[0].GetStatus().PendingTransfers == 2 }, 20*time.Second, 10*time.Millisecond)
	network.Nodes[0].SetCutOff(false)
	require.NoError(t, repetition.Wait())
	requireBalance(t, ledger, opening.From, apitest.OpeningBalance-opening.Amount)
	require.Equal(t, []any{client.StatusAccepted, first.ID, network.Genesis.AccountCount}, []any{repeated.Status, repeated.ID, int(repeated.Account)})
}
