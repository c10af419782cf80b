package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
)

func TestQueryThatWouldBeIgnoredIsRefused(t *testing.T) {
	network, node, _ := startNode(t)
	transfer, err := json.Marshal(network.Sign(1, 2, 10, 0))
	require.NoError(t, err)
	for target, expected := range map[string]string{
		"GET /v1/accounts/1?minHeight=9": "takes min_height, position", "GET /v1/accounts/1?min_height=": "is empty", "GET /v1/supply?position": "is empty",
		"GET /v1/blocks?account=5": "is unknown", "GET /v1/status?min_height=9": "takes none", "GET /v1/supply?position=5:ab:0": "HEIGHT:BLOCK_ID:EPOCH",
		"POST /v1/transfers?simulate=true": "is unknown", "POST /v1/transfers?min_height=9": "is unknown", "POST /v1/transfers/stream?wait=1s": "is unknown",
	} {
		method, path, _ := strings.Cut(target, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, node.URL+path, bytes.NewReader(transfer))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		var failure client.Error
		require.NoError(t, json.NewDecoder(response.Body).Decode(&failure))
		require.NoError(t, response.Body.Close())
		require.Equal(t, client.CodeMalformed, failure.Code, target)
		require.Contains(t, failure.Message, expected, target)
	}
	require.Zero(t, node.GetStatus().PendingTransfers)
}

func TestOpenStreamSubmitsNothingInAnotherEpoch(t *testing.T) {
	network, node, _ := startNode(t)
	body, input := io.Pipe()
	defer func() { require.NoError(t, input.Close()) }()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/v1/transfers/stream", body)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	lines := bufio.NewScanner(response.Body)
	require.True(t, lines.Scan())

	node.Server.PublishState(api.State{AcceptedHeight: 1, Epoch: 7, Health: client.HealthServing, ServesReads: true, IsConfirmed: true})
	require.NoError(t, json.NewEncoder(input).Encode(network.Sign(1, 2, 10, 0)))
	require.False(t, lines.Scan(), "the stream goes on with %s", lines.Text())
	require.Zero(t, node.GetStatus().PendingTransfers)
}
