package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/ledger"
)

func TestTransferOutsideTheWindowSaysWhyItWaits(t *testing.T) {
	network, node, api := startNode(t)
	table := ledger.DefaultRuleTable()
	for version, rules := range table {
		rules.MaxSharedGaps = 0
		table[version] = rules
	}
	network.SetRuleTable(table)
	var transfers []client.Transfer
	for gap := range uint64(ledger.GuaranteedGaps + 1) {
		transfers = append(transfers, network.Sign(0, 1, 1, 2*gap+1))
	}
	_, err := api.SubmitBatch(t.Context(), transfers, 0)
	require.NoError(t, err)
	network.AcceptBlock()

	results, err := api.SubmitBatch(t.Context(), transfers, 0)
	require.NoError(t, err)
	require.Equal(t, ledger.GuaranteedGaps, slices.IndexFunc(results, func(result client.Result) bool { return result.Status != client.StatusAccepted }))
	found, err := client.New(node.URL).GetTransfer(t.Context(), results[ledger.GuaranteedGaps].ID)
	require.NoError(t, err)
	for _, result := range []client.Result{results[ledger.GuaranteedGaps], found} {
		require.Equal(t, []string{client.StatusPending, client.ReasonAwaitingNonces}, []string{result.Status, result.Reason})
		require.Contains(t, result.Message, "once nonce 8 is used")
	}

	_, err = api.Submit(t.Context(), network.Sign(0, 1, 1, 8), 0)
	require.NoError(t, err)
	network.AcceptBlock()
	found, err = api.GetTransfer(t.Context(), found.ID)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, found.Status)
}
