package p2p

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestIdleTimeoutEndsCallWithoutResponse(t *testing.T) {
	first, second := startPair(t)
	first.requireEcho(t, 2)
	second.SetPartitionSide(1)
	_, err := first.Call(WithIdleTimeout(t.Context(), 10*time.Millisecond), 2, "echo", nil)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	second.SetPartitionSide(0)
	first.requireEcho(t, 2)
}

func TestNarrowOutboundLinkDeliversStartOfLongResponse(t *testing.T) {
	first, second := startPair(t)
	second.Handle("large", func(context.Context, chain.ValidatorID, []byte) ([]byte, error) {
		return make([]byte, MaxResponseSize), nil
	})
	s, err := first.dialStream(t.Context(), 2, purposeCall)
	require.NoError(t, err)
	_, err = first.receiveHello(s)
	require.NoError(t, err)

	// The whole response takes over two minutes.
	second.SetLinkFaults([]nodeconfig.LinkFault{{RateMbit: 1}})
	require.NoError(t, first.sendFrame(s, maxCallTimeout, wire.AppendString([]byte{0, 0, 0xff, 0xff}, "large")))
	require.NoError(t, s.tcp.SetReadDeadline(time.Now().Add(maxCallTimeout/2)))
	_, err = s.tls.Read(make([]byte, 1))
	require.NoError(t, err)
}
