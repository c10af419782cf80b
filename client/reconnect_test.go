package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// outageDialer makes nodes unreachable and reachable again at the same addresses.
type outageDialer struct {
	mutex       sync.Mutex
	isDown      map[string]bool
	connections map[string][]net.Conn
}

func (d *outageDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDown[address] {
		return nil, errors.New("the node is down")
	}
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		d.connections[address] = append(d.connections[address], connection)
	}
	return connection, err
}

func (d *outageDialer) setDown(node *apitest.Node, isDown bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	address := strings.TrimPrefix(node.URL, "http://")
	d.isDown[address] = isDown
	for _, connection := range d.connections[address] {
		_ = connection.Close() // It may be closed already.
	}
}

func TestPoolReturnsToLearnedNodesAfterAnOutage(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	dialer := &outageDialer{isDown: map[string]bool{}, connections: map[string][]net.Conn{}}
	pool, err := client.NewPool(network.ListEndpoints()[:1], client.PoolOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.dial, DisableKeepAlives: true}}})
	require.NoError(t, err)
	defer pool.Close()
	clocktest.WaitUntil(t, apitest.WaitTimeout, "n1 is learned", func() bool { return pool.GetStats().Serving == 2 })
	dialer.setDown(network.Nodes[1], true)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "n1 is dropped", func() bool { return pool.GetStats().Endpoints == 1 })
	dialer.setDown(network.Nodes[0], true)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "n0 is disconnected", func() bool { return pool.GetStats().Connected == 0 })
	dialer.setDown(network.Nodes[1], false)
	expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 10, 0), ""), "n1")
}

func TestPoolSoonPassesALoadBalancersFailedBackend(t *testing.T) {
	for name, serveFailed := range map[string]func(net.Conn){
		"closed": func(connection net.Conn) { _ = connection.Close() },
		"frozen": func(net.Conn) {},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				var dialCount atomic.Int64
				dial := func(context.Context, string, string) (net.Conn, error) {
					near, far := net.Pipe()
					go func() { _, _ = io.Copy(io.Discard, far) }() // It ends with the connection.
					isFirst := dialCount.Add(1) == 1
					time.AfterFunc(time.Millisecond, func() {
						if isFirst {
							serveFailed(far)
						} else {
							_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\n\r\n"+`{"health":"serving","node":"n1"}`+"\n")
						}
					})
					return near, nil
				}
				pool, err := client.NewPool([]client.Endpoint{{URL: "http://127.0.0.1"}},
					client.PoolOptions{FixedEndpoints: true, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
				require.NoError(t, err)
				defer pool.Close()
				submitTransfer(t, pool, client.Transfer{}, "")
				ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
				defer cancel()
				require.NoError(t, pool.WaitReady(ctx))
			})
		})
	}
}

func TestBlockStreamFromHeightZeroEndsWithoutAnError(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	network.AcceptBlock()
	var heights []uint64
	for block, err := range client.New(network.Nodes[0].URL).StreamBlocks(t.Context(), 0, 1) {
		require.NoError(t, err)
		heights = append(heights, block.Height)
	}
	require.Equal(t, []uint64{1}, heights)
}
