package ledgerclient

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func TestUsedNonceIsNotReportedUnusedByAStalledNode(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptUnchecked(client.Payment{From: 1, To: 2, Amount: 5})
	var states []NonceState
	lookUpNonce := func(ctx context.Context) error {
		return ledger.LookUpNonces(ctx, slices.Values([]chain.NonceKey{{Account: 1}}), func(use NonceUse) { states = append(states, use.State) })
	}
	network.Nodes[0].SetHealth(client.HealthStalled)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, lookUpNonce(ctx))
	network.Nodes[0].SetHealth(client.HealthServing)
	require.NoError(t, lookUpNonce(t.Context()))
	require.Equal(t, []NonceState{NonceUsed}, states)
}
