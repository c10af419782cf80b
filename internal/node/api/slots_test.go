package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/signature"
)

// stalledBackend takes every transfer and decides none.
type stalledBackend struct{ Backend }

func (stalledBackend) RefreshState() {}
func (stalledBackend) GetKeyTable() (*keytable.Table, error) {
	return keytable.New(&chain.Genesis{}), nil
}
func (stalledBackend) CountUndecidedKeys(uint32) int { return 0 }
func (stalledBackend) Submit(submissions []Submission) []error {
	return make([]error, len(submissions))
}

func (stalledBackend) DescribePending(payments []chain.Payment) []PendingState {
	return make([]PendingState, len(payments))
}

func (stalledBackend) StoresBlock(uint64) bool { return true }

func (stalledBackend) ReadBlock(_ context.Context, height uint64) (chain.ExecutedBlock, error) {
	return chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: height}, nil, nil)}, nil
}

func (stalledBackend) ReadLedger(read func(Ledger, uint64)) error {
	read(NewLedger(&execution.State{Ledger: ledger.New(make(chain.Accounts, chain.AccountSize))}), 1)
	return nil
}

// pipeServer is a Server on unbuffered connections, for a test on synctest's clock.
type pipeServer struct {
	*Server
	t        *testing.T
	signer   *keys.Signer
	accepted chan net.Conn
}

func (p *pipeServer) Accept() (net.Conn, error) {
	if connection, isOpen := <-p.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (p *pipeServer) Close() error   { close(p.accepted); return nil }
func (p *pipeServer) Addr() net.Addr { return new(net.TCPAddr) }

func runWithPipeServer(t *testing.T, test func(*testing.T, *pipeServer)) {
	runWithPipeBackend(t, stalledBackend{}, test)
}

func runWithPipeBackend(t *testing.T, backend Backend, test func(*testing.T, *pipeServer)) {
	synctest.Test(t, func(t *testing.T) {
		var seed keys.Seed
		accounts := seed.BuildAccounts(2, func(uint32) uint64 { return 1 })
		genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
		require.NoError(t, err)
		server := NewServer(Config{Genesis: genesis, Accounts: accounts, Verifier: signature.NewVerifier(genesis.Hash, accounts), Backend: backend, Metrics: http.NotFoundHandler()})
		server.PublishState(State{Health: client.HealthServing, ServesReads: true})
		p, served := &pipeServer{server, t, keys.NewSigner(seed, genesis.Hash), make(chan net.Conn)}, make(chan error)
		go func() { served <- server.Serve(t.Context(), p) }()
		t.Cleanup(func() { require.NoError(t, <-served) })
		test(t, p)
	})
}

// writeRequest returns a new connection on which the server has read request.
func (p *pipeServer) writeRequest(request string) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(p.t.Context(), func() { _ = near.Close() })
	p.accepted <- far
	_, err := io.WriteString(near, request)
	require.NoError(p.t, err)
	synctest.Wait()
	return near
}

func (p *pipeServer) readResponse(connection net.Conn) (statusCode int, err error) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

const testBatchSize = 50

func (p *pipeServer) postBatch(isValid bool, wait time.Duration) net.Conn {
	batch := make([]client.Transfer, testBatchSize)
	for index := 0; isValid && index < len(batch); index++ {
		batch[index].Signature = p.signer.Sign(chain.Payment{}).Signature
	}
	body, err := json.Marshal(batch)
	require.NoError(p.t, err)
	return p.writeRequest(fmt.Sprintf("POST /v1/transfers?wait=%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", wait, len(body), body))
}

func TestDelayedInvalidBatchHoldsNoUploadSlot(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		p.budget.delayedCount.Store(2000) // Each delay then exceeds queueTimeout.
		for range maxLargeBodies {
			p.postBatch(false, 0)
		}
		startedAt := time.Now()
		statusCode, err := p.readResponse(p.postBatch(true, 0))
		require.Equal(t, []any{http.StatusOK, nil, time.Duration(0)}, []any{statusCode, err, time.Since(startedAt)})
	})
}

