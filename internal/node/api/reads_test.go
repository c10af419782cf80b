package api_test

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestEveryAnswerHasAcceptedHeight(t *testing.T) {
	network, node, _ := startNode(t)
	network.AcceptBlock()
	network.AcceptBlock()
	network.Prune(1)
	for path, expected := range map[string]int{
		"/v1/status": 200, "/readyz": 200, "/healthz": 200, "/v1/network": 200, "/v1/supply": 200,
		"/v1/accounts": 200, "/v1/accounts?limit=100001": 400, "/v1/accounts?from=100": 404,
		"/v1/accounts/99": 200, "/v1/accounts/100": 404, "/v1/accounts/4294967297": 404, "/v1/accounts/-1": 400, "/v1/accounts/1?min_height=x": 400,
		"/v1/blocks/0": 400, "/v1/blocks/1": 410, "/v1/blocks/2": 200, "/v1/blocks/3": 404, "/v1/blocks/18446744073709551615": 404,
		"/v1/blocks?from=1": 410, "/v1/blocks?from=2&to=2": 200, "/v1/blocks?from=3&to=2": 400, "/v1/blocks?from=x": 400,
		"/v1/transfers/xyz": 400, "/v1/transfers/" + strings.Repeat("0", 64): 404,
		"/v1/transfers/" + chain.Payment{From: 1}.FormatID(network.Genesis.Hash):       404,
		"/v1/transfers/" + chain.Payment{From: 1 << 31}.FormatID(network.Genesis.Hash): 404,
		"/v1/transfers": 405, "/": 404, "/docs": 404,
	} {
		statusCode, header, document := sendRequest(t, http.MethodGet, node.URL+path, nil)
		if statusCode != expected || document["accepted_height"] != 2.0 || header.Get("Accepted-Height") != "2" || (document["code"] == nil) != (expected == 200) {
			t.Errorf("GET %s: got %d %v, expected %d with accepted_height 2", path, statusCode, document, expected)
		}
	}
}

func TestHealthGatesRequests(t *testing.T) {
	network, node, _ := startNode(t)
	network.AcceptBlock()
	transfer := encodeJSON(t, network.Sign(1, 2, 10, 0))
	for health, expected := range map[string]struct{ ready, read, submit int }{
		client.HealthServing: {200, 200, 200}, client.HealthLagging: {503, 200, 200}, client.HealthStalled: {503, 200, 200},
		client.HealthDraining: {503, 200, 503}, client.HealthCatchingUp: {503, 503, 503}, client.HealthDiverged: {503, 503, 503},
	} {
		node.SetHealth(health)
		for route, expectedCode := range map[string]int{
			"GET /healthz": 200, "GET /v1/status": 200, "GET /readyz": expected.ready, "GET /v1/accounts/1": expected.read,
			"GET /v1/blocks/1": expected.read, "GET /v1/blocks?to=1": expected.read, "GET /v1/supply": expected.read,
			"POST /v1/transfers": expected.submit, "POST /v1/transfers/stream": expected.submit,
		} {
			method, path, _ := strings.Cut(route, " ")
			statusCode, header, document := sendRequest(t, method, node.URL+path, strings.NewReader(transfer))
			if statusCode != expectedCode || statusCode == 503 && (header.Get("Retry-After") != "1" || document["health"] != health) {
				t.Errorf("%s while %s: got %d %v, expected %d", route, health, statusCode, document, expectedCode)
			}
		}
	}
}

func TestLedgerReads(t *testing.T) {
	network, _, nodeClient := startNode(t)
	_, err := nodeClient.Submit(t.Context(), network.Sign(98, 99, 10, 6), 0)
	require.NoError(t, err)
	network.AcceptBlock()
	expected := client.Account{Index: 98, Balance: 999_990, NextNonce: 7, PublicKey: fmt.Sprintf("%x", network.GetKey(98).Public()), AcceptedHeight: 1}
	expected.Position = network.Nodes[0].GetStatus().Position
	if account, err := nodeClient.GetAccount(t.Context(), 98); err != nil || account != expected {
		t.Errorf("account is %+v, %v; expected %+v", account, err, expected)
	}
	page, err := nodeClient.ListAccounts(t.Context(), 98, 10)
	if err != nil || !slices.Equal(page.Balances, []string{"999990", "1000010"}) || !slices.Equal(page.NextNonces, []string{"7", "0"}) {
		t.Errorf("page is %+v, %v", page, err)
	}
	// The scans outnumber their slots, so a slot that is not released fails the test.
	for range 10 {
		if supply, err := nodeClient.GetSupply(t.Context()); err != nil || supply.Total != "100000000" || supply.GenesisTotal != supply.Total {
			t.Fatalf("supply is %+v, %v", supply, err)
		}
	}
}

