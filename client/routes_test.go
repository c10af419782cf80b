package client_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

type nodeMode int

const (
	modeAccepting nodeMode = iota
	modeRefusing
	modeDenying
	modePaused
	modeDown
	modeUntrusted
	modeUnavailable
	modeStalledRefusing
)

// routedNetwork is an http.RoundTripper to the nodes n0, n1 and so on, and to a buffering proxy with the host name "proxy".
type routedNetwork struct {
	mutex sync.Mutex
	modes []nodeMode
	// directMode, unless modeAccepting, replaces each node's mode for requests that bypass the proxy.
	directMode  nodeMode
	isProxyDown bool
	// chooseNode replaces the proxy's round robin.
	chooseNode   func(body []byte) int
	requestCount int
	responses    []*io.PipeWriter
}

// setModes also ends the open responses.
func (n *routedNetwork) setModes(modes ...nodeMode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.modes = modes
	for _, response := range n.responses {
		_ = response.CloseWithError(syscall.ECONNRESET)
	}
}

func (n *routedNetwork) listEndpoints() (endpoints []client.Endpoint) {
	for index := range n.modes {
		endpoints = append(endpoints, client.Endpoint{Name: fmt.Sprint("n", index), URL: fmt.Sprint("https://n", index)})
	}
	return endpoints
}

func (n *routedNetwork) openPool(t *testing.T, endpoints ...client.Endpoint) *client.Pool {
	pool, err := client.NewPool(endpoints, client.PoolOptions{HTTPClient: &http.Client{Transport: n}})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

var proxyEndpoint = client.Endpoint{URL: "https://proxy"}

func (n *routedNetwork) routeRequest(request *http.Request) (index int, mode nodeMode) {
	switch {
	case request.URL.Host != "proxy":
		if index = int(request.URL.Host[1] - '0'); n.directMode != modeAccepting {
			return index, n.directMode
		}
	case n.isProxyDown:
		return 0, modeDown
	case request.Header.Get("Expect") != "":
		_ = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusContinue, nil)
		return 0, modePaused
	case n.chooseNode != nil && request.GetBody != nil:
		reader, _ := request.GetBody()
		body, _ := io.ReadAll(reader)
		index = n.chooseNode(body)
	default:
		n.requestCount++
		index = n.requestCount % len(n.modes)
	}
	return index, n.modes[index]
}

func (n *routedNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	n.mutex.Lock()
	index, mode := n.routeRequest(request)
	endpoints := n.listEndpoints()
	n.responses = append(n.responses, writer)
	n.mutex.Unlock()
	switch {
	case mode == modeDown:
		return nil, syscall.ECONNREFUSED
	case mode == modeUntrusted:
		return nil, &tls.CertificateVerificationError{Err: io.EOF}
	case mode == modePaused:
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	case mode == modeDenying:
		return http.ReadResponse(bufio.NewReader(strings.NewReader(formatErrorResponse(http.StatusUnauthorized, client.CodeUnauthorized))), request)
	case strings.HasSuffix(request.URL.Path, "/network"):
		body, err := json.Marshal(map[string]any{"endpoints": endpoints})
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
	}
	context.AfterFunc(request.Context(), func() { _ = writer.CloseWithError(context.Cause(request.Context())) })
	go func() {
		result, health := `{"status":"accepted","confirmed":true}`, "serving"
		if mode == modeStalledRefusing {
			health = "stalled"
		}
		if reason := map[nodeMode]string{modeRefusing: "bad_signature", modeUnavailable: "unavailable", modeStalledRefusing: "malformed"}[mode]; reason != "" {
			result = `{"status":"refused","reason":"` + reason + `"}`
		}
		_, _ = fmt.Fprintf(writer, `{"health":%q,"node":"n%d"}`+"\n", health, index)
		for lines, lineCount := bufio.NewScanner(request.Body), 0; lines.Scan(); {
			if lines.Text() == "" {
				_, _ = fmt.Fprintf(writer, `{"health":%q}`+"\n", health)
				continue
			}
			lineCount++
			_, _ = fmt.Fprintf(writer, `{"index":%d,"result":%s}`+"\n", lineCount, result)
		}
		_ = writer.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func submitWithTimeout(t *testing.T, pool *client.Pool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := pool.SubmitAndWait(ctx, client.Transfer{})
	return err
}

func TestPoolWhoseOnlyRouteIsAProxyReportsRefusals(t *testing.T) {
	for name, directMode := range map[string]nodeMode{"rejecting firewall": modeDown, "dropping firewall": modePaused, "untrusted nodes": modeUntrusted} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				network := &routedNetwork{directMode: directMode, modes: []nodeMode{modeRefusing, modeRefusing, modeRefusing, modeRefusing, modeRefusing}}
				pool := network.openPool(t, proxyEndpoint)
				require.True(t, client.HasCode(submitWithTimeout(t, pool, 10*time.Second), client.CodeBadSignature))
				require.True(t, client.HasCode(submitWithTimeout(t, pool, time.Second), client.CodeBadSignature))
				network.setModes(modeDenying, modeDenying, modeDenying, modeDenying, modePaused)
				require.ErrorIs(t, submitWithTimeout(t, pool, time.Minute), client.ErrAccessDenied)
			})
		})
	}
}

