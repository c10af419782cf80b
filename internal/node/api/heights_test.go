package api_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestUndecidedAnswerStatesAHeightBelowTheDecision(t *testing.T) {
	for _, test := range []struct {
		name string
		// The transfer's block, at height 1, is accepted at this point of the request.
		point                     apitest.Point
		isLookup, isPendingBefore bool
	}{
		{"submission, decided before the pool is read", apitest.BeforeDescribePending, false, false},
		{"submission, decided after the pool is read", apitest.AfterDescribePending, false, false},
		{"look-up of a pending transfer", apitest.AfterDescribePending, true, true},
		{"look-up of an unknown transfer", apitest.AfterLookup, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			network, node, nodeClient := startNode(t)
			transfer := network.Sign(1, 2, 10, 0)
			submissions := []api.Submission{{Transfer: chain.Transfer{Payment: chain.Payment(transfer.Payment)}}}
			if test.isPendingBefore {
				node.Submit(submissions)
			}
			node.SetHook(test.point, func() {
				node.Submit(submissions)
				network.AcceptBlock()
			})
			var result client.Result
			var err error
			if test.isLookup {
				result, err = nodeClient.GetTransfer(t.Context(), chain.Payment(transfer.Payment).FormatID(network.Genesis.Hash))
			} else {
				result, err = nodeClient.Submit(t.Context(), transfer, 0)
			}
			require.EqualValues(t, 1, node.GetStatus().AcceptedHeight)
			if test.isLookup && !test.isPendingBefore {
				require.Zero(t, requireError(t, err, http.StatusNotFound, client.CodeNotFound).AcceptedHeight)
			} else {
				require.Equal(t, []any{nil, client.StatusPending, uint64(0)}, []any{err, result.Status, result.AcceptedHeight})
			}
		})
	}
}

func TestDecidedTransferIsNotPendingWhenItsLookupIsAbandoned(t *testing.T) {
	network, node, nodeClient := startNode(t)
	node.BeforeLookup = func(context.Context) { node.SetHealth(client.HealthCatchingUp) }
	batch := []client.Transfer{network.Sign(1, 2, 10, 0), network.Sign(1, 2, 10, 1)}
	_, err := nodeClient.Submit(t.Context(), batch[0], 0)
	require.NoError(t, err)
	network.AcceptBlock()
	_, err = nodeClient.SubmitBatch(t.Context(), batch, apitest.WaitTimeout)
	failure := requireError(t, err, http.StatusServiceUnavailable, client.CodeUnavailable)
	require.Equal(t, []string{"refused unavailable", "pending unavailable"}, listStatuses(failure.Results))
}
