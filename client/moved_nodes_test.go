package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// Node n2 joins after a second. Then n0 and n1, with which the Pool began, leave their addresses.
func TestPoolFindsANewNodeAfterAllKnownNodesHaveMoved(t *testing.T) {
	for _, moveDelay := range []time.Duration{3 * time.Second, 6 * time.Second, 12 * time.Second} {
		t.Run(moveDelay.String(), func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				endpoints := []client.Endpoint{{Name: "n0", URL: "http://127.0.0.1:1"}, {Name: "n1", URL: "http://127.0.0.1:2"}, {Name: "n2", URL: "http://127.0.0.1:3"}}
				joinsAt := time.Now().Add(time.Second)
				untilMove, cancel := context.WithTimeout(t.Context(), moveDelay)
				defer cancel()
				dial := func(_ context.Context, _, address string) (net.Conn, error) {
					index, lifetime := int(address[len(address)-1]-'1'), untilMove
					if index == 2 {
						lifetime = t.Context()
					}
					if lifetime.Err() != nil {
						return nil, syscall.ECONNREFUSED
					}
					listed := endpoints
					if time.Now().Before(joinsAt) {
						listed = endpoints[:2]
					}
					near, far := net.Pipe()
					context.AfterFunc(lifetime, func() { _ = far.Close() })
					go serveIdleNode(lifetime, far, endpoints[index].Name, listed)
					return near, nil
				}
				pool, err := client.NewPool(endpoints[:2], client.PoolOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}})
				require.NoError(t, err)
				defer pool.Close()
				require.NoError(t, pool.WaitReady(untilMove))

				time.Sleep(moveDelay + time.Second)
				ctx, cancelWait := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancelWait()
				require.NoError(t, pool.WaitReady(ctx))
			})
		})
	}
}

// serveIdleNode answers one request on connection, with endpoints or with a stream of heartbeats that lasts until ctx ends.
func serveIdleNode(ctx context.Context, connection net.Conn, name string, endpoints []client.Endpoint) {
	reader := bufio.NewReader(connection)
	request, err := http.ReadRequest(reader)
	if err != nil {
		return
	}
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	if strings.HasSuffix(request.URL.Path, "/network") {
		body, _ := json.Marshal(map[string]any{"endpoints": endpoints})
		_, _ = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		return
	}
	for _, err = io.WriteString(connection, "HTTP/1.1 200 OK\r\n\r\n"); err == nil; {
		_, err = fmt.Fprintf(connection, `{"health":"serving","node":%q}`+"\n", name)
		select {
		case <-ctx.Done():
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}