func TestMinorityBehindAProxyFailsNoTransfer(t *testing.T) {
	for name, faultyMode := range map[string]nodeMode{"wrong check": modeRefusing, "missing token": modeDenying} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				network := &routedNetwork{directMode: modeDown, modes: []nodeMode{faultyMode, faultyMode, modeAccepting, modeAccepting, modeAccepting}}
				pool := network.openPool(t, proxyEndpoint)
				time.Sleep(5 * time.Second)
				for range 20 {
					require.NoError(t, submitWithTimeout(t, pool, time.Minute))
				}
			})
		})
	}
}

func TestMinorityBehindAProxyFailsNoTransferThatTheOthersDefer(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		network := &routedNetwork{directMode: modeDown, modes: []nodeMode{modeRefusing, modeRefusing, modeUnavailable, modeUnavailable, modeUnavailable}}
		require.ErrorIs(t, submitWithTimeout(t, network.openPool(t, proxyEndpoint), 5*time.Minute), context.DeadlineExceeded)
	})
}

// limitProxy makes the proxy choose only among the first nodeCount nodes.
func (n *routedNetwork) limitProxy(nodeCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.chooseNode = func([]byte) int { n.requestCount++; return n.requestCount % nodeCount }
}

func TestMinorityBehindAProxyFailsNoTransferWhileOthersAreDown(t *testing.T) {
	for name, test := range map[string]struct {
		modes        []nodeMode
		runningCount int
	}{
		"two are down":                {[]nodeMode{modeRefusing, modeRefusing, modeUnavailable, modeUnavailable, modeUnavailable}, 3},
		"half are down":               {[]nodeMode{modeRefusing, modeRefusing, modeUnavailable, modeUnavailable, modeUnavailable, modeUnavailable}, 3},
		"only the stalled faulty run": {[]nodeMode{modeStalledRefusing, modeStalledRefusing, modeAccepting, modeAccepting, modeAccepting}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				network := &routedNetwork{directMode: modeDown, modes: test.modes}
				pool := network.openPool(t, proxyEndpoint)
				time.Sleep(time.Minute)
				network.limitProxy(test.runningCount)
				require.ErrorIs(t, submitWithTimeout(t, pool, 5*time.Minute), context.DeadlineExceeded)
			})
		})
	}
}

func TestNodesThatRemainBehindAProxyFailATransferAfterAMinute(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		network := &routedNetwork{directMode: modeDown, modes: []nodeMode{modeRefusing, modeRefusing, modeAccepting, modeAccepting, modeAccepting}}
		pool, answers := network.openPool(t, proxyEndpoint), make(chan client.Answer, 1)
		time.Sleep(time.Minute)
		network.limitProxy(2)
		require.NoError(t, pool.Submit(client.Transfer{}, "", func(answer client.Answer) { answers <- answer }))
		time.Sleep(time.Minute)
		require.Empty(t, answers)
		time.Sleep(time.Minute)
		require.Len(t, answers, 1)
		answer := <-answers
		require.True(t, client.HasCode(answer.Err, client.CodeBadSignature))
		require.Less(t, answer.Attempts, 100)
	})
}

