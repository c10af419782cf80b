package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestTransfersBeyondTheWindowWaitAndDelayNobody(t *testing.T) {
	n := startNetwork(t, 3)
	wallet := n.openWallet()
	// Each odd nonce opens a gap. More transfers wait than one block holds, and fewer than a node takes of one account.
	const waitingCount = 4800
	transfers := make([]client.Transfer, ledger.MaxAccountGaps+waitingCount)
	for index := range transfers {
		transfers[index] = wallet.signTransfer(0, 2, 1, 2*uint64(index)+1)
	}
	for batch := range slices.Chunk(transfers[:ledger.MaxAccountGaps], batchSize) {
		n.submitUntilFinal("n1", batch...)
	}
	var waiting []client.Result
	for batch := range slices.Chunk(transfers[ledger.MaxAccountGaps:], batchSize) {
		results, err := n.getClient("n1").SubmitBatch(n.ctx, batch, 0)
		require.NoError(t, err)
		waiting = append(waiting, results...)
	}
	for _, result := range waiting {
		require.Equal(t, []string{client.StatusPending, client.ReasonAwaitingNonces}, []string{result.Status, result.Reason})
	}
	require.Equal(t, client.StatusAccepted, n.submitUntilFinal("n1", wallet.signTransfer(1, 2, 1, 7))[0].Status, "another account opens a gap")

	// A waiting transfer goes ahead once its predecessor is used, or once an old gap is filled.
	first := n.submitUntilFinal("n2", wallet.signTransfer(0, 2, 1, 2*ledger.MaxAccountGaps))[0]
	require.Equal(t, client.StatusAccepted, first.Status)
	require.Equal(t, client.StatusAccepted, n.waitForResult("n1", waiting[0].ID).Status)
	still, err := n.getClient("n1").GetTransfer(n.ctx, waiting[1].ID)
	require.NoError(t, err)
	require.Equal(t, client.ReasonAwaitingNonces, still.Reason)
	require.Equal(t, client.StatusAccepted, n.submitUntilFinal("n2", wallet.signTransfer(0, 2, 1, 0))[0].Status)
	require.Equal(t, client.StatusAccepted, n.waitForResult("n1", waiting[1].ID).Status)
	n.waitForHealth("n1", client.HealthServing)
}
