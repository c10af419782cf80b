package agent

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
	"rowena.example/snownet/internal/platform/transport"
)

func TestLoopbackNameIsReplacedOnlyForARemoteCaller(t *testing.T) {
	for _, test := range []struct{ hostName, localIP, expected string }{
		{"localhost", "192.0.2.5", "192.0.2.5"}, {"localhost", "127.0.0.1", "localhost"}, {"198.51.100.1", "192.0.2.5", "198.51.100.1"},
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(test.localIP)})
		require.Equal(t, test.expected, replaceLoopbackName(ctx, transport.OS{}, test.hostName), "%+v", test)
	}
}

func TestAgentWithAnotherCredentialIsNamed(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = credentialtest.NewHost().ServerTLSConfig()
	server.StartTLS()
	defer server.Close()
	_, err := NewClient(NewHTTPClient(transport.OS{}, credentialtest.NewSource(t, credential.NewOwner()), time.Minute), server.Listener.Addr().String(), chain.Hash{}).Describe(t.Context())
	require.ErrorContains(t, err, "another credential")
}
