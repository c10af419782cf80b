package p2p

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestAfterReplyRunsOnlyOnceTheResponseIsSent(t *testing.T) {
	server, caller := startNode(t, newTestConfig(1)), startNode(t, newTestConfig(2))
	caller.introducePeer(server)
	expected, released := bytes.Repeat([]byte{7}, 4<<20), make(chan struct{})
	server.Handle("large", func(ctx context.Context, _ chain.ValidatorID, _ []byte) ([]byte, error) {
		response := bytes.Clone(expected)
		AfterReply(ctx, func() { clear(response); close(released) })
		return response, nil
	})
	response, err := caller.Call(t.Context(), 1, "large", nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, response))
	<-released
}
