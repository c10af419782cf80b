package client_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// newBufferingProxy has the defaults of nginx: it forwards a request once it has the whole body, of at most 1 MiB.
func newBufferingProxy(chooseNode func(body []byte) *apitest.Node) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, 1<<20))
		if err != nil {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		request.Header.Del("Expect")
		request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		forwarder := &httputil.ReverseProxy{FlushInterval: -1, Transport: &http.Transport{DisableKeepAlives: true}, ErrorHandler: func(http.ResponseWriter, *http.Request, error) {}}
		forwarder.Rewrite = func(request *httputil.ProxyRequest) {
			target, _ := url.Parse(chooseNode(body).URL)
			request.SetURL(target)
		}
		forwarder.ServeHTTP(writer, request)
	})
}

func startBufferingProxy(t *testing.T, chooseNode func(body []byte) *apitest.Node) []client.Endpoint {
	proxy := httptest.NewServer(newBufferingProxy(chooseNode))
	t.Cleanup(proxy.Close)
	return []client.Endpoint{{Name: "proxy", URL: proxy.URL}}
}

func TestPoolWorksBehindABufferingLoadBalancer(t *testing.T) {
	t.Parallel()
	const transferCount = 6000 // They exceed 1 MiB.
	network := apitest.StartForTest(t, 2)
	network.AcceptBlocksEvery(20 * time.Millisecond)
	var requestCount atomic.Int64
	pool := openPool(t, startBufferingProxy(t, func([]byte) *apitest.Node { return network.Nodes[requestCount.Add(1)%2] }), longSilence)
	signer, err := client.NewSigner(network.Genesis.Hash.String())
	require.NoError(t, err)
	transfers, answers := make([]client.Transfer, transferCount), make([]<-chan client.Answer, transferCount)
	for index := range transfers {
		transfers[index] = network.Sign(uint32(index%50), 99, 1, uint64(index/50))
	}
	for index := range transfers {
		answers[index] = submitTransfer(t, pool, transfers[index], "")
	}
	for index := range transfers {
		answer := expectAccepted(t, answers[index], "proxy")
		require.Equal(t, signer.FormatID(transfers[index].Payment), answer.ID)
		require.GreaterOrEqual(t, answer.Position.Height, answer.Height)
	}
	require.Zero(t, pool.GetStats().Resent)
}

// Each transfer has a segment of its own, and none is answered before the limit of open segments is reached.
func TestUnansweredSegmentsDoNotBlockLaterTransfers(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	pool := openPool(t, startBufferingProxy(t, func([]byte) *apitest.Node { return network.Nodes[0] }), longSilence)
	var answers []<-chan client.Answer
	for nonce := range 34 {
		answers = append(answers, submitTransfer(t, pool, network.Sign(1, 2, 1, uint64(nonce)), ""))
		clocktest.WaitUntil(t, apitest.WaitTimeout, "the node has the transfer", func() bool { return network.Nodes[0].GetStatus().PendingTransfers == nonce+1 })
	}
	network.AcceptBlocksEvery(5 * time.Millisecond)
	for _, answer := range answers {
		expectAccepted(t, answer, "proxy")
	}
}

// Only the first transfer's segment goes to the failed node.
func TestSegmentOfAFailedNodeIsResentByItself(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*apitest.Node){
		"paused":   func(node *apitest.Node) { node.SetPaused(true) },
		"cut off":  func(node *apitest.Node) { node.SetCutOff(true) },
		"stalled":  func(node *apitest.Node) { node.SetHealth(client.HealthStalled) },
		"draining": func(node *apitest.Node) { node.SetHealth(client.HealthDraining) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := apitest.StartForTest(t, 2)
			network.AcceptBlocksEvery(5 * time.Millisecond)
			var failsNext atomic.Bool
			endpoints := startBufferingProxy(t, func(body []byte) *apitest.Node {
				if len(body) > 0 && failsNext.Swap(false) {
					return network.Nodes[1]
				}
				return network.Nodes[0]
			})
			pool := openPool(t, endpoints, client.PoolOptions{FixedEndpoints: true})
			fail(network.Nodes[1])
			defer network.Nodes[1].SetPaused(false)
			failsNext.Store(true)
			first := submitTransfer(t, pool, network.Sign(1, 2, 1, 0), "")
			// Further transfers keep the stream alive, and are answered one at a time, so that no limit ends it.
			for nonce := uint64(0); len(first) == 0; nonce++ {
				require.Less(t, nonce, uint64(400), "the first transfer is still unanswered")
				expectAccepted(t, submitTransfer(t, pool, network.Sign(3, 2, 1, nonce), ""), "proxy")
				time.Sleep(10 * time.Millisecond)
			}
			expectAccepted(t, first, "proxy")
		})
	}
}

func TestPoolConnectsThroughAProxyThatSpeaksHTTP2(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	forwarder := newBufferingProxy(func([]byte) *apitest.Node { return network.Nodes[0] })
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 { // Like nginx, it waits for the body's end without a 100 Continue.
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	options := longSilence
	options.HTTPClient = proxy.Client()
	pool := openPool(t, []client.Endpoint{{Name: "proxy", URL: proxy.URL}}, options)
	expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 1, 0), ""), "proxy")
}

func TestSegmentsReportAReplacedChain(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	var current atomic.Pointer[apitest.Node]
	current.Store(network.Nodes[0])
	pool := openPool(t, startBufferingProxy(t, func([]byte) *apitest.Node { return current.Load() }), longSilence)
	expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 1, 0), ""), "proxy")
	fork := network.StartFork(t, 0, 1)
	fork.AcceptBlocksEvery(5 * time.Millisecond)
	current.Store(fork.Nodes[0])
	_, err := pool.SubmitAndWait(t.Context(), network.Sign(1, 2, 1, 1))
	require.ErrorIs(t, err, client.ErrChainReplaced)
}