func TestUnreadAnswersMakeWayForABatch(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		require.True(t, p.batchResults.slots.TryAcquire(maxBatchResults-testBatchSize))
		unread := p.postBatch(true, 0)
		statusCode, err := p.readResponse(p.postBatch(true, 0))
		require.Equal(t, []any{http.StatusOK, nil}, []any{statusCode, err})
		_, err = p.readResponse(unread)
		require.Error(t, err, "the node must have dropped the unread answer")
	})
}

func TestWaitingBatchMakesWayForAnother(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		require.True(t, p.batchResults.slots.TryAcquire(maxBatchResults-testBatchSize))
		waiting, next := p.postBatch(true, maxWait), p.postBatch(true, 0)
		statusCode, err := p.readResponse(waiting)
		require.Equal(t, []any{http.StatusServiceUnavailable, nil}, []any{statusCode, err})
		statusCode, err = p.readResponse(next)
		require.Equal(t, []any{http.StatusOK, nil}, []any{statusCode, err})
	})
}

func TestFollowersOfADistantHeightMakeWayForAnother(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		for range maxBlockStreams + 1 {
			connection := p.writeRequest("GET /v1/blocks?from=1000000 HTTP/1.1\r\nHost: node\r\n\r\n")
			statusLine, err := bufio.NewReader(connection).ReadString('\n')
			require.NoError(t, err)
			require.Contains(t, statusLine, "200 OK")
			// After further input, net/http no longer notices that the connection is closed.
			_, err = io.WriteString(connection, "\n")
			require.NoError(t, errors.Join(err, connection.Close()))
		}
	})
}

func TestStreamEndsCleanlyAfterALongSilence(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		connection := p.writeRequest("POST /v1/transfers/stream?idle_heartbeat=30s HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n")
		time.AfterFunc(2*writeTimeout, func() { _, _ = io.WriteString(connection, "0\r\n\r\n") })
		_, err := p.readResponse(connection)
		require.NoError(t, err)
	})
}

func TestLargeReadsWaitForTheirCPUBudget(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		p.PublishState(State{AcceptedHeight: 1, Health: client.HealthServing, ServesReads: true})
		for _, path := range []string{"/v1/blocks?from=1&to=1", "/v1/blocks/1", "/v1/accounts", "/v1/traces?from=1&to=1", "/v1/accounts/0/transfers"} {
			startedAt := time.Now()
			for range 2 {
				p.readBudget.cpuTime.ReserveN(startedAt, int(checkBurst))
			}
			statusCode, err := p.readResponse(p.writeRequest("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n"))
			require.Equal(t, []any{http.StatusOK, nil}, []any{statusCode, err})
			require.Positive(t, time.Since(startedAt), path)
		}
	})
}

func TestBusyStreamsTakeTurns(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		require.True(t, p.transferStreams.slots.TryAcquire(int64(p.transferStreams.capacity-1)))
		line, err := json.Marshal(client.Transfer{Signature: p.signer.Sign(chain.Payment{}).Signature})
		require.NoError(t, err)
		for range 2 {
			response := bufio.NewReader(p.writeRequest(fmt.Sprintf("POST /v1/transfers/stream HTTP/1.1\r\nHost: node\r\nContent-Length: 9999\r\n\r\n%s\n", line)))
			statusLine, err := response.ReadString('\n')
			require.NoError(t, err)
			require.Contains(t, statusLine, "200 OK")
			go func() { _, _ = io.Copy(io.Discard, response) }() // It ends with the connection.
			time.Sleep(minStreamIdleTime)
		}
	})
}

func TestRequestsWithoutTheirAnnouncedBodyMakeWayForAConnection(t *testing.T) {
	for _, target := range []string{"GET /healthz", "GET /openapi.json", "POST /v1/transfers?wait=x", "POST /unknown", "GET /healthz?a&a", "OPTIONS *"} {
		for _, header := range []string{"Content-Length: 10", "Transfer-Encoding: chunked"} {
			runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
				require.True(t, p.connections.slots.TryAcquire(int64(p.connections.capacity-1)))
				p.writeRequest(target + " HTTP/1.1\r\nHost: node\r\n" + header + "\r\n\r\n")
				startedAt := time.Now()
				statusCode, err := p.readResponse(p.writeRequest("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
				require.Equal(t, []any{http.StatusOK, nil}, []any{statusCode, err})
				require.LessOrEqual(t, time.Since(startedAt), minConnectionIdleTime+evictionInterval, "%s with %s", target, header)
			})
		}
	}
}
