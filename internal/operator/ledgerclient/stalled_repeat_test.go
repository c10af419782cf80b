package ledgerclient

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock"
)

// stalledTransport answers in memory for a network whose first two nodes are paused. The others are
// stalled at height 1, which accepted payment.
type stalledTransport struct{ *apitest.Network }

func (s stalledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	index := slices.IndexFunc(s.Nodes, func(node *apitest.Node) bool { return node.URL == "http://"+request.URL.Host })
	if index < 2 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	var body any
	recorder := httptest.NewRecorder()
	switch request.URL.Path {
	case "/v1/transfers/stream":
		return s.serveStream(request, s.Nodes[index].Name), nil
	case "/v1/status":
		body = client.Status{Name: s.Nodes[index].Name, GenesisHash: s.Genesis.Hash.String(), Health: client.HealthStalled, AcceptedHeight: 1}
	case "/v1/accounts/1":
		body = client.Account{NextNonce: 1}
	default:
		recorder.WriteHeader(http.StatusNotFound)
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

func (s stalledTransport) serveStream(request *http.Request, nodeName string) *http.Response {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { _, _ = writer.Close(), request.Body.Close() })
	writeEvent := func(event client.StreamEvent) bool { return json.NewEncoder(writer).Encode(&event) == nil }
	go func() {
		heartbeat := client.StreamEvent{Node: nodeName, Version: client.StreamVersion, GenesisHash: s.Genesis.Hash.String(), Health: client.HealthStalled, AcceptedHeight: 1}
		for isOpen := true; isOpen; {
			isOpen = writeEvent(heartbeat) && clock.Sleep(request.Context(), 100*time.Millisecond)
		}
	}()
	go func() {
		result := client.Result{ID: payment.FormatID(s.Genesis.Hash), Status: client.StatusAccepted, Height: 1, AcceptedHeight: 1}
		answer := client.StreamEvent{Result: &result, AcceptedHeight: 1}
		for lines := bufio.NewScanner(request.Body); lines.Scan(); {
			if len(lines.Bytes()) > 0 {
				answer.Index++
				writeEvent(answer)
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}
}

// A stalled node's answer counts after 3 s. Each probe that does not overlap that wait adds probeTimeout.
func TestRepeatInAStallOverlapsItsWaits(t *testing.T) {
	t.Parallel()
	network := &testNetwork{Network: apitest.StartForTest(t, 5), directory: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		ledger, err := New(network)
		require.NoError(t, err)
		ledger.httpClient = &http.Client{Transport: stalledTransport{network.Network}}
		ledger.poolHTTPClient = ledger.httpClient
		ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer cancel()
		receipt, err := ledger.SendPayment(ctx, payment)
		require.NoError(t, err)
		require.Equal(t, client.StatusAccepted, receipt.Status)
		require.NoError(t, ctx.Err(), "SendPayment returned only at its timeout")
	})
}
