package api

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// refusingBackend fails each submission with err, and never completes a look-up.
type refusingBackend struct {
	stalledBackend
	err error
}

func (b refusingBackend) Submit(submissions []Submission) []error {
	return slices.Repeat([]error{b.err}, len(submissions))
}

// CheckThrottle refuses every submission, if the node is full.
func (b refusingBackend) CheckThrottle(submissions []Submission) []error {
	if b.err != ErrPoolFull { //nolint:errorlint // ErrAccountFull wraps it.
		return nil
	}
	return b.Submit(submissions)
}

func (refusingBackend) FindNonceUse(ctx context.Context, _ chain.NonceKey) (chain.NonceUse, error) {
	<-ctx.Done()
	return chain.NonceUse{}, ctx.Err()
}

func TestStreamRefusalSaysWhetherItIsAccountOnly(t *testing.T) {
	// With waiterCapacity, a stream queues only minLookupQueueLength look-ups.
	const lineCount, waiterCapacity = 1500, lookupQueueDivisor * minLookupQueueLength
	for submitErr, expected := range map[error]struct {
		reason        string
		isAccountOnly bool
	}{ErrNonceSettled: {client.CodeOverloaded, true}, ErrAccountFull: {client.CodePoolFull, true}, ErrPoolFull: {client.CodePoolFull, false}} {
		runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
			p.backend, p.waiters = refusingBackend{err: submitErr}, newWaiterTable(waiterCapacity)
			line, err := json.Marshal(client.Transfer{Signature: p.signer.Sign(chain.Payment{}).Signature})
			require.NoError(t, err)
			body, startedAt := strings.Repeat(string(line)+"\n", lineCount), time.Now()
			connection := p.writeRequest(fmt.Sprintf("POST /v1/transfers/stream HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", len(body)))
			go func() { _, _ = connection.Write([]byte(body)) }() // It ends with the connection.
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			var event client.StreamEvent
			for decoder := json.NewDecoder(response.Body); event.Result == nil; {
				require.NoError(t, decoder.Decode(&event))
			}
			require.Less(t, time.Since(startedAt), lookupTimeout)
			require.Equal(t, []any{client.StatusRefused, expected.reason, expected.isAccountOnly}, []any{event.Result.Status, event.Result.Reason, event.AccountOnly})
			require.Positive(t, event.RetryAfterMs)
			require.Positive(t, p.GetCounters()["api_refused_transfers"])
			if expected.reason == client.CodeOverloaded {
				require.Greater(t, event.Index, uint64(minLookupQueueLength))
			}
		})
	}
}

func TestFullNodeRefusesAStreamsTransferWithoutCheckingItsSignature(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		p.backend = refusingBackend{err: ErrPoolFull}
		valid, err := json.Marshal(client.Transfer{Signature: p.signer.Sign(chain.Payment{}).Signature})
		require.NoError(t, err)
		forged := strings.Replace(string(valid), `"from":0`, `"from":1`, 1)
		body := strings.Repeat(string(valid)+"\n", maxTurnSize) + forged + "\n"
		connection := p.writeRequest(fmt.Sprintf("POST /v1/transfers/stream HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", len(body)))
		go func() { _, _ = connection.Write([]byte(body)) }() // It ends with the connection.
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		var event client.StreamEvent
		for decoder := json.NewDecoder(response.Body); event.Index <= maxTurnSize; {
			require.NoError(t, decoder.Decode(&event))
		}
		require.NotEqual(t, string(valid), forged)
		require.Equal(t, client.CodePoolFull, event.Result.Reason)
	})
}
