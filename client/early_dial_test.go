package client_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// openScriptedPool returns a Pool with the position of block 40, whose endpoints answer each request with getResponse.
func openScriptedPool(t *testing.T, endpointCount int, getResponse func(*http.Request) string) *client.Pool {
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			reader := bufio.NewReader(far)
			if request, err := http.ReadRequest(reader); err == nil {
				go func() { _, _ = io.WriteString(far, getResponse(request)) }()
				_, _ = io.Copy(io.Discard, reader) // Both end with the connection.
			}
		}()
		return near, nil
	}
	var position client.Position
	require.NoError(t, position.UnmarshalText([]byte("40:"+strings.Repeat("ab", 32)+":0")))
	var endpoints []client.Endpoint
	for index := range endpointCount {
		endpoints = append(endpoints, client.Endpoint{Name: fmt.Sprint("n", index), URL: "http://127.0.0.1"})
	}
	pool, err := client.NewPool(endpoints, client.PoolOptions{
		FixedEndpoints: true, Tracker: client.NewPositionTracker(position), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
	})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func formatErrorResponse(statusCode int, code string) string {
	body := fmt.Sprintf(`{"code":%q,"accepted_height":1}`, code)
	return fmt.Sprintf("HTTP/1.1 %d Error\r\nRetry-After: 1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", statusCode, len(body), body)
}

// The first connection after a recovery learns that the chain was replaced, and only the second takes transfers.
func TestPoolConnectsTwiceWithinASecondOfARecovery(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		servingAt := time.Now().Add(10*time.Second + 10*time.Millisecond)
		pool := openScriptedPool(t, 1, func(request *http.Request) string {
			switch {
			case time.Now().Before(servingAt):
				return formatErrorResponse(http.StatusServiceUnavailable, client.CodeUnavailable)
			case request.URL.Query().Has("position"):
				return formatErrorResponse(http.StatusConflict, client.CodeChainReplaced)
			}
			return "HTTP/1.1 200 OK\r\n\r\n" + `{"health":"serving","node":"n0"}` + "\n"
		})
		_, err := pool.SubmitAndWait(t.Context(), client.Transfer{})
		require.ErrorIs(t, err, client.ErrChainReplaced)
		pool.GetTracker().Acknowledge()
		submitTransfer(t, pool, client.Transfer{}, "")
		require.NoError(t, pool.WaitReady(t.Context()))
		require.Less(t, time.Since(servingAt), time.Second)
	})
}

func TestPoolBoundsItsConnectionsDuringAnOutage(t *testing.T) {
	const endpointCount, seconds = 100, 10
	for name, test := range map[string]struct {
		statusCode    int
		hasTransfer   bool
		maxExtraCount int
	}{
		"unavailable": {http.StatusServiceUnavailable, true, 32 * seconds},
		"throttled":   {http.StatusTooManyRequests, true, 0},
		"no transfer": {http.StatusServiceUnavailable, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				var requestCount atomic.Int64
				pool := openScriptedPool(t, endpointCount, func(*http.Request) string {
					requestCount.Add(1)
					return formatErrorResponse(test.statusCode, client.CodeUnavailable)
				})
				if test.hasTransfer {
					submitTransfer(t, pool, client.Transfer{}, "")
				}
				time.Sleep(seconds*time.Second - time.Millisecond)
				require.LessOrEqual(t, int(requestCount.Load()), endpointCount*seconds+test.maxExtraCount)
			})
		})
	}
}

// runOnOneThread is synctest.Test for a test that is not parallel. The race detector of Go 1.26 crashes if two
// threads run timers of one bubble at once (https://go.dev/issue/78156).
func runOnOneThread(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
