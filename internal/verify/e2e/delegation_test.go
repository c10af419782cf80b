package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestWaitingTransferOutlivesTheDrainOfItsNode(t *testing.T) {
	n := startNetwork(t, 4, shortSchedule)
	wallet := n.openWallet()
	transfers := make([]client.Transfer, ledger.MaxAccountGaps+1)
	for index := range transfers {
		transfers[index] = wallet.signTransfer(0, 2, 1, 2*uint64(index)+1) // Each odd nonce opens a gap.
	}
	for batch := range slices.Chunk(transfers[:ledger.MaxAccountGaps], batchSize) {
		n.submitUntilFinal("n3", batch...)
	}
	waiting := n.expectPending("n3", transfers[ledger.MaxAccountGaps], 0)
	require.Equal(t, client.ReasonAwaitingNonces, waiting.Reason)

	n.runCommand("drain n3")
	// A node reports awaiting_nonces only for a transfer that it holds for a client.
	var reasons []string
	for _, name := range []string{"n0", "n1", "n2"} {
		n.waitForVoters(name)
		result, _ := n.getClient(name).GetTransfer(n.ctx, waiting.ID) // The other two do not know the transfer.
		reasons = append(reasons, result.Reason)
	}
	require.Contains(t, reasons, client.ReasonAwaitingNonces)
	n.submitUntilFinal("n0", wallet.signTransfer(0, 2, 1, 2*ledger.MaxAccountGaps))
	require.Equal(t, client.StatusAccepted, n.waitForResult("n0", waiting.ID).Status)
}
