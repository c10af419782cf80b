package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestTransfersBeyondTheWindowWaitAndDelayNobody(t *testing.T) {
	n := startNetwork(t, 3)
	wallet := n.openWallet()
	// Each odd nonce opens a gap. More transfers wait than one block holds, or than one node takes of one account.
	const waitingCount = 5000
	transfers := make([]client.Transfer, ledger.MaxAccountGaps+waitingCount)
	for index := range transfers {
		transfers[index] = wallet.signTransfer(0, 2, 1, 2*uint64(index)+1)
	}
	for batch := range slices.Chunk(transfers[:ledger.MaxAccountGaps], batchSize) {
		n.submitUntilFinal("n1", batch...)
	}
	var waiting []client.Result
	for batch := range slices.Chunk(transfers[ledger.MaxAccountGaps:], batchSize) {
		entryNode := "n1"
		if len(waiting)+len(batch) == waitingCount {
			entryNode = "n0"
		}
		results, err := n.getClient(entryNode).SubmitBatch(n.ctx, batch, 0)
		require.NoError(t, err)
		waiting = append(waiting, results...)
	}
	for _, result := range waiting {
		require.Equal(t, []string{client.StatusPending, client.ReasonAwaitingNonces}, []string{result.Status, result.Reason})
	}
	require.Equal(t, client.StatusAccepted, n.submitUntilFinal("n1", wallet.signTransfer(1, 2, 1, 7))[0].Status, "another account opens a gap")

	// A waiting transfer goes ahead once its predecessor is used.
	first := n.submitUntilFinal("n2", wallet.signTransfer(0, 2, 1, 2*ledger.MaxAccountGaps))[0]
	require.Equal(t, client.StatusAccepted, first.Status)
	require.Equal(t, client.StatusAccepted, n.waitForResult("n1", waiting[0].ID).Status)
	still, err := n.getClient("n1").GetTransfer(n.ctx, waiting[1].ID)
	require.NoError(t, err)
	require.Equal(t, client.ReasonAwaitingNonces, still.Reason)

	// Closing an old gap lets exactly one of them go ahead. The account's balance counts the payments of 1.
	before, err := n.getClient("n1").GetAccount(n.ctx, 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, n.submitUntilFinal("n2", wallet.signTransfer(0, 2, 1, 0))[0].Status)
	n.waitUntil(func() error {
		account, err := n.getClient("n1").GetAccount(n.ctx, 0)
		if err == nil && account.Balance != before.Balance-2 {
			err = fmt.Errorf("account 0 has paid %d since its gap was closed, expected 2", before.Balance-account.Balance)
		}
		return err
	})
	n.waitForBlocks("n1", 2)
	n.expectBalance("n1", 0, 0, before.Balance-2)
	n.waitForHealth("n1", client.HealthServing)
}
