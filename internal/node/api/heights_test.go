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

func TestDenialOfAnAccountOrAKeyStatesAHeightBelowItsChange(t *testing.T) {
	const openedAccount = apitest.AccountCount
	for name, getDenialHeight := range map[string]func(*testing.T, *keyOwner) uint64{
		"read": func(t *testing.T, o *keyOwner) uint64 {
			_, err := o.node.GetAccount(t.Context(), openedAccount)
			return requireError(t, err, http.StatusNotFound, client.CodeUnknownAccount).AcceptedHeight
		},
		"receiver": func(t *testing.T, o *keyOwner) uint64 {
			_, err := o.submit(0, client.Payment{From: 1, To: openedAccount, Nonce: 2}, 0)
			return requireError(t, err, http.StatusUnprocessableEntity, client.CodeUnknownAccount).AcceptedHeight
		},
		"signature": func(t *testing.T, o *keyOwner) uint64 {
			_, err := o.submit(1, client.Payment{From: 1, To: 2, Nonce: 2}, 0)
			return requireError(t, err, http.StatusUnprocessableEntity, client.CodeBadSignature).AcceptedHeight
		},
		"stream": func(t *testing.T, o *keyOwner) uint64 {
			stream := openStream(t, o.Nodes[0])
			stream.writeLines(encodeJSON(t, o.signer.Sign(o.keys[1], client.Payment{From: 1, To: 2, Nonce: 2})))
			for {
				if result := stream.readEvent().Result; result != nil {
					require.Equal(t, client.CodeBadSignature, result.Reason)
					return result.AcceptedHeight
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := startWithPendingChanges(t, apitest.AfterCountUndecidedKeys)
			require.EqualValues(t, 1, getDenialHeight(t, o))
			require.EqualValues(t, 2, o.Nodes[0].GetStatus().AcceptedHeight)
		})
	}
}

func TestAccountCountIsThatOfTheStatedHeight(t *testing.T) {
	o := startWithPendingChanges(t, apitest.BeforeGetKeyTable)
	for openedCount := range 2 {
		network, err := o.node.GetNetwork(t.Context())
		require.NoError(t, err)
		require.Equal(t, []int{1 + openedCount, apitest.AccountCount + openedCount}, []int{int(network.AcceptedHeight), network.AccountCount})
	}
}

// startWithPendingChanges returns a node at height 1. At point, it accepts a block that opens an account and gives account 1 its second key.
func startWithPendingChanges(t *testing.T, point apitest.Point) *keyOwner {
	o := newKeyOwner(t)
	o.AcceptBlock()
	o.keys = append(o.keys, o.GetKey(1000))
	key := client.GetPublicKey(o.keys[1])
	for _, change := range []client.Payment{client.NewOpening(1, key, 0, 0), client.NewKeyReplacement(1, key, 1)} {
		_, err := o.submit(0, change, 0)
		require.NoError(t, err)
	}
	o.Nodes[0].SetHook(point, func() { o.AcceptBlock() })
	return o
}
