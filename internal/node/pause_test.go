package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/readiness"
)

func (n *testNode) sendRequest(method, path string, body []byte) (statusCode int, text string) {
	t := n.network.t
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.node.apiURL+path, bytes.NewReader(body))
	require.NoError(t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err, "%s %s", method, path)
	data, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()), "%s %s", method, path)
	return response.StatusCode, string(data)
}

// The routes come from the OpenAPI document, so a new one is covered too.
func TestNoRouteSkipsTheGateAfterAPause(t *testing.T) {
	node := startTestNetwork(t, 1).nodes[0]
	payment := chain.Payment{From: 1, To: 2, Amount: 1}
	accepted := node.expectResult(payment, client.StatusAccepted, 0)
	transfer, err := json.Marshal(node.network.signPayment(payment))
	require.NoError(t, err)
	var document struct{ Paths map[string]map[string]any }
	_, text := node.sendRequest(http.MethodGet, "/openapi.json", nil)
	require.NoError(t, json.Unmarshal([]byte(text), &document))
	require.Contains(t, document.Paths, "/v1/blocks/{height}")
	// These answer in every state, with this text.
	ungatedRoutes := map[string]string{
		"/healthz": `"health":"catching_up"`, "/v1/status": `"health":"catching_up"`, "/metrics": "snownet_ready 0", "/v1/drain": client.CodeForbidden,
		"/v1/archives": client.CodeForbidden, "/v1/traces": `"traces":[`,
	}
	bodies := map[string][]byte{"/v1/transfers": transfer, "/v1/drain": []byte(`{"token":"wrong"}`)}
	bodies["/v1/archives"] = []byte(`{"kind":"disable_archives","epoch":0,"request_height":1,"token":"wrong"}`)
	parameters := strings.NewReplacer("{id}", accepted.ID, "{index}", "1", "{height}", "1", "/traces", "/traces?from=1&to=1")

	// While the engine's mutex is held, requests run and the supervisor does not, as just after SIGCONT.
	node.node.currentDriver.Load().runner.inspect(func(*engine.Engine, time.Duration) {
		time.Sleep(readiness.PauseThreshold + time.Millisecond)
		for path, operations := range document.Paths {
			for method := range operations {
				statusCode, text := node.sendRequest(strings.ToUpper(method), parameters.Replace(path), bodies[path])
				if expected, isUngated := ungatedRoutes[path]; isUngated {
					require.Contains(t, text, expected, path)
				} else {
					require.Equal(t, http.StatusServiceUnavailable, statusCode, "%s answered %s", path, text)
				}
			}
		}
	})
	node.expectResult(payment, client.StatusAccepted, accepted.Height)
}
