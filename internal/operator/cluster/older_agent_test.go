package cluster

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/credential"
)

// serveAPIVersion1 replaces the agent with one that has only the paths /v1/, and fails the test if one is called.
func (a *testAgent) serveAPIVersion1(t *testing.T) {
	a.stop()
	defer a.releasePort()
	own, err := credential.Read(a.options.CredentialFile)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", a.address)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/", func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the older agent got %s", request.URL.Path)
	})
	server := &httptest.Server{Listener: tls.NewListener(listener, own.ServerTLSConfig()), Config: &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}}
	server.Start()
	t.Cleanup(server.Close)
}

func TestOlderAgentCountsAsUnreachable(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	upgraded, older := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, upgraded, older)
	runDown(t, network)
	_, recordPath := keepOnlyHostedData(t, older)
	older.serveAPIVersion1(t)

	network.ProgressTimeout = time.Second
	_, err := Up(t.Context(), network, UpOptions{})
	require.ErrorContains(t, err, agent.ErrOtherAPIVersion.Error())
	require.NoError(t, CreateRestoredNodes(t.Context(), network, "", nil))
	require.NoFileExists(t, recordPath)

	status := getStatuses(t, network)[1]
	require.True(t, status.HostUnreachable)
	require.False(t, status.DataLost || status.RecordMissing)
	_, err = Down(t.Context(), network, DownOptions{})
	require.ErrorContains(t, err, agent.ErrOtherAPIVersion.Error())
}
