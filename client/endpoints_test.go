package client_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestPoolLearnsOfOtherNodes(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	network.Nodes[0].SetHealth(client.HealthDraining)
	network.Nodes[1].SetHealth(client.HealthJoining)
	pool, err := client.NewPool([]client.Endpoint{{URL: network.Nodes[0].URL}}, client.PoolOptions{})
	require.NoError(t, err)
	defer pool.Close()
	expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 10, 0), ""), "n1")

	network.Nodes[0].SetHealth(client.HealthServing)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "both nodes serve", func() bool { return pool.GetStats().Serving == 2 })
	network.Nodes[1].Stop()
	clocktest.WaitUntil(t, apitest.WaitTimeout, "n1 is forgotten", func() bool { return pool.GetStats().Endpoints == 1 })
}

func TestPoolLeavesAPartitionedNodeBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	var requestCount atomic.Int64
	proxy := &httputil.ReverseProxy{
		Transport:    &http.Transport{DisableKeepAlives: true},
		ErrorLog:     log.New(io.Discard, "", 0),
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {},
		Rewrite: func(request *httputil.ProxyRequest) {
			// The first two connections reach n0, and all later ones n1.
			request.Out.URL = &url.URL{Scheme: "http", Host: network.Nodes[min(requestCount.Add(1)/3, 1)].URL[len("http://"):], Path: request.In.URL.Path}
		},
	}
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if http.NewResponseController(writer).EnableFullDuplex() == nil {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(balancer.Close)
	network.Nodes[0].SetCutOff(true)
	pool := openPool(t, []client.Endpoint{{Name: "balancer", URL: balancer.URL}}, client.PoolOptions{FixedEndpoints: true})
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "")
	network.Nodes[1].WaitForPending(t, 1)
	network.AcceptBlock()
	expectAccepted(t, answers, "balancer")
}

func TestPoolWaitsForUnreachableHistory(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	pool := openPool(t, network.ListEndpoints(), client.PoolOptions{})
	expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 10, 0), ""), "n0")
	network.Nodes[0].SetLookupError(api.ErrUnavailable)
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "")
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the node has refused the repeat", func() bool {
		return network.Nodes[0].Server.GetCounters()["api_refused_transfers"] > 0
	})
	network.Nodes[0].SetLookupError(nil)
	require.True(t, expectAccepted(t, answers, "n0").AlreadyKnown)
}

// net/http reads the environment once and never proxies 127.0.0.1, so this test runs in a child
// process and reaches its node as 0.0.0.0.
func TestClientIgnoresTheProxyVariable(t *testing.T) {
	const childVariable = "SNOWNET_TEST_PROXY_CHILD"
	if os.Getenv(childVariable) != "" {
		nodeURL, err := url.Parse(apitest.StartForTest(t, 1).Nodes[0].URL)
		require.NoError(t, err)
		_, err = client.New("http://0.0.0.0:" + nodeURL.Port()).GetStatus(t.Context())
		require.NoError(t, err)
		return
	}
	t.Parallel()
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestClientIgnoresTheProxyVariable$")
	command.Env = append(os.Environ(), childVariable+"=1", "HTTP_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}
