package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestUnusualRequestsGetTheirDocumentedErrors(t *testing.T) {
	network, node, _ := startNode(t)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		statusCode, header, _ := sendRequest(t, method, node.URL+"/v1/transfers/stream", nil)
		assert.Equal(t, []any{http.StatusMethodNotAllowed, http.MethodPost}, []any{statusCode, header.Get("Allow")}, method)
	}
	statusCode, _, document := sendRequest(t, http.MethodPost, node.URL+"/v1/drain", strings.NewReader(strings.Repeat(" ", 5000)))
	assert.Equal(t, []any{http.StatusRequestEntityTooLarge, client.CodeTooLarge}, []any{statusCode, document["code"]})
	_, _, document = sendRequest(t, http.MethodPost, node.URL+"/v1/transfers", strings.NewReader("["+encodeJSON(t, network.Sign(1, 2, 10, 0))+`,{"from":1,}]`))
	assert.Equal(t, []any{client.CodeMalformed, 1.0}, []any{document["code"], document["index"]})
}

func TestResentLoserIsAlreadyKnown(t *testing.T) {
	network, _, nodeClient := startNode(t)
	_, err := nodeClient.Submit(t.Context(), network.Sign(1, 2, 10, 0), 0)
	require.NoError(t, err)
	network.AcceptBlock()
	for _, expected := range []bool{false, true} {
		result, err := nodeClient.Submit(t.Context(), network.Sign(1, 3, 10, 0), 0)
		require.Equal(t, []any{nil, client.ReasonNonceConflict, expected}, []any{err, result.Reason, result.AlreadyKnown})
	}
}
