package generate

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/spec"
)

func TestHostReceivesSignedTransfersAndNoAccountKey(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	require.NoError(t, network.Init())
	server, err := agent.NewServer(host.Options{
		RootDirectory: t.TempDir(), CredentialFile: filepath.Join(network.GetDirectory(), spec.CredentialFileName),
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	received := make(chan []byte, 1)
	server.Tasks = []host.AnyTask{host.InputTask[json.RawMessage, struct{}]{Name: stageTask.Name,
		Run: func(_ context.Context, _ *host.Local, request json.RawMessage, input io.Reader) (struct{}, error) {
			stream, err := io.ReadAll(input)
			received <- append(request, stream...)
			return struct{}{}, errors.Join(err, errors.New("recorded"))
		}}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)

	upOptions.HostAddresses = []string{listener.Addr().String()}
	_, err = CreateNetwork(t.Context(), network, upOptions, testOptions)
	require.ErrorContains(t, err, "recorded")
	sent := <-received
	require.Greater(t, int64(len(sent)), testOptions.TransferCount*chain.TransferSize)
	seed, err := network.GetAccountSeed()
	require.NoError(t, err)
	for _, secret := range [][32]byte{seed, seed.DeriveAccountSeed(0)} {
		asJSON, err := json.Marshal(secret)
		require.NoError(t, err)
		for _, encoded := range [][]byte{secret[:], asJSON, hex.AppendEncode(nil, secret[:])} {
			require.False(t, bytes.Contains(sent, encoded), "the host received an account secret")
		}
	}
}

func FuzzReadBatch(f *testing.F) {
	f.Add(chain.AppendTransfers([]byte{0, 0, 0, 4 + 1 + chain.TransferSize}, make([]chain.Transfer, 1)))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		if transfers, err := readBatch(bytes.NewReader(data)); err == nil {
			require.True(t, bytes.HasPrefix(data[lengthSize:], chain.AppendTransfers(nil, transfers)))
		}
	})
}
