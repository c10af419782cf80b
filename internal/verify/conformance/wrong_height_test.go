package conformance_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/verify/conformance"
)

func TestInvalidHeightOfAResultBlocksNoLaterCommand(t *testing.T) {
	network, node := startNetwork(t, 1000)
	suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(4))
	require.NoError(t, err)
	result := suite.RunNamedCheck(t.Context(), "retry", startProxy(t, node, func(_ string, answer *response) {
		answer.body = strings.ReplaceAll(answer.body, `"status":"accepted","height":`, `"status":"accepted","height":1000000`)
	}), 1)
	require.NoError(t, suite.Close(t.Context()))
	require.Contains(t, result.Message, "expected 0 < height <= accepted_height")

	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	_, err = ledger.OpenReader(t.Context())
	require.NoError(t, err)
}
