package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// floodStream sends line on stream until the test ends.
func floodStream(t *testing.T, stream *testStream, line string) (response io.Reader) {
	var writer sync.WaitGroup
	t.Cleanup(func() {
		require.NoError(t, stream.input.Close())
		writer.Wait()
	})
	writer.Go(func() {
		for lines, err := strings.Repeat(line+"\n", 100), error(nil); err == nil; {
			_, err = io.WriteString(stream.input, lines)
		}
	})
	return stream.body
}

// blockingListener accepts connections whose writes after the first block until ctx ends, as with full socket buffers.
type blockingListener struct {
	net.Listener
	ctx        context.Context
	writeCount atomic.Int64
}

type blockingConnection struct {
	net.Conn
	listener *blockingListener
}

func (l *blockingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return blockingConnection{accepted, l}, err
}

func (c blockingConnection) Write(data []byte) (int, error) {
	if c.listener.writeCount.Add(1) > 1 {
		<-c.listener.ctx.Done()
	}
	return c.Conn.Write(data)
}

func TestStreamIsNotReadWhileItsAnswersPileUp(t *testing.T) {
	network, node, nodeClient := startNode(t)
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, served := &blockingListener{Listener: tcpListener, ctx: t.Context()}, make(chan error)
	go func() { served <- node.Server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })

	node.SetFullAccounts(1) // Each line is answered at once.
	stream, line := openStreamAt(t, "http://"+listener.Addr().String(), node.Name), encodeJSON(t, network.Sign(1, 2, 10, 0))
	stream.writeLines(line)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the stream's second write blocks", func() bool { return listener.writeCount.Load() > 1 })
	floodStream(t, stream, line)
	countSubmitted := func() uint64 { return node.Server.GetCounters()["api_submitted_transfers"] }
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the backlog is full", func() bool { return countSubmitted() >= 1024 })
	network.AcceptBlocksEvery(20 * time.Millisecond)
	for nonce := range uint64(10) {
		result, err := nodeClient.Submit(t.Context(), network.Sign(2, 1, 10, nonce), apitest.WaitTimeout)
		require.NoError(t, err)
		require.Equal(t, client.StatusAccepted, result.Status)
	}
	require.Less(t, countSubmitted(), uint64(1200))
}

func TestInvalidTransfersAreCheckedAtALimitedRate(t *testing.T) {
	const streamCount = 16
	network, node, nodeClient := startNode(t)
	network.AcceptBlocksEvery(20 * time.Millisecond)
	forged := network.Sign(1, 2, 10, 0)
	forged.Amount++
	startedAt := time.Now()
	for range streamCount {
		response := floodStream(t, openStream(t, node), encodeJSON(t, forged))
		go func() { _, _ = io.Copy(io.Discard, response) }() // It ends with the stream.
	}
	for nonce := range uint64(20) {
		result, err := nodeClient.Submit(t.Context(), network.Sign(2, 1, 10, nonce), apitest.WaitTimeout)
		require.NoError(t, err)
		require.Equal(t, client.StatusAccepted, result.Status)
	}
	invalidCount := node.Server.GetCounters()["api_invalid_transfers"]
	require.Positive(t, invalidCount)
	// While not all streams are delayed at once, their rates add up to at most 1,000/s times a harmonic sum.
	require.Less(t, float64(invalidCount), 4*streamCount+3400*time.Since(startedAt).Seconds())
}

// startLimitedServer returns the address of a Server that takes four connections.
func startLimitedServer(t *testing.T) (address string) {
	network, node, _ := startNode(t)
	server := api.NewServer(api.Config{Genesis: network.Genesis, Backend: node, MaxConnections: 4})
	server.PublishState(api.State{Health: client.HealthServing, ServesReads: true})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return listener.Addr().String()
}

func TestIdleConnectionsMakeWayForNewOnes(t *testing.T) {
	for name, request := range map[string]string{
		"silent": "", "partial header": "GET /healthz HTTP/1.1\r\n", "keep-alive": "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			address := startLimitedServer(t)
			var connections []net.Conn
			for range 12 {
				connection, err := net.Dial("tcp", address)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, connection.Close()) })
				_, err = io.WriteString(connection, request)
				require.NoError(t, err)
				connections = append(connections, connection)
			}
			// Without eviction, three rounds of connections would each have to reach the 10 s read timeout.
			ctx, cancel := context.WithTimeout(t.Context(), apitest.WaitTimeout)
			defer cancel()
			_, err := client.New("http://" + address).CheckReady(ctx)
			require.NoError(t, err)
			require.NoError(t, connections[0].SetReadDeadline(time.Now().Add(apitest.WaitTimeout)))
			_, err = io.Copy(io.Discard, connections[0])
			require.NoError(t, err, "the oldest connection must be closed")
		})
	}
}

func TestIdleStreamMakesWayForANewOne(t *testing.T) {
	node := &apitest.Node{URL: "http://" + startLimitedServer(t)}
	first := openStream(t, node)
	openStream(t, node)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "a third stream is admitted", func() bool {
		response, err := http.Post(node.URL+"/v1/transfers/stream", "application/x-ndjson", nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode == http.StatusOK
	})
	_, err := io.Copy(io.Discard, first.body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestSlowUploadsMakeWayForABatch(t *testing.T) {
	network, node, nodeClient := startNode(t)
	requestCount := node.Server.GetCounters()["api_requests"]
	for range 32 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		_, err = fmt.Fprint(connection, "POST /v1/transfers HTTP/1.1\r\nHost: node\r\nContent-Length: 100000\r\n\r\n[")
		require.NoError(t, err)
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "all uploads have begun", func() bool { return node.Server.GetCounters()["api_requests"] == requestCount+32 })
	var batch []client.Transfer
	for nonce := range uint64(100) {
		batch = append(batch, network.Sign(1, 2, 1, nonce))
	}
	// The uploads reach their read timeout only after five times the batch's wait for a slot.
	_, err := nodeClient.SubmitBatch(t.Context(), batch, 0)
	if client.HasCode(err, client.CodeOverloaded) {
		_, err = nodeClient.SubmitBatch(t.Context(), batch, 0)
	}
	require.NoError(t, err)
}
