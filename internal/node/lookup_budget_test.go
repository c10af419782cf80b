package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
)

func TestHistorySearchWaitsForTheLookupBudget(t *testing.T) {
	validator := startTestNetwork(t, 1).nodes[0]
	node := validator.node
	node.lookupBudget = api.NewLookupBudget(1)
	accepted := validator.expectResult(firstPayment, client.StatusAccepted, 0)

	require.NoError(t, node.lookupBudget.RunLookup(t.Context(), func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := node.FindNonceUse(ctx, firstPayment.NonceKey())
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}))
	use, err := node.FindNonceUse(t.Context(), firstPayment.NonceKey())
	require.NoError(t, err)
	require.Equal(t, accepted.Height, use.Height)
}