func TestMinHeight(t *testing.T) {
	network, _, nodeClient := startNode(t)
	_, err := nodeClient.WithMinHeight(1).GetAccount(t.Context(), 1)
	_ = requireError(t, err, http.StatusServiceUnavailable, client.CodeHeightNotReached)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	if account, err := nodeClient.WithMinHeight(3).GetAccount(t.Context(), 1); err != nil || account.AcceptedHeight < 3 {
		t.Errorf("account is %+v, %v; expected at least height 3", account, err)
	}
}

func TestBlockStreamFollowsAndResumes(t *testing.T) {
	network, node, nodeClient := startNode(t)
	overdraft := network.Sign(1, 2, apitest.OpeningBalance+1, 0)
	_, err := nodeClient.Submit(t.Context(), overdraft, 0)
	require.NoError(t, err)
	network.AcceptBlock()

	next, stop := iter.Pull2(nodeClient.StreamBlocks(t.Context(), 1, 0))
	defer stop()
	first, err, _ := next()
	expected := []client.BlockTransfer{{Payment: overdraft.Payment, Status: client.StatusRejected, Reason: client.ReasonInsufficientFunds}}
	if err != nil || first.ParentID != network.Genesis.Hash.String() || !slices.Equal(first.Transfers, expected) {
		t.Fatalf("block 1 is %+v, %v", first, err)
	}
	network.AcceptBlock()
	second, err, _ := next()
	if err != nil || second.ParentID != first.ID || second.Transfers == nil {
		t.Fatalf("block 2 is %+v, %v", second, err)
	}
	node.SetHealth(client.HealthCatchingUp)
	if _, err, _ := next(); !client.HasCode(err, client.CodeUnavailable) {
		t.Fatalf("the stream ended with %v, expected unavailable", err)
	}

	node.SetHealth(client.HealthServing)
	for range 3000 {
		network.AcceptBlock()
	}
	previous := second.BlockHeader
	for header, err := range nodeClient.StreamHeaders(t.Context(), 3, 3000) {
		if err != nil || header.ParentID != previous.ID {
			t.Fatalf("the header after height %d is %+v, %v", previous.Height, header, err)
		}
		previous = header
	}
	if previous.Height != 3000 {
		t.Errorf("the last height is %d, expected 3000", previous.Height)
	}
}

func TestBlockStreamLimit(t *testing.T) {
	network, _, nodeClient := startNode(t)
	network.AcceptBlock()
	openStream := func() (func(), error) {
		next, stop := iter.Pull2(nodeClient.StreamHeaders(t.Context(), 1, 0))
		t.Cleanup(stop)
		_, err, _ := next()
		return stop, err
	}
	var stopLast func()
	for range 64 {
		stop, err := openStream()
		require.NoError(t, err)
		stopLast = stop
	}
	_, err := openStream()
	_ = requireError(t, err, http.StatusTooManyRequests, client.CodeOverloaded)
	stopLast()
	_, err = openStream()
	require.NoError(t, err)
}

func TestOpenAPIDocument(t *testing.T) {
	_, node, _ := startNode(t)
	_, _, document := sendRequest(t, http.MethodGet, node.URL+"/openapi.json", nil)
	findValue := func(keys ...string) (value any) {
		value = document
		for _, key := range keys {
			object, _ := value.(map[string]any)
			value = object[key]
		}
		return value
	}
	for _, path := range strings.Fields(`/v1/transfers /v1/transfers/stream /v1/transfers/{id} /v1/accounts /v1/accounts/{index}
		/v1/supply /v1/blocks /v1/blocks/{height} /v1/network /v1/status /readyz /healthz /metrics`) {
		if findValue("paths", path) == nil {
			t.Errorf("path %s is missing", path)
		}
	}
	for _, field := range strings.Fields("Transfer.amount Transfer.nonce Transfer.signature BlockTransfer.amount Account.balance Account.next_nonce Error.code") {
		schema, property, _ := strings.Cut(field, ".")
		if valueType := findValue("components", "schemas", schema, "properties", property, "type"); valueType != "string" {
			t.Errorf("%s has type %v, expected string", field, valueType)
		}
	}
	if text := encodeJSON(t, document); strings.Contains(text, "://") {
		t.Errorf("the document refers to another host: %s", text)
	}
}

func TestMetricsUseTheNodesHandler(t *testing.T) {
	_, node, _ := startNode(t)
	response, err := http.Get(node.URL + "/metrics")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil || string(body) != "snownet_up 1\n" {
		t.Errorf("body is %q, %v", body, err)
	}
}
