package statesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
)

func TestBusyRepliesHaveTheTextsOfRelease4(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(5, 0)
		holder, local := network.addPeer(c, 1, 5), network.addPeer(c, 1, 0)
		holder.Handle("echo", func(context.Context, chain.ValidatorID, []byte) ([]byte, error) { return nil, nil })
		for text, sent := range map[string]error{
			"other peers are downloading from this node":             errTooManyDownloads,
			"other peers are downloading the genesis from this node": errBusy,
		} {
			local.client.network = slowLink{local, func(context.Context, chain.ValidatorID, string) error { return &p2p.RemoteError{Message: text} }}
			_, err := local.client.callBytes(t.Context(), time.Second, holder.ID, "echo", nil)
			require.ErrorIs(t, err, p2p.ErrBusy, "a reply of release 4")
			require.ErrorIs(t, sent, p2p.ErrBusy)
			require.EqualError(t, sent, text)
		}
	})
}
