package agent

import (
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestAgentClosesTheOldestSilentConnectionAtItsLimit(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	root := t.TempDir()
	options := host.Options{RootDirectory: root, CredentialFile: filepath.Join(root, "credential.pem"), CredentialUpdateFile: filepath.Join(root, credentialUpdateFileName)}
	require.NoError(t, credential.NewOwner().IssueHost(credential.SharedHostName).Write(vfs.OS{}, options.CredentialFile))
	server := &Server{local: host.NewLocal(options), logger: slog.New(slog.DiscardHandler)}
	exited := make(chan error, 1)
	go func() { exited <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { <-exited })

	// After handshakeTimeout the server closes a silent connection without any limit.
	deadline := time.Now().Add(handshakeTimeout - time.Second)
	connections := make([]net.Conn, descriptors.GetBudget().PeerStreams+1)
	for index := range connections {
		connections[index], err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connections[index].Close() })
	}
	require.NoError(t, connections[0].SetReadDeadline(deadline))
	_, err = connections[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
