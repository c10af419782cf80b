package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestOnlyAConfirmedNodeDeniesAnAccountOrAKey(t *testing.T) {
	network := apitest.StartForTest(t, 1)
	node, forged := client.New(network.Nodes[0].URL), network.Sign(1, 2, 1, 0)
	forged.Amount++
	for _, health := range []string{client.HealthServing, client.HealthStalled} {
		network.Nodes[0].SetHealth(health)
		_, readErr := node.GetAccount(t.Context(), apitest.AccountCount)
		_, receiverErr := node.Submit(t.Context(), network.Sign(1, apitest.AccountCount, 1, 0), 0)
		_, signatureErr := node.Submit(t.Context(), forged, 0)
		for err, code := range map[error]string{readErr: client.CodeUnknownAccount, receiverErr: client.CodeUnknownAccount, signatureErr: client.CodeBadSignature} {
			if health == client.HealthStalled {
				code = client.CodeUnavailable
			}
			require.True(t, client.HasCode(err, code), "%s: %v", health, err)
		}
	}
}
