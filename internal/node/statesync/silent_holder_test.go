package statesync

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
)

// The test uses real connections, because testNetwork ignores idle timeouts.
func TestDownloadFromSilentHolderFailsBeforeTheSlowTimeout(t *testing.T) {
	t.Parallel()
	credential := credentialtest.NewHost()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	startPeer := func(id chain.ValidatorID, bootstrapAddresses ...string) *p2p.Network {
		peer, err := p2p.Listen(p2p.Config{
			Credential: credential, GenesisHash: chain.Hash{1}, ListenAddress: "127.0.0.1:0", BootstrapAddresses: bootstrapAddresses,
			Self: p2p.Peer{Validator: chain.Validator{ID: id, Name: fmt.Sprintf("n%d", id), Site: "site0"}},
		})
		require.NoError(t, err)
		peer.Handle(methodHeaders, func(context.Context, chain.ValidatorID, []byte) ([]byte, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
		running.Go(func() { _ = peer.Run(t.Context(), p2p.Handlers{}) }) // A failure shows as a timeout.
		return peer
	}
	holder := startPeer(1)
	local := startPeer(2, holder.GetSelf().Address)
	clocktest.WaitUntil(t, time.Minute, "the holder is known", func() bool { return len(local.ListPeers()) > 0 })

	startedAt := time.Now()
	_, err := NewClient(local, nil, runUnlimited).fetchHeaders(t.Context(), holder.GetSelf().ID, 1, 5)
	require.ErrorIs(t, err, errBulkTimeout)
	require.Less(t, time.Since(startedAt), slowIdleTimeout)
}
