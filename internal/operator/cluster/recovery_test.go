package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryIsExclusiveAndOnlyAnotherCommandsDownCancelsIt(t *testing.T) {
	network := startNetwork(t, UpOptions{NodeCount: 1})
	ctx, endRecovery, err := network.BeginRecovery(t.Context())
	require.NoError(t, err)
	_, _, err = network.BeginRecovery(t.Context())
	require.ErrorContains(t, err, "another recovery is running")

	_, err = network.Down(ctx, DownOptions{})
	require.NoError(t, err)
	_, err = network.Up(ctx, UpOptions{})
	require.NoError(t, err)

	context.AfterFunc(ctx, endRecovery)
	_, err = network.Down(t.Context(), DownOptions{})
	require.NoError(t, err)
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), ErrNetworkStopped)
}
