package ledgerclient

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestTransfersOfAnUnknownRuleVersionAreNotUndone(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	router := http.NewServeMux()
	proxy := interposeProxy(t, network.Nodes[0], router)
	router.HandleFunc("GET /v1/blocks", func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		proxy.ServeHTTP(recorder, request)
		_, _ = writer.Write(regexp.MustCompile(`"rule_version":\d`).ReplaceAll(recorder.Body.Bytes(), []byte(`"rule_version":3`)))
	})
	network.AcceptBlock()
	network.Nodes[0].Submit([]api.Submission{{Transfer: chain.Transfer{Payment: payment}}})
	network.AcceptBlock()
	paymentHeight := network.Nodes[0].GetStatus().AcceptedHeight
	network.AcceptBlock()

	_, _, err := ledger.ReadBalancesAt(t.Context(), accountset.NewPrefix(5), paymentHeight-1)
	require.ErrorContains(t, err, "rule version 3")
	for _, height := range []uint64{0, paymentHeight} {
		balances, _, err := ledger.ReadBalancesAt(t.Context(), accountset.NewPrefix(5), height)
		require.NoError(t, err)
		require.Equal(t, apitest.OpeningBalance+payment.Amount, balances[payment.To])
	}
}

func TestOneFullPageOfAccountsIsReadAtItsOwnHeight(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	router := http.NewServeMux()
	interposeProxy(t, network.Nodes[0], router)
	router.HandleFunc("GET /v1/accounts", func(writer http.ResponseWriter, _ *http.Request) {
		network.AcceptBlock()
		zeros := slices.Repeat([]string{"0"}, accountPageSize)
		_ = json.NewEncoder(writer).Encode(client.AccountPage{AcceptedHeight: network.Nodes[0].GetStatus().AcceptedHeight, Balances: zeros, NextNonces: zeros})
	})
	network.AcceptBlock()
	_, height, err := ledger.ReadBalancesAt(t.Context(), accountset.NewPrefix(accountPageSize), 0)
	require.NoError(t, err)
	require.Equal(t, network.Nodes[0].GetStatus().AcceptedHeight, height)
}