func TestInvalidTransferBehindAProxyIsSentOnlyToAMajority(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		network := &routedNetwork{directMode: modeDown, modes: []nodeMode{modeRefusing, modeRefusing, modeRefusing, modeRefusing, modeRefusing}}
		pool, answers := network.openPool(t, proxyEndpoint), make(chan client.Answer, 1)
		time.Sleep(time.Minute)
		require.Equal(t, 1, pool.GetStats().Connected)
		require.NoError(t, pool.Submit(client.Transfer{}, "", func(answer client.Answer) { answers <- answer }))
		answer := <-answers
		require.True(t, client.HasCode(answer.Err, client.CodeBadSignature))
		require.Equal(t, 3, answer.Attempts)
	})
}

func TestUntrustedNodesBehindAStoppedProxyAreNoDenial(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		network := &routedNetwork{directMode: modeUntrusted, modes: make([]nodeMode, 5)}
		pool := network.openPool(t, proxyEndpoint)
		time.Sleep(5 * time.Second)
		network.mutex.Lock()
		network.isProxyDown = true
		network.mutex.Unlock()
		require.ErrorIs(t, submitWithTimeout(t, pool, time.Minute), context.DeadlineExceeded)
	})
}

// The Pool is given n0, and learns the others while all are up.
func TestOnlyAMajorityFailsATransferWhileNodesAreDown(t *testing.T) {
	for name, test := range map[string]struct {
		modes       []nodeMode
		expectedErr error
	}{
		"most deny":         {[]nodeMode{modeDenying, modeDenying, modeDenying, modeDenying, modeDown}, client.ErrAccessDenied},
		"given node down":   {[]nodeMode{modeDown, modePaused, modeDenying, modeDenying, modeDenying}, client.ErrAccessDenied},
		"minority denies":   {[]nodeMode{modeDenying, modeDenying, modeDown, modeDown, modeDown}, context.DeadlineExceeded},
		"minority refuses":  {[]nodeMode{modeRefusing, modeRefusing, modeDown, modeDown, modeDown}, context.DeadlineExceeded},
		"one has the token": {[]nodeMode{modeDenying, modeDenying, modeDenying, modeDenying, modeAccepting}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneThread(t, func(t *testing.T) {
				network := &routedNetwork{modes: make([]nodeMode, 5)}
				pool := network.openPool(t, network.listEndpoints()[0])
				time.Sleep(5 * time.Second)
				require.Equal(t, 5, pool.GetStats().Serving)
				network.setModes(test.modes...)
				require.ErrorIs(t, submitWithTimeout(t, pool, time.Minute), test.expectedErr)
			})
		})
	}
}

// The proxy's round robin has the period of the resends, so each reaches the paused node unless the request before it did.
func TestResendsThroughAProxyAvoidAPausedNode(t *testing.T) {
	runOnOneThread(t, func(t *testing.T) {
		lastIndex := 0
		network := &routedNetwork{directMode: modeDown, modes: []nodeMode{modeAccepting, modePaused}, chooseNode: func(body []byte) int {
			if bytes.Contains(body, []byte(`"from":0`)) {
				lastIndex = 1 - lastIndex
			} else {
				lastIndex = 0
			}
			return lastIndex
		}}
		pool := network.openPool(t, proxyEndpoint)
		require.NoError(t, pool.WaitReady(t.Context()))
		late := submitTransfer(t, pool, client.Transfer{}, "")
		for nonce := range uint64(39) {
			time.Sleep(50 * time.Millisecond)
			submitTransfer(t, pool, client.Transfer{Payment: client.Payment{From: 1, Nonce: nonce}}, "")
		}
		require.Len(t, late, 1)
		answer := <-late
		require.Equal(t, client.StatusAccepted, answer.Status)
		require.Equal(t, 4, answer.Attempts)
	})
}
